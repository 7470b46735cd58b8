package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Partitions of one coordinator that never heal, and in which its heartbeats still arrive. */
class CoordinatorPartitionTest {
    @Test
    void runLeavesAnOwnerThatCannotReachTheCommitLog() {
        try (var script = new ScriptedRun(1, 0, 4)) {
            script.runUntilTick(5);
            String ownerName = getOwnerName(script);
            String leaderName = script.cluster.commitLog.getLeaderName();
            assertNotEquals(leaderName, ownerName);

            script.cluster.network.cutRoutes(List.of(new SimulatedNetwork.Route(leaderName, ownerName)));

            script.runUntil("another owner", () -> !getOwnerName(script).equals(ownerName));
            script.runUntilTick(script.getRun(1).getCommittedTick() + 5);
        }
    }

    @Test
    void runStartsWhileTheLeaderReachesNoWorker() {
        try (var script = new ScriptedRun(1, 0, 4)) {
            script.finishRuns();
            String leaderName = script.cluster.commitLog.getLeaderName();
            script.cluster.network.cutRoutes(script.cluster.workers.stream()
                    .flatMap(worker -> Stream.of(
                            new SimulatedNetwork.Route(leaderName, worker.name),
                            new SimulatedNetwork.Route(worker.name, leaderName)))
                    .toList());
            script.runFor(10 * SECOND_NANOS);

            long forkId = script.forkRun(3);

            script.runUntil("a tick of the fork", () -> script.getRun(forkId).getCommittedTick() > 3);
        }
    }

    private static String getOwnerName(ScriptedRun script) {
        return script.getRun(1).ownership().coordinator().orElseThrow().name();
    }
}
