package io.tickgraph.simulation.trace;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.ReplicaRole;
import io.tickgraph.protocol.run.placement.ShardAssignment;
import io.tickgraph.protocol.run.placement.ShardMember;
import io.tickgraph.protocol.run.placement.ShardSize;
import io.tickgraph.protocol.run.placement.WorkerState;
import java.util.List;

/** The CPU time that each worker owes to executions, replays and copies. A tick waits while a worker owes too much. */
final class CpuBacklogs {
    /** The part of the cores that logs, frames and the JIT compiler leave. */
    private static final double USABLE_FRACTION = 0.8;

    /** Standbys then precede the worker's primaries. */
    private static final double MAX_NANOS_BESIDE_PRIMARIES = 200.0 * MILLISECOND_NANOS;

    /** The window is then full. */
    private static final double MAX_NANOS_WITHOUT_PRIMARIES = 2000.0 * MILLISECOND_NANOS;

    private static final double NEW_EXECUTOR_NANOS = 260.0 * MILLISECOND_NANOS;
    private static final double COPY_NANOS_PER_BYTE = 10;

    private final LoadHistory history;
    private final List<String> names;

    /** By worker, the time that its cores need at a slowness of 1. */
    private final double[] backlogNanos;

    CpuBacklogs(LoadHistory history) {
        this.history = history;
        names = List.copyOf(history.coreCounts().keySet());
        backlogNanos = new double[names.size()];
    }

    /** Charges the copies and replays that lead from {@code previous} to {@code next}. */
    void addChange(ClusterView view, ShardAssignment previous, ShardAssignment next) {
        ShardSize size = view.getSize(next.shard());
        for (ShardMember member : next.members()) {
            WorkerState worker = view.getWorker(member);
            ReplicaRole previousRole =
                    previous.findMemberOn(worker.name()).map(ShardMember::role).orElse(null);
            if (previousRole == null) {
                boolean hasFile =
                        view.blobs().topologyHolders().get(next.shard()).contains(worker.name());
                addWork(
                        worker.name(),
                        COPY_NANOS_PER_BYTE * (double) (size.stateBytes() + (hasFile ? 0 : size.topologyBytes())));
                addWork(next.sourceName(), COPY_NANOS_PER_BYTE * (double) size.stateBytes());
            }
            if (hasExecutor(member.role()) && (previousRole == null || !hasExecutor(previousRole))) {
                addWork(worker.name(), NEW_EXECUTOR_NANOS);
            }
        }
    }

    /** Executes a tick that would take {@code barrierNanos} on idle workers, and returns its duration. */
    double executeTick(Placement placement, LoadHistory.Tick load, double barrierNanos) {
        var hasPrimaries = new boolean[names.size()];
        var executesShards = new boolean[names.size()];
        for (ShardAssignment assignment : placement.shards()) {
            for (ShardMember member : assignment.members()) {
                if (hasExecutor(member.role())) {
                    int worker = names.indexOf(member.workerName());
                    addWork(member.workerName(), load.shardNanos()[assignment.shard()]);
                    hasPrimaries[worker] |= member.role() == ReplicaRole.PRIMARY;
                    executesShards[worker] = true;
                }
            }
        }
        double tickNanos = barrierNanos;
        for (int worker = 0; worker < names.size(); worker++) {
            double maxNanos = hasPrimaries[worker] ? MAX_NANOS_BESIDE_PRIMARIES : MAX_NANOS_WITHOUT_PRIMARIES;
            if (executesShards[worker]) {
                tickNanos = Math.max(tickNanos, (backlogNanos[worker] - maxNanos) * load.slownesses()[worker]);
            }
        }
        for (int worker = 0; worker < names.size(); worker++) {
            backlogNanos[worker] = Math.max(0, backlogNanos[worker] - tickNanos / load.slownesses()[worker]);
        }
        return tickNanos;
    }

    private void addWork(String workerName, double coreNanos) {
        backlogNanos[names.indexOf(workerName)] +=
                coreNanos / USABLE_FRACTION / history.coreCounts().getOrDefault(workerName, 1);
    }

    private static boolean hasExecutor(ReplicaRole role) {
        return role.getWorkerRole().hasExecutor() && role != ReplicaRole.FORMER_PRIMARY;
    }
}
