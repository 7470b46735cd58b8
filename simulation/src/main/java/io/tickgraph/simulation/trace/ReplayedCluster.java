package io.tickgraph.simulation.trace;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.LoadEstimate;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.ReplicaRole;
import io.tickgraph.protocol.run.placement.ShardAssignment;
import io.tickgraph.protocol.run.placement.ShardMember;
import io.tickgraph.protocol.run.placement.ShardSize;
import io.tickgraph.protocol.run.placement.WorkerState;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A model of workers with ample memory and disk, whose replicas and executors become ready a while after their assignment. */
final class ReplayedCluster {
    /** The execution time between two checkpoints of a shard. */
    private static final double CHECKPOINT_INTERVAL_NANOS = 200.0 * MILLISECOND_NANOS;

    private static final long CATCH_UP_NANOS = 500 * MILLISECOND_NANOS;
    private static final long AMPLE_BYTES = 1L << 50;

    private static final long PAUSE_NANOS = 30_000 * MILLISECOND_NANOS;
    private static final int WORKERS_PER_PAUSE = 8;

    private final LoadHistory history;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Long> resumeNanosByWorker = new HashMap<>();
    private final List<String> names;
    private final List<List<String>> holderNames;
    private final WorkerHealth[] healths;

    /** When each version of the placement was published, by which a member's age is known. */
    private final List<Long> versionNanos = new ArrayList<>();

    private int topologyCopyCount;

    ReplayedCluster(LoadHistory history) {
        this.history = history;
        names = List.copyOf(history.coreCounts().keySet());
        holderNames =
                history.holderNames().stream().<List<String>>map(ArrayList::new).toList();
        healths = new WorkerHealth[names.size()];
        Arrays.fill(healths, new WorkerHealth(WorkerHealth.Liveness.RESPONSIVE, -CATCH_UP_NANOS, Set.of()));
    }

    int getTopologyCopyCount() {
        return topologyCopyCount;
    }

    /** Returns whether a worker's availability has changed. */
    boolean updateHealths(Placement placement, int tick, long nowNanos) {
        resumeNanosByWorker.values().removeIf(nanos -> nanos <= nowNanos);
        if (history.pauseIntervalTicks() > 0
                && (tick + 1) % history.pauseIntervalTicks() == 0
                && resumeNanosByWorker.size() < names.size() / WORKERS_PER_PAUSE) {
            resumeNanosByWorker.put(
                    placement.getPrimaryName(random.nextInt(history.sizes().size())), nowNanos + PAUSE_NANOS);
        }
        boolean hasChanged = false;
        for (int worker = 0; worker < healths.length; worker++) {
            boolean isAbsent = history.ticks().get(tick).absentWorkers().get(worker)
                    || resumeNanosByWorker.containsKey(names.get(worker));
            if (isAbsent == healths[worker].isAvailable()) {
                hasChanged = true;
                healths[worker] = new WorkerHealth(
                        isAbsent ? WorkerHealth.Liveness.FAILED : WorkerHealth.Liveness.RESPONSIVE,
                        nowNanos,
                        Set.of(),
                        isAbsent ? OptionalLong.of(nowNanos) : healths[worker].lastOutageNanos());
            }
        }
        return hasChanged;
    }

    /** Returns the view before {@code tick} is released. */
    ClusterView createView(Placement placement, LoadEstimate load, int tick, long nowNanos) {
        var workers = new LinkedHashMap<String, WorkerState>();
        history.coreCounts()
                .forEach((name, coreCount) -> workers.put(
                        name,
                        new WorkerState(
                                name,
                                name,
                                "",
                                true,
                                healths[workers.size()],
                                new WorkerState.Resources(
                                        coreCount, AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES, true),
                                versionNanos.size(),
                                new HashMap<>())));
        for (ShardAssignment assignment : placement.shards()) {
            for (ShardMember member : assignment.members()) {
                WorkerState worker = Objects.requireNonNull(workers.get(member.workerName()));
                worker.replicas()
                        .put(
                                assignment.shard(),
                                describeReplica(assignment.shard(), member, worker.health(), tick, nowNanos));
            }
        }
        versionNanos.add(tick == 0 ? -CATCH_UP_NANOS : nowNanos);
        return new ClusterView(
                nowNanos,
                versionNanos.size() - 1,
                ProtocolSettings.DEFAULTS.placement(),
                new ClusterView.Requirements(
                        Math.min(2, names.size()), VerificationPolicy.PREFERRED, Lifecycle.Suspension.NONE),
                history.sizes().stream()
                        .map(size -> new ClusterView.ShardView(size, tick - 1, tick - 1, tick - 1))
                        .toList(),
                workers,
                load.withTimerLateness(IntStream.range(0, names.size())
                        .boxed()
                        .collect(Collectors.toMap(
                                names::get, worker -> history.ticks().get(tick).latenessNanos()[worker]))),
                new ClusterView.Blobs(holderNames, false, Map.of()));
    }

    /** Returns the number of ticks that a new executor of {@code shard} replays before {@code tick}. */
    int countReplayedTicks(int shard, int tick) {
        double shardNanos = Math.max(1000, history.ticks().getLast().shardNanos()[shard]);
        return Math.min(tick, Math.floorMod(tick + 37 * shard, 1 + (int) (CHECKPOINT_INTERVAL_NANOS / shardNanos)));
    }

    private WorkerState.ReplicaState describeReplica(
            int shard, ShardMember member, WorkerHealth health, int tick, long nowNanos) {
        long readyNanos =
                Math.max(versionNanos.get(member.firstVersion()), health.availabilityChangeNanos()) + CATCH_UP_NANOS;
        List<String> holders = holderNames.get(shard);
        boolean isPrimary = member.role() == ReplicaRole.PRIMARY;
        long copyNanos = history.sizes().get(shard).topologyBytes() * ShardSize.TRANSFER_NANOS_PER_BYTE;
        if (!holders.contains(member.workerName())
                && member.role() != ReplicaRole.SUBSTITUTE
                && (isPrimary || nowNanos > member.roleSinceNanos() + copyNanos)) {
            holders.add(member.workerName());
            topologyCopyCount++;
        }
        boolean hasInputs = holders.contains(member.workerName());
        boolean isInSync = isPrimary || nowNanos >= readyNanos;
        boolean hasExecutor = isPrimary
                || (member.role().getWorkerRole().hasExecutor()
                        && hasInputs
                        && nowNanos >= Math.max(readyNanos, member.roleSinceNanos()) + CATCH_UP_NANOS);
        int noTick = WorkerState.ReplicaState.NO_TICK;
        int checkpointTick = isInSync ? tick - 1 - countReplayedTicks(shard, tick) : -1;
        return new WorkerState.ReplicaState(
                isInSync ? tick - 1 : -1,
                isInSync ? tick - 1 : noTick,
                checkpointTick,
                checkpointTick,
                hasExecutor ? tick - 1 : noTick,
                hasInputs,
                false);
    }
}
