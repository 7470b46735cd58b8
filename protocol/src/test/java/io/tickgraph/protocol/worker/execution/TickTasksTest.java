package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.TaskSubmitter;
import io.tickgraph.protocol.worker.ScriptedEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TickTasksTest {
    @Test
    void releasedTickOvertakesQueuedEarlyWork() {
        var environment = new ScriptedEnvironment();
        var tasks = new TickTasks(environment);
        var ticks = new ArrayList<Integer>();
        for (int tick : new int[] {8, 8, 7}) {
            tasks.addTask(tick, tick, () -> tick, ticks::add, _ -> {});
        }
        environment.runFor(0);
        assertEquals(List.of(7, 8, 8), ticks);
    }

    @Test
    void startsLongestShardFirstAndIsolatesFailure() {
        var environment = new ScriptedEnvironment();
        var tasks = new TickTasks(environment);
        var outcomes = new ArrayList<Integer>();
        tasks.collectTasks(() -> {
            for (int tickNanos : new int[] {2, 4, 1, 3}) {
                tasks.addTask(
                        1, tickNanos, () -> Objects.checkIndex(tickNanos, 4), outcomes::add, _ -> outcomes.add(-1));
            }
        });
        environment.runFor(0);
        assertEquals(List.of(-1, 3, 2, 1), outcomes);
    }

    /** A task that waits for the heap of an earlier one would deadlock if it delayed that task's callback. */
    @Test
    void deliversCallbacksWhileAnotherTaskBlocks() {
        var submissions = new ArrayList<Runnable>();
        var tasks = new TickTasks(new TaskScope(
                new ScriptedEnvironment(),
                new TaskSubmitter() {
                    @Override
                    public <T> void submit(
                            Environment.Lane lane,
                            Callable<T> task,
                            Consumer<T> onSuccess,
                            Consumer<Throwable> onFailure) {
                        submissions.add(() -> onSuccess.accept(assertDoesNotThrow(task::call)));
                    }
                },
                1));
        var seenCallbackCounts = new ArrayList<Integer>();
        tasks.collectTasks(() -> IntStream.range(0, 8)
                .forEach(_ -> tasks.addTask(1, 1, seenCallbackCounts::size, seenCallbackCounts::add, _ -> {})));
        submissions.forEach(Runnable::run);
        assertEquals(IntStream.range(0, 8).boxed().toList(), seenCallbackCounts);
    }
}
