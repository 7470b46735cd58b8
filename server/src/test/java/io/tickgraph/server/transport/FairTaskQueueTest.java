package io.tickgraph.server.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskSubmitter;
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

    private void addTasks(CpuShare share, String name, int taskCount, long durationNanos) {
        IntStream.range(0, taskCount)
                .forEach(_ -> queue.addTask(share, () -> {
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
        return new CpuShare(unusedLanes, weight);
    }
}
