package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FaultyMachines;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Stall;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three machines are untrusted, and the third is down. If they followed each other, a faulty one would fail the run. */
class UntrustedPairTest {
    @ParameterizedTest(name = "isDrained={0}")
    @ValueSource(booleans = {false, true})
    void pausesRunUntilThirdMachineReturnsOrIsDrained(boolean isDrained) {
        try (var script =
                new ScriptedRun(1, Workload.getDefaultModeVariant(0), 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.cluster.engine.isMiscalculating = "machine-0"::equals;
            script.runUntil("an untrusted pair", () -> findUntrusted(script).size() == 2);
            script.cluster.engine.isMiscalculating = _ -> false;
            int thirdIndex = findUntrusted(script).contains("machine-1") ? 2 : 1;
            Host thirdWorker = script.cluster.workers.get(thirdIndex);
            thirdWorker.kill();
            script.runFor(35 * SECOND_NANOS);
            assertEquals(-1, script.getRun(1).getCommittedTick());
            assertEquals(
                    Optional.of(Stall.Resource.MACHINE),
                    script.getRun(1).lifecycle().stall().map(Stall::resource));

            if (isDrained) {
                script.cluster.commitLog.applyDirectly(new Command.SetDrained(thirdWorker.name, true));
            } else {
                thirdWorker.start();
            }
            script.runUntilTick(10);
            RunRecord run = script.getRun(1);
            assertEquals(run.getCommittedTick(), run.getVerifiedTick());
        }
    }

    private static Set<String> findUntrusted(ScriptedRun script) {
        return FaultyMachines.findInDiscards(script.getRun(1).progress().discards())
                .getUntrusted();
    }
}
