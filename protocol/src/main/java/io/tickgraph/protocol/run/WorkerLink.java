package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.message.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a run's coordinator knows about one worker. */
final class WorkerLink {
    final String name;
    final List<Member> members = new ArrayList<>();
    WorkerView view;

    /** Whether the run spreads its shards over this worker. Others are used only when those do not suffice. */
    boolean isInPool;

    boolean isDrained;

    /** Whether the worker answers in time and is not isolated. */
    boolean isAvailable;

    long availabilityChangeNanos;
    long lastHeardNanos;
    long firstPollNanos;
    long lastPollNanos;
    long lastDescriptorNanos;
    long lastPlacementNanos;
    /** When the worker's process last had an executor of the run, or was asked for an audit. */
    long lastExecutorNanos;

    /** Whether the worker's disk has failed or is far slower than the others. */
    boolean hasBadDisk;

    /** Whether the worker should have no primary, although it may store replicas. */
    boolean isStraggler;

    /** A decaying sum of the times for which the barrier waited for this worker alone. */
    double barrierDelayNanos;

    final Penalty stragglerPenalty;
    final Penalty diskPenalty;
    final Penalty memoryPenalty;
    final Penalty isolation;
    Report.@Nullable Status status;

    /** Decaying sums over the worker's executors. */
    double busyNanos;

    double workUnits;

    private final Map<Integer, Report.ReplicaStatus> replicas = new HashMap<>();
    private final int[] lastTicks;

    WorkerLink(WorkerView view, int shardCount, long nowNanos) {
        this.view = view;
        name = view.identity().name();
        lastTicks = new int[shardCount];
        diskPenalty = new Penalty(10 * SECOND_NANOS, 600 * SECOND_NANOS, nowNanos);
        stragglerPenalty = new Penalty(60 * SECOND_NANOS, 960 * SECOND_NANOS, nowNanos);
        memoryPenalty = new Penalty(2 * SECOND_NANOS, 16 * SECOND_NANOS, nowNanos);
        isolation = new Penalty(5 * SECOND_NANOS, 60 * SECOND_NANOS, nowNanos);
        availabilityChangeNanos = nowNanos;
        lastHeardNanos = nowNanos;
        forgetStatus(nowNanos);
    }

    String getAddress() {
        return view.identity().address();
    }

    String getMachine() {
        return view.identity().machine();
    }

    /** Returns whether the worker should hold nothing if others can. */
    boolean isAvoided() {
        return isDrained || hasBadDisk;
    }

    boolean isHealthy() {
        return isAvailable && !isAvoided();
    }

    String getStorageError() {
        return status == null ? "" : status.storageError();
    }

    int getPlacementVersion() {
        return status == null ? 0 : status.placementVersion();
    }

    Report.@Nullable ReplicaStatus findReplica(int shard) {
        return replicas.get(shard);
    }

    Set<Integer> getReplicaShards() {
        return replicas.keySet();
    }

    /** Returns the last tick in the worker's log of {@code shard}, or -1. */
    int getLastTick(int shard) {
        return lastTicks[shard];
    }

    /** Returns the tick of the executor of {@code shard}, or {@link Integer#MIN_VALUE} if the worker has none. */
    int getExecutorTick(int shard) {
        Report.ReplicaStatus replica = replicas.get(shard);
        return replica == null || replica.executor().isEmpty()
                ? Integer.MIN_VALUE
                : replica.executor().get().tick();
    }

    int getCheckpointTick(int shard) {
        Report.ReplicaStatus replica = replicas.get(shard);
        return replica == null ? -1 : replica.checkpointTick();
    }

    boolean hasLoadedExecutor(int shard) {
        return getExecutorTick(shard) != Integer.MIN_VALUE;
    }

    void recordExecutedTick(int shard, int tick) {
        lastTicks[shard] = Math.max(lastTicks[shard], tick);
    }

    void recordStatus(Report.Status newStatus, long nowNanos) {
        // A task that spans a pause does not measure the worker's speed.
        boolean measuresSpeed = isAvailable && nowNanos - availabilityChangeNanos > SECOND_NANOS;
        clearReplicas();
        status = newStatus;
        for (Report.ReplicaStatus replica : newStatus.replicas()) {
            replicas.put(replica.shard(), replica);
            lastTicks[replica.shard()] = replica.lastTick();
            replica.executor().filter(_ -> measuresSpeed).ifPresent(executor -> {
                busyNanos += (double) executor.busyNanos();
                workUnits += (double) executor.workUnits();
            });
        }
    }

    /** A new process has confirmed nothing, whatever its disk holds. */
    void forgetStatus(long nowNanos) {
        clearReplicas();
        status = null;
        firstPollNanos = nowNanos;
        lastPollNanos = nowNanos - SECOND_NANOS;
        lastDescriptorNanos = lastPollNanos;
        lastPlacementNanos = lastPollNanos;
        lastExecutorNanos = nowNanos - Auditor.WARM_UP_INTERVAL_NANOS;
    }

    private void clearReplicas() {
        replicas.clear();
        Arrays.fill(lastTicks, -1);
    }
}
