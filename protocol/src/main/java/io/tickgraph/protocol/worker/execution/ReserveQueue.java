package io.tickgraph.protocol.worker.execution;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * Admits the load and replay tasks of one run's reserves in the order of their shards. If idle time does not suffice for all, the
 * first stay current and the last get no task; with equal shares, none would be current. See journal/reserves.md.
 */
public final class ReserveQueue {
    private final int maxRunningCount;
    private final Set<Integer> runningShards = new HashSet<>();
    private final TreeMap<Integer, Runnable> retriesByShard = new TreeMap<>();
    private boolean isDispatching;

    /** One task more than {@code coreCount} covers the time that the event loop takes to start the next. */
    public ReserveQueue(int coreCount) {
        maxRunningCount = coreCount + 1;
    }

    /** Returns whether {@code shard} may start a task now. Otherwise {@link #dispatchWaitingShards} later calls {@code retry}. */
    boolean tryAdmit(int shard, Runnable retry) {
        if (runningShards.size() < maxRunningCount && retriesByShard.lowerKey(shard) == null) {
            retriesByShard.remove(shard);
            runningShards.add(shard);
            return true;
        }
        retriesByShard.put(shard, retry);
        return false;
    }

    /** Called when {@code shard} has no task. */
    void releaseShard(int shard) {
        runningShards.remove(shard);
    }

    /** A retry may call any method of this class, and need not start a task. */
    void dispatchWaitingShards() {
        if (!isDispatching) {
            isDispatching = true;
            while (runningShards.size() < maxRunningCount && !retriesByShard.isEmpty()) {
                retriesByShard.pollFirstEntry().getValue().run();
            }
            isDispatching = false;
        }
    }
}
