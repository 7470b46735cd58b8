package io.tickgraph.server.transport;

import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.TickTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;

/**
 * Orders the compute tasks: by each run's weighted CPU time, so that a run with long ticks does not delay each tick of another
 * by one of its own, and within a run as {@link TickTask} specifies. Thread-safe.
 */
final class FairTaskQueue {
    /** Beside a longer task, a wake-up of the event loop is negligible. */
    private static final long MAX_SHORT_TASK_NANOS = 1_000_000;

    private final LongSupplier clock;
    private final Map<CpuShare, Account> accounts = new WeakHashMap<>();
    private final List<Account> waitingAccounts = new ArrayList<>();

    /** That of the account that was served last. An idle account starts from it, so it saves no credit. */
    private double virtualTime;

    private long taskCount;

    private record QueuedTask(boolean isTickWork, int tick, long expectedNanos, long index, Runnable execution) {
        static final Comparator<QueuedTask> ORDER = Comparator.comparingInt(QueuedTask::tick)
                .thenComparingLong(task -> -task.expectedNanos())
                .thenComparingLong(QueuedTask::index);
    }

    private static final class Account {
        final long weight;
        final Queue<QueuedTask> tasks = new PriorityQueue<>(QueuedTask.ORDER);
        /** Of the last {@link TickTask}. Any other task queues behind the work for that tick. */
        int lastTick;

        /** The nanoseconds used, divided by the weight. */
        double virtualTime;

        Account(CpuShare share) {
            weight = share.getWeight();
        }
    }

    FairTaskQueue(LongSupplier clock) {
        this.clock = clock;
    }

    synchronized void addTask(CpuShare.Task<?> task, Runnable execution) {
        Account account = accounts.computeIfAbsent(task.share(), Account::new);
        if (account.tasks.isEmpty()) {
            account.virtualTime = Math.max(account.virtualTime, virtualTime);
            waitingAccounts.add(account);
        }
        long expectedNanos = 0;
        if (task.work() instanceof TickTask<?> tickTask) {
            account.lastTick = tickTask.tick();
            expectedNanos = tickTask.expectedNanos();
        }
        account.tasks.add(new QueuedTask(
                task.work() instanceof TickTask, account.lastTick, expectedNanos, taskCount++, execution));
    }

    /**
     * Returns whether the callback of {@code task} can wait for that of its run's next task: that one is short, and for a
     * {@link TickTask} it belongs to the same tick, so no report waits longer.
     */
    synchronized boolean hasShortSuccessor(CpuShare.Task<?> task) {
        QueuedTask next =
                Objects.requireNonNull(accounts.get(task.share())).tasks.peek();
        if (next == null || next.expectedNanos() > MAX_SHORT_TASK_NANOS) {
            return false;
        }
        return task.work() instanceof TickTask<?> tickTask
                ? next.isTickWork() && next.tick() == tickTask.tick()
                : !next.isTickWork();
    }

    /** Must be called once after each {@link #addTask}. */
    void runNextTask() {
        Account account;
        Runnable task;
        synchronized (this) {
            account = Collections.min(waitingAccounts, Comparator.comparingDouble(waiting -> waiting.virtualTime));
            virtualTime = Math.max(virtualTime, account.virtualTime);
            task = account.tasks.remove().execution();
            if (account.tasks.isEmpty()) {
                waitingAccounts.remove(account);
            }
        }
        long startNanos = clock.getAsLong();
        task.run();
        long durationNanos = clock.getAsLong() - startNanos;
        synchronized (this) {
            account.virtualTime += (double) durationNanos / account.weight;
        }
    }
}
