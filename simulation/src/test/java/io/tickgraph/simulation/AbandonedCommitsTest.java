package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator starts the coordinators from an outdated commit log, and leaves the workers their replicas. */
class AbandonedCommitsTest {
    /** An epidemic in 4 shards, with output rows. */
    private static final int EPIDEMIC_VARIANT = 31;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void continuesRunWhoseCheckpointsAreAheadOfTheCommitLog(int seed) {
        try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 3)) {
            script.runUntilTick(3);
            ClusterState outdated = script.cluster.commitLog.getState();
            int outdatedTick = script.getRun(1).getCommittedTick();
            script.runUntil(
                    "a later checkpoint",
                    () -> script.getRun(1).activity().shards().stream()
                            .anyMatch(shard -> shard.checkpointTick() > outdatedTick + 10));
            assertEquals(RunState.RUNNING, script.getRun(1).lifecycle().getState());

            script.cluster.getHosts().forEach(Host::kill);
            script.runFor(10 * SECOND_NANOS);
            script.cluster.commitLog.replaceState(outdated);
            script.cluster.workers.forEach(host -> host.disk.deletePath("witness"));
            script.cluster.getHosts().forEach(Host::start);
            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
        }
    }
}
