package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskSubmitter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Submits the work of primaries to the compute threads. Tasks that become ready together start with the most expensive
 * shard, so that the threads finish together, and short ones share one wake-up. See journal/tick-tasks.md.
 */
public final class TickTasks {
    /** Long enough to amortize a wake-up, and short enough to leave the threads balanced. */
    private static final long MAX_GROUP_NANOS = 1_000_000;

    private final TaskSubmitter lanes;
    private final int threadCount;
    private final List<Task<?>> readyTasks = new ArrayList<>();
    private boolean isCollecting;

    private record Task<T>(long tickNanos, Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        /** Returns the callback. */
        Runnable executeWork() {
            try {
                T result = work.call();
                return () -> onSuccess.accept(result);
            } catch (Exception | OutOfMemoryError failure) {
                return () -> onFailure.accept(failure);
            }
        }
    }

    public TickTasks(TaskSubmitter lanes, int threadCount) {
        this.lanes = lanes;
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

    /** {@code tickNanos} is the duration of the shard's last tick. */
    <T> void addTask(long tickNanos, Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        collectTasks(() -> readyTasks.add(new Task<>(tickNanos, work, onSuccess, onFailure)));
    }

    private void submitReadyTasks(int finishedGroupSize) {
        readyTasks.sort((first, second) -> Long.compare(second.tickNanos(), first.tickNanos()));
        // Two groups per thread keep all threads busy if this tick is much longer than the last.
        int maxGroupSize = Math.max(finishedGroupSize, readyTasks.size() / (2 * threadCount));
        int startIndex = 0;
        long groupNanos = 0;
        for (int index = 0; index < readyTasks.size(); index++) {
            groupNanos += readyTasks.get(index).tickNanos();
            if (index + 1 == readyTasks.size()
                    || index + 1 - startIndex == maxGroupSize
                    || groupNanos + readyTasks.get(index + 1).tickNanos() > MAX_GROUP_NANOS) {
                submitGroup(List.copyOf(readyTasks.subList(startIndex, index + 1)));
                startIndex = index + 1;
                groupNanos = 0;
            }
        }
        readyTasks.clear();
    }

    private void submitGroup(List<Task<?>> group) {
        lanes.submit(
                Environment.Lane.COMPUTE,
                () -> group.stream().map(Task::executeWork).toList(),
                callbacks -> collectTasks(() -> callbacks.forEach(Runnable::run), group.size()),
                failure -> group.forEach(task -> task.onFailure().accept(failure)));
    }
}
