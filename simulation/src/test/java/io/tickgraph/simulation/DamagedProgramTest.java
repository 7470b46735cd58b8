package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.util.Arrays;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker's built-in model miscalculates every tick. That says nothing about ticks that two machines have executed. */
class DamagedProgramTest {
    /** {@code signal-audit} in 5 shards, with {@code verify = "all"} unless it has the default mode. */
    private static final int AUDIT_VARIANT = 4;

    private static final int MACHINE_COUNT = 3;

    /** In the paused run, the first executions after the damage are the replays of committed ticks that follow a kill. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void loadsModelAgainAndContinues(boolean verifiesAll, boolean isPaused) {
        try (var script = startRun(verifiesAll)) {
            script.runUntilTick(20);
            if (isPaused) {
                script.pauseRun();
                script.runFor(5 * SECOND_NANOS);
            }
            script.cluster.engine.isProgramDamaged =
                    isPaused ? number -> number <= MACHINE_COUNT : number -> number == 1;
            if (isPaused) {
                script.cluster.workers.getFirst().kill();
                script.runFor(10 * SECOND_NANOS);
                script.resumeRun();
            }
            script.finishRuns();

            RunRecord run = script.getRun(1);
            assertEquals(RunState.COMPLETED, run.lifecycle().getState());
            assertEquals(run.getSpec().finalTick(), run.getVerifiedTick());
            assertFalse(run.progress().discards().isEmpty());
        }
    }

    @Test
    void keepsVerifiedTicksIfNoWorkerReproducesThem() {
        try (var script = startRun(false)) {
            script.runUntilTick(20);
            script.pauseRun();
            script.runFor(5 * SECOND_NANOS);
            int verifiedTick = script.getRun(1).getVerifiedTick();
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.cluster.engine.isProgramDamaged = _ -> true;
            script.cluster.workers.getFirst().kill();
            script.runUntil("the failure", () -> script.getRun(1).lifecycle().hasFailure());

            assertEquals(OptionalInt.empty(), script.getRun(1).lifecycle().firstSuspectTick());
            assertEquals(verifiedTick, script.getRun(1).getVerifiedTick());
        }
    }

    @Test
    void keepsVerifiedTicksThatTwoRecomputationsDoNotReproduce() {
        try (var script = startRun(false)) {
            script.finishRuns();
            script.cluster.checker.isEnabled = false;
            script.cluster.engine.isProgramDamaged = _ -> true;
            script.cluster.commitLog.applyDirectly(Command.Recompute.createForSnapshot(1, 11));
            script.runFor(30 * SECOND_NANOS);

            RunRecord retry =
                    script.cluster.commitLog.getState().getRecomputations(1).getFirst();
            assertTrue(
                    retry.lifecycle().failure().contains("tick 0 differs"),
                    retry.lifecycle().failure());
            RunRecord run = script.getRun(1);
            assertTrue(run.artifacts().findSnapshot(11).isEmpty());
            assertEquals(run.getSpec().finalTick(), run.getVerifiedTick());
        }
    }

    private static ScriptedRun startRun(boolean verifiesAll) {
        Workload workload =
                verifiesAll ? Workload.getVariant(AUDIT_VARIANT) : Workload.getDefaultModeVariant(AUDIT_VARIANT);
        // Each worker can execute every shard, but has no memory for reserves, with which a kill would need no replay.
        long memoryBytes = verifiesAll
                ? SimulatedCluster.AMPLE_MEMORY_BYTES
                : Arrays.stream(workload.spec.memoryBytes()).sum() * 5 / 4;
        return new ScriptedRun(1, workload, MACHINE_COUNT, memoryBytes);
    }
}
