package io.tickgraph.server.transport;

import io.tickgraph.protocol.CpuShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;

/** Orders tasks so that a run with long ticks does not delay each tick of another run by one of its own. Thread-safe. */
final class FairTaskQueue {
    private final LongSupplier clock;
    private final Map<CpuShare, Account> accounts = new WeakHashMap<>();
    private final List<Account> waitingAccounts = new ArrayList<>();

    /** That of the account that was served last. An idle account starts from it, so it saves no credit. */
    private double virtualTime;

    private static final class Account {
        final long weight;
        final Deque<Runnable> tasks = new ArrayDeque<>();

        /** The nanoseconds used, divided by the weight. */
        double virtualTime;

        Account(CpuShare share) {
            weight = share.getWeight();
        }
    }

    FairTaskQueue(LongSupplier clock) {
        this.clock = clock;
    }

    synchronized void addTask(CpuShare share, Runnable task) {
        Account account = accounts.computeIfAbsent(share, Account::new);
        if (account.tasks.isEmpty()) {
            account.virtualTime = Math.max(account.virtualTime, virtualTime);
            waitingAccounts.add(account);
        }
        account.tasks.add(task);
    }

    /** Must be called once after each {@link #addTask}. */
    void runNextTask() {
        Account account;
        Runnable task;
        synchronized (this) {
            account = Collections.min(waitingAccounts, Comparator.comparingDouble(waiting -> waiting.virtualTime));
            virtualTime = Math.max(virtualTime, account.virtualTime);
            task = account.tasks.remove();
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
