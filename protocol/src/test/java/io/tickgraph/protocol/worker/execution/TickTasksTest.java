package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.worker.ScriptedEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TickTasksTest {
    @Test
    void releasedTickOvertakesQueuedEarlyWork() {
        var environment = new ScriptedEnvironment();
        var tasks = new TickTasks(environment, 1);
        var ticks = new ArrayList<Integer>();
        for (int tick : new int[] {8, 8, 7}) {
            tasks.addTask(tick, tick, () -> tick, ticks::add, _ -> {});
        }
        environment.runFor(0);
        assertEquals(List.of(7, 8, 8), ticks);
    }

    @Test
    void startsLongestShardFirstAndIsolatesFailureWithinGroup() {
        var environment = new ScriptedEnvironment();
        var tasks = new TickTasks(environment, 1);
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
}
