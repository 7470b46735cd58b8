package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.RunRecord;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker without primaries, whose speed no tick report shows, does not set the rate of commits through a standby. */
class SlowStandbyTest {
    /** {@code signal-audit} in one shard, which never sleeps. */
    private static final Workload ONE_SHARD = Workload.getDefaultModeVariant(0);

    enum Fault {
        SLOW_LINK,
        BLOCKED_TASK
    }

    /** Exactly one of the two followers has the standby. */
    @ParameterizedTest
    @EnumSource
    void commitsAtTheRateOfThePrimaryAndVerifiesEveryTick(Fault fault) {
        for (int followerIndex = 0; followerIndex < 2; followerIndex++) {
            try (var script = new ScriptedRun(1, ONE_SHARD, 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
                script.cluster.workers.forEach(worker -> worker.computeSlowness = 3);
                script.runUntilTick(20);
                Host follower = listFollowers(script).get(followerIndex);
                switch (fault) {
                    case SLOW_LINK -> follower.nanosPerReceivedRecord = SECOND_NANOS;
                    case BLOCKED_TASK -> follower.blocksTask = () -> true;
                }
                script.runFor(40 * SECOND_NANOS);

                RunRecord run = script.getRun(1);
                assertEquals(ONE_SHARD.spec.finalTick(), run.getCommittedTick());
                assertEquals(ONE_SHARD.spec.finalTick(), run.getVerifiedTick());
                script.finishRuns();
            }
        }
    }

    private static List<Host> listFollowers(ScriptedRun script) {
        String primaryName = script.getRun(1).activity().shards().getFirst().worker();
        return script.cluster.workers.stream()
                .filter(worker -> !worker.name.equals(primaryName))
                .toList();
    }
}
