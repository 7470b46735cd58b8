package io.tickgraph.protocol.worker.heap;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * Refuses the tasks of a run that allocate signals while its share of the heap is used up. A task is admitted when a thread
 * takes it, not when it is queued, since a tick's size is unknown until its first shards have executed.
 */
public final class TaskAdmission {
    private static final ScopedValue<Attempt<?>> CURRENT_ATTEMPT = ScopedValue.newInstance();

    private final ArrayDeque<Runnable> retries = new ArrayDeque<>();

    /** The expected allocations of running tasks, and the actual ones of tasks whose callback has not run. */
    private final AtomicLong reservedBytes = new AtomicLong();

    private volatile long freeBytes;

    /** A task whose result is empty if it was refused. */
    public final class Attempt<T> implements Callable<Optional<T>> {
        private final Callable<T> task;
        private final long expectedBytes;
        private final ToLongFunction<T> measureResult;
        private boolean isAdmitted;
        private long taskBytes;

        private Attempt(Callable<T> task, long expectedBytes, ToLongFunction<T> measureResult) {
            this.task = task;
            this.expectedBytes = expectedBytes;
            this.measureResult = measureResult;
        }

        @Override
        public Optional<T> call() throws Exception {
            isAdmitted = tryReserveBytes(expectedBytes);
            if (!isAdmitted) {
                return Optional.empty();
            }
            taskBytes = expectedBytes;
            T result = ScopedValue.where(CURRENT_ATTEMPT, this).call(task::call);
            setTaskBytes(measureResult.applyAsLong(result));
            return Optional.of(result);
        }

        private void setTaskBytes(long sizeBytes) {
            reservedBytes.addAndGet(sizeBytes - taskBytes);
            taskBytes = sizeBytes;
        }

        /** A refused task gives up its reservation, since tasks that all wait for more would otherwise deadlock. */
        private boolean tryGrowReservation(long sizeBytes) {
            if (sizeBytes > taskBytes) {
                setTaskBytes(0);
                taskBytes = tryReserveBytes(sizeBytes) ? sizeBytes : 0;
            }
            return taskBytes >= sizeBytes;
        }

        /**
         * Called at the end of either callback, after {@link SignalHeap} has learned what is kept of the result. If the task
         * was refused, {@code retry} runs once memory may be free.
         */
        public void finishAttempt(Runnable retry) {
            if (!isAdmitted) {
                retries.add(retry);
            }
            if (reservedBytes.addAndGet(-taskBytes) == 0 || isAdmitted) {
                resumeTasks();
            }
        }
    }

    TaskAdmission() {}

    public <T> Attempt<T> createAttempt(Callable<T> task, long expectedBytes, ToLongFunction<T> measureResult) {
        return new Attempt<>(task, expectedBytes, measureResult);
    }

    /** Returns whether the calling task, which has learned the size of its result, may allocate {@code sizeBytes} now. */
    public static boolean tryReserveForCurrentTask(long sizeBytes) {
        return !CURRENT_ATTEMPT.isBound() || CURRENT_ATTEMPT.get().tryGrowReservation(sizeBytes);
    }

    void setFreeBytes(long sizeBytes) {
        freeBytes = sizeBytes;
    }

    /** Each task that ends resumes two, so that parallelism returns without resubmitting all of them each time. */
    void resumeTasks() {
        for (int count = 0; count < 2 && freeBytes >= 0 && !retries.isEmpty(); count++) {
            retries.removeFirst().run();
        }
    }

    /** A task that exceeds the free part of the share is admitted alone. */
    private synchronized boolean tryReserveBytes(long sizeBytes) {
        long reserved = reservedBytes.get();
        boolean fits = (reserved == 0 ? 0 : reserved + sizeBytes) <= freeBytes;
        reservedBytes.addAndGet(fits ? sizeBytes : 0);
        return fits;
    }
}
