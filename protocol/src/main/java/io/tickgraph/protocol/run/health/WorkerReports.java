package io.tickgraph.protocol.run.health;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Report;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one process of a worker has reported in this epoch. A new process has confirmed nothing, whatever its disk holds. */
public final class WorkerReports {
    private final NodeIdentity identity;
    private final long firstPollNanos;
    private final Report.@Nullable ReplicaStatus[] replicas;

    /** The last tick in each log according to the status, or to a tick report that has arrived since. */
    private final int[] lastTicks;

    private Optional<Report.Status> status = Optional.empty();
    private long statusNanos;
    private long lastSufficientMemoryNanos;

    WorkerReports(NodeIdentity identity, int shardCount, long nowNanos) {
        this.identity = identity;
        firstPollNanos = nowNanos;
        replicas = new Report.ReplicaStatus[shardCount];
        lastTicks = new int[shardCount];
        Arrays.fill(lastTicks, -1);
    }

    public NodeIdentity getIdentity() {
        return identity;
    }

    public String getName() {
        return identity.name();
    }

    public Optional<Report.Status> getStatus() {
        return status;
    }

    /** Returns when the status arrived. */
    public long getStatusNanos() {
        return statusNanos;
    }

    public int getPlacementVersion() {
        return status.isPresent() ? status.get().placementVersion() : 0;
    }

    public boolean hasStorageError() {
        return status.isPresent() && !status.get().storageError().isEmpty();
    }

    /** Returns why the worker cannot start executors, or an empty string. */
    public String getExecutorError() {
        return status.map(Report.Status::executorError).orElse("");
    }

    public List<Report.ReplicaStatus> getReplicas() {
        return status.map(Report.Status::replicas).orElse(List.of());
    }

    public Report.@Nullable ReplicaStatus findReplica(int shard) {
        return shard < 0 ? null : replicas[shard];
    }

    /** Returns the last tick in the worker's log of {@code shard}, or -1. */
    public int getLastTick(int shard) {
        return lastTicks[shard];
    }

    long getFirstPollNanos() {
        return firstPollNanos;
    }

    /** Returns for how long every status has shown a replica that lacks memory. */
    long getMemoryShortageNanos() {
        return statusNanos - lastSufficientMemoryNanos;
    }

    void recordTickReport(Report.TickReport report) {
        report.shards().forEach(shard -> lastTicks[shard.shard()] = Math.max(lastTicks[shard.shard()], report.tick()));
    }

    /** Returns false if a later status has overtaken {@code newStatus}. */
    boolean recordStatus(Report.Status newStatus, long nowNanos) {
        if (status.isPresent() && status.get().pollId() >= newStatus.pollId()) {
            return false;
        }
        if (status.isEmpty() || newStatus.replicas().stream().noneMatch(Report.ReplicaStatus::lacksMemory)) {
            lastSufficientMemoryNanos = nowNanos;
        }
        status = Optional.of(newStatus);
        statusNanos = nowNanos;
        Arrays.fill(replicas, null);
        Arrays.fill(lastTicks, -1);
        for (Report.ReplicaStatus replica : newStatus.replicas()) {
            replicas[replica.shard()] = replica;
            lastTicks[replica.shard()] = replica.lastTick();
        }
        return true;
    }
}
