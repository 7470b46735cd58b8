package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.RunState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only follower answers polls and stores the log, but its compute tasks never return. */
class FinalAuditTest {
    /** {@code signal-audit} in 1 shard. */
    private static final int ONE_SHARD_VARIANT = 0;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesRunWhoseFollowerIsBlocked(boolean hasStandby) {
        Workload workload =
                hasStandby ? Workload.getDefaultModeVariant(ONE_SHARD_VARIANT) : Workload.getVariant(ONE_SHARD_VARIANT);
        int finalTick = workload.spec.finalTick();
        try (var script = new ScriptedRun(1, workload, 2, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.runUntilTick(hasStandby ? finalTick - 30 : finalTick);
            String primaryName = script.getRun(1).activity().shards().getFirst().worker();
            script.cluster.workers.stream()
                    .filter(worker -> !worker.name.equals(primaryName))
                    .forEach(worker -> worker.blocksTask = () -> true);
            script.finishRuns();

            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
        }
    }
}
