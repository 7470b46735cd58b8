package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.ClusterMessage.CoordinatorHeartbeat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ActingLeaderTest {
    private static final Optional<String> LEADER_NAME = Optional.of("a");

    private final ActingLeader actingLeader = new ActingLeader(0);

    @Test
    void anotherCoordinatorActsOnlyWhileTheLeaderLacksMostWorkers() {
        assertEquals("a", selectNameAt(2, 0));
        assertEquals("c", selectNameAt(4, 0));
        assertEquals("a", selectNameAt(5, 2));
        assertEquals("a", selectNameAt(7, 1));
    }

    private String selectNameAt(int seconds, int leaderWorkerCount) {
        actingLeader.observeHeartbeats(
                LEADER_NAME,
                List.of(
                        createHeartbeat("a", leaderWorkerCount),
                        createHeartbeat("b", 3),
                        createHeartbeat("c", 4),
                        createHeartbeat("d", 4)),
                seconds * SECOND_NANOS);
        return actingLeader.selectName(LEADER_NAME).orElseThrow();
    }

    private static CoordinatorHeartbeat createHeartbeat(String name, int workerCount) {
        return new CoordinatorHeartbeat(new NodeIdentity(name, name, name, 1), LogWitness.NONE, workerCount, 0);
    }
}
