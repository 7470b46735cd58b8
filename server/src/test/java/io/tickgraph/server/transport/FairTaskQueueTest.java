package io.tickgraph.server.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskSubmitter;
import io.tickgraph.protocol.TickTask;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairTaskQueueTest {
    private long nowNanos;
    private final FairTaskQueue queue = new FairTaskQueue(() -> nowNanos);
    private final StringBuilder order = new StringBuilder();

    @Test
    void shortTasksOvertakeABacklogOfLongOnes() {
        addTasks(createShare(1), "L", 3, 100);
        addTasks(createShare(1), "s", 4, 1);
        assertEquals("LssssLL", runTasks(7));
    }

    @Test
    void dividesTimeByWeightWithoutCreditForIdleTime() {
        addTasks(createShare(1), "a", 20, 4);
        runTasks(10);
        addTasks(createShare(2), "B", 20, 4);
        assertEquals("BBaBBaBBa", runTasks(9));
    }

    @Test
    void releasedTickOvertakesQueuedEarlyWork() {
        CpuShare share = createShare(1);
        addTickTask(share, "a", 8, 2);
        addTickTask(share, "b", 8, 2);
        addTickTask(share, "c", 7, 1);
        assertEquals("cab", runTasks(3));
    }

    @Test
    void startsLongestShardFirst() {
        CpuShare share = createShare(1);
        IntStream.of(2, 4, 1, 3).forEach(nanos -> addTickTask(share, Integer.toString(nanos), 1, nanos));
        assertEquals("4321", runTasks(4));
    }

    @Test
    void otherTaskRunsAfterTheCurrentTickAndBeforeTheNext() {
        CpuShare share = createShare(1);
        addTickTask(share, "a", 7, 1);
        addTasks(share, "b", 1, 1);
        addTickTask(share, "c", 8, 1);
        assertEquals("abc", runTasks(3));
    }

    private void addTickTask(CpuShare share, String name, int tick, long expectedNanos) {
        queue.addTask(
                new CpuShare.Task<>(share, new TickTask<>(tick, expectedNanos, () -> name)), () -> order.append(name));
    }

    private void addTasks(CpuShare share, String name, int taskCount, long durationNanos) {
        IntStream.range(0, taskCount)
                .forEach(_ -> queue.addTask(new CpuShare.Task<>(share, () -> name), () -> {
                    order.append(name);
                    nowNanos += durationNanos;
                }));
    }

    private String runTasks(int taskCount) {
        order.setLength(0);
        IntStream.range(0, taskCount).forEach(_ -> queue.runNextTask());
        return order.toString();
    }

    private static CpuShare createShare(long weight) {
        var unusedLanes = new TaskSubmitter() {
            @Override
            public <T> void submit(
                    Environment.Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
                throw new UnsupportedOperationException();
            }
        };
        return new CpuShare(unusedLanes, 1, weight);
    }
}
