package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The queue admits two tasks at a time. */
class ReserveQueueTest {
    private final ReserveQueue queue = new ReserveQueue(1);
    private final List<Integer> startedShards = new ArrayList<>();

    @Test
    void admitsLowestWaitingShardBeforeOneThatHasJustRun() {
        List.of(5, 6, 9, 2).forEach(this::requestTask);
        queue.releaseShard(5);
        requestTask(5);
        assertEquals(List.of(5, 6, 2), startedShards);

        queue.releaseShard(2);
        queue.releaseShard(6);
        queue.dispatchWaitingShards();
        assertEquals(List.of(5, 6, 2, 5, 9), startedShards);
    }

    @Test
    void skipsShardThatNoLongerNeedsATask() {
        List.of(1, 2, 4).forEach(this::requestTask);
        queue.tryAdmit(3, queue::dispatchWaitingShards);
        queue.releaseShard(1);
        queue.dispatchWaitingShards();
        assertEquals(List.of(1, 2, 4), startedShards);
    }

    private void requestTask(int shard) {
        if (queue.tryAdmit(shard, () -> requestTask(shard))) {
            startedShards.add(shard);
        }
        queue.dispatchWaitingShards();
    }
}
