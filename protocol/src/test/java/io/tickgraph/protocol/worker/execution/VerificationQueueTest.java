package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.worker.ScriptedEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VerificationQueueTest {
    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private final List<Integer> requestedShards = new ArrayList<>();
    private int sendCount;
    private final VerificationQueue queue =
            new VerificationQueue(environment, requestedShards::add, _ -> false, () -> sendCount++);

    @Test
    void verifiesAllShardsTogetherOncePerInterval() {
        for (int tick = 0; tick < 30; tick++) {
            IntStream.range(0, 3).forEach(shard -> assertFalse(queue.addShard(shard, false)));
            environment.runFor(10);
            queue.handleTickEnd();
            assertEquals(tick % 10 == 9 ? List.of(0, 1, 2) : List.of(), requestedShards);
            requestedShards.clear();
        }
    }

    @Test
    void defersRecordsUntilEndOfTickOrTimeout() {
        queue.handleAppend();
        environment.runFor(30);
        assertEquals(0, sendCount);
        queue.handleTickEnd();
        queue.handleAppend();
        environment.runFor(49);
        assertEquals(1, sendCount);
        environment.runFor(1);
        assertEquals(2, sendCount);
        queue.handleTickEnd();
        environment.runFor(1000);
        assertEquals(2, sendCount);
    }

    @Test
    void verifiesAllShardsWhenTicksStop() {
        queue.addShard(3, false);
        queue.addShard(1, false);
        environment.runFor(100);
        assertEquals(List.of(3, 1), requestedShards);
    }
}
