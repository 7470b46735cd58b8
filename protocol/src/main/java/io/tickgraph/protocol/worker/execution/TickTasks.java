package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Consumer;

/**
 * Submits the work of primaries to the compute threads. A free thread takes the earliest tick first, so that no report waits
 * for early work, and then the most expensive shard, so that the threads finish together. Each task's callback
 * is delivered when it ends, because another task may be waiting for the heap that the callback frees. See journal/tick-tasks.md.
 */
public final class TickTasks {
    private final Environment environment;
    private final List<Task<?>> readyTasks = new ArrayList<>();

    /** Shared with the compute threads. Each submission takes whichever task is first when it starts. */
    private final Queue<Task<?>> queuedTasks = new PriorityBlockingQueue<>(16, TickTasks::compareTasks);

    private boolean isCollecting;

    private record Task<T>(
            int tick, long tickNanos, Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        /** Returns the callback. */
        Runnable executeWork() {
            try {
                T result = work.call();
                return () -> onSuccess.accept(result);
            } catch (Exception | Error failure) {
                return () -> onFailure.accept(failure);
            }
        }
    }

    public TickTasks(Environment environment) {
        this.environment = environment;
    }

    /** Runs {@code handler}, and then submits the tasks that it has added. */
    public void collectTasks(Runnable handler) {
        boolean isNested = isCollecting;
        isCollecting = true;
        handler.run();
        isCollecting = isNested;
        if (!isNested && !readyTasks.isEmpty()) {
            submitReadyTasks();
        }
    }

    /** Adds work for {@code tick} of a shard whose last tick took {@code tickNanos}. */
    <T> void addTask(int tick, long tickNanos, Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        collectTasks(() -> readyTasks.add(new Task<>(tick, tickNanos, work, onSuccess, onFailure)));
    }

    private void submitReadyTasks() {
        queuedTasks.addAll(readyTasks);
        for (int count = readyTasks.size(); count > 0; count--) {
            environment.submit(
                    Environment.Lane.COMPUTE,
                    () -> queuedTasks.remove().executeWork(),
                    this::collectTasks,
                    failure -> environment.halt("Cannot start a tick's task: " + failure));
        }
        readyTasks.clear();
    }

    private static int compareTasks(Task<?> first, Task<?> second) {
        return first.tick() == second.tick()
                ? Long.compare(second.tickNanos(), first.tickNanos())
                : Integer.compare(first.tick(), second.tick());
    }
}
