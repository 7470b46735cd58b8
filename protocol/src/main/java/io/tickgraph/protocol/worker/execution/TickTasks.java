package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Consumer;

/**
 * Submits the work of primaries to the compute threads. A free thread takes the earliest tick first, so that no report waits
 * for early work, and then the most expensive shard, so that the threads finish together. Short tasks share one wake-up.
 * See journal/tick-tasks.md.
 */
public final class TickTasks {
    /** Long enough to amortize a wake-up, and short enough to leave the threads balanced. */
    private static final long MAX_GROUP_NANOS = 1_000_000;

    private final Environment environment;
    private final int threadCount;
    private final List<Task<?>> readyTasks = new ArrayList<>();

    /** Shared with the compute threads. Each submitted task takes whichever group is first when it starts. */
    private final Queue<List<Task<?>>> groups =
            new PriorityBlockingQueue<>(16, Comparator.comparing(List::getFirst, TickTasks::compareTasks));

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

    public TickTasks(Environment environment, int threadCount) {
        this.environment = environment;
        this.threadCount = threadCount;
    }

    /** Runs {@code handler}, and then submits the tasks that it has added. */
    public void collectTasks(Runnable handler) {
        collectTasks(handler, 1);
    }

    private void collectTasks(Runnable handler, int finishedGroupSize) {
        boolean isNested = isCollecting;
        isCollecting = true;
        handler.run();
        isCollecting = isNested;
        if (!isNested && !readyTasks.isEmpty()) {
            submitReadyTasks(finishedGroupSize);
        }
    }

    /** Adds work for {@code tick} of a shard whose last tick took {@code tickNanos}. */
    <T> void addTask(int tick, long tickNanos, Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        collectTasks(() -> readyTasks.add(new Task<>(tick, tickNanos, work, onSuccess, onFailure)));
    }

    private void submitReadyTasks(int finishedGroupSize) {
        readyTasks.sort(TickTasks::compareTasks);
        // Two groups per thread keep all threads busy if this tick is much longer than the last.
        int maxGroupSize = Math.max(finishedGroupSize, readyTasks.size() / (2 * threadCount));
        int startIndex = 0;
        long groupNanos = 0;
        for (int index = 0; index < readyTasks.size(); index++) {
            groupNanos += readyTasks.get(index).tickNanos();
            if (index + 1 == readyTasks.size()
                    || index + 1 - startIndex == maxGroupSize
                    || readyTasks.get(index + 1).tick() != readyTasks.get(index).tick()
                    || groupNanos + readyTasks.get(index + 1).tickNanos() > MAX_GROUP_NANOS) {
                submitGroup(List.copyOf(readyTasks.subList(startIndex, index + 1)));
                startIndex = index + 1;
                groupNanos = 0;
            }
        }
        readyTasks.clear();
    }

    private void submitGroup(List<Task<?>> group) {
        groups.add(group);
        environment.submit(
                Environment.Lane.COMPUTE,
                () -> groups.remove().stream().map(Task::executeWork).toList(),
                callbacks -> collectTasks(() -> callbacks.forEach(Runnable::run), callbacks.size()),
                failure -> environment.halt("Cannot start a tick's tasks: " + failure));
    }

    private static int compareTasks(Task<?> first, Task<?> second) {
        return first.tick() == second.tick()
                ? Long.compare(second.tickNanos(), first.tickNanos())
                : Integer.compare(first.tick(), second.tick());
    }
}
