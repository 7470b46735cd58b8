package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.message.ExecutorLimits;
import io.tickgraph.protocol.run.health.WorkerHealth;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A placement indexed by worker, which tells whether a further executor or replica fits. Only {@link Planner} changes it. */
public final class Occupancy {
    private final ClusterView view;
    private final List<ShardAssignment> shards;
    private final Map<String, Usage> usages = new HashMap<>();
    private final Map<String, List<WorkerState>> availableWorkersByMachine;
    private final PrimaryGroups groups;

    /** {@code futureShards} are those that the worker executes once the pending takeovers and migrations are done. */
    private record Usage(Map<Integer, ReplicaRole> roles, BitSet futureShards, RoleTotals totals) {}

    public Occupancy(ClusterView view, Placement placement) {
        this.view = view;
        shards = new ArrayList<>(placement.shards());
        shards.forEach(this::addToIndex);
        groups = new PrimaryGroups(view, placement);
        availableWorkersByMachine = view.getWorkers().stream()
                .filter(worker -> worker.health().isAvailable())
                .collect(Collectors.groupingBy(WorkerState::machine));
    }

    /** Returns whether an executor of {@code shard} fits beside all the executors that are planned. */
    public boolean hasSpareMemory(WorkerState worker, int shard) {
        return hasMemory(worker, shard, ReplicaRole::hasExecutor) && hasSpareExecutorHeap(worker, shard);
    }

    /** Like {@link #hasSpareMemory}, for the worker's {@link ExecutorLimits} alone. */
    boolean hasSpareExecutorHeap(WorkerState worker, int shard) {
        ExecutorLimits limits = worker.resources().executorLimits();
        int maxCount = view.requirements().policy().allowsDeferral() ? limits.optionalCount() : limits.requiredCount();
        return hasExecutorHeap(worker, shard, ReplicaRole::hasExecutor, maxCount);
    }

    /** Returns whether an executor of {@code shard} fits if the optional executors yield. */
    boolean hasMemoryForPrimary(WorkerState worker, int shard) {
        Predicate<ReplicaRole> isCounted = role -> role.hasExecutor() && !role.isOptionalExecutor();
        return hasExecutorHeap(
                        worker,
                        shard,
                        isCounted,
                        worker.resources().executorLimits().requiredCount())
                && hasMemory(worker, shard, isCounted);
    }

    /** Returns whether {@code worker} has no executor of {@code shard}, and no heap for one beside its other primaries. */
    boolean lacksHeapForPrimary(WorkerState worker, int shard) {
        return !worker.getReplica(shard).hasExecutor()
                && !hasExecutorHeap(
                        worker,
                        shard,
                        role -> role == ReplicaRole.PRIMARY,
                        worker.resources().executorLimits().requiredCount());
    }

    /** Returns whether a primary that must leave its worker fits. Standbys that commits can do without yield to it. */
    boolean hasMemoryForEvacuation(WorkerState worker, int shard) {
        boolean hasOptionalStandbys = view.requirements().policy().verifiesEveryTick()
                && !view.requirements().policy().requiresTwoMachines();
        return hasOptionalStandbys ? hasMemoryForPrimary(worker, shard) : hasSpareMemory(worker, shard);
    }

    /** Returns whether the heap lacks room for the signals or the executor of one of the worker's primaries. */
    boolean exceedsHeap(WorkerState worker) {
        return getUsage(worker.name()).roles().entrySet().stream()
                .anyMatch(entry -> entry.getValue() == ReplicaRole.PRIMARY
                        && (!fitsHeap(worker, entry.getKey()) || lacksHeapForPrimary(worker, entry.getKey())));
    }

    boolean fitsHeap(WorkerState worker, int shard) {
        return view.load().getHeapBytes(shard) <= worker.resources().heapBytes();
    }

    /** Returns whether {@code worker} is a member of {@code shard}, or has the disk to become one. */
    boolean canStoreReplica(WorkerState worker, int shard) {
        if (getMemberShards(worker).contains(shard)) {
            return true;
        }
        // A replica that is being replaced needs room for one more checkpoint.
        long neededBytes = view.getSize(shard).stateBytes() + getMissingDiskBytes(worker, shard);
        for (int memberShard : getMemberShards(worker)) {
            neededBytes += getMissingDiskBytes(worker, memberShard);
        }
        return worker.resources().isWritable()
                && neededBytes <= worker.resources().freeDiskBytes();
    }

    /** Returns the groups of the placement from which this instance was created. */
    PrimaryGroups getGroups() {
        return groups;
    }

    Set<Integer> getMemberShards(WorkerState worker) {
        return Collections.unmodifiableSet(getUsage(worker.name()).roles().keySet());
    }

    int[] getFutureShards(WorkerState worker) {
        return getUsage(worker.name()).futureShards().stream().toArray();
    }

    ShardAssignment getAssignment(int shard) {
        return shards.get(shard);
    }

    Placement toPlacement() {
        return new Placement(List.copyOf(shards));
    }

    void setAssignment(ShardAssignment assignment) {
        ShardAssignment previous = shards.set(assignment.shard(), assignment);
        if (!previous.members().equals(assignment.members())) {
            for (ShardMember member : previous.members()) {
                getUsage(member.workerName()).roles().remove(assignment.shard());
                getUsage(member.workerName())
                        .totals()
                        .removeShard(
                                member.role(), view.getSize(assignment.shard()).memoryBytes());
                getUsage(member.workerName()).futureShards().clear(assignment.shard());
            }
            addToIndex(assignment);
        }
    }

    private void addToIndex(ShardAssignment assignment) {
        ShardMember futurePrimary = null;
        for (ShardMember member : assignment.members()) {
            getUsage(member.workerName()).roles().put(assignment.shard(), member.role());
            getUsage(member.workerName())
                    .totals()
                    .addShard(member.role(), view.getSize(assignment.shard()).memoryBytes());
            if (member.role() == ReplicaRole.PRIMARY
                    ? futurePrimary == null
                    : member.role().isNextPrimary() && view.getHealth(member).isAvailable()) {
                futurePrimary = member;
            }
        }
        if (futurePrimary != null) {
            getUsage(futurePrimary.workerName()).futureShards().set(assignment.shard());
        }
    }

    private Usage getUsage(String workerName) {
        return usages.computeIfAbsent(
                workerName, _ -> new Usage(new LinkedHashMap<>(), new BitSet(), new RoleTotals()));
    }

    private long getMissingDiskBytes(WorkerState worker, int shard) {
        ShardSize size = view.getSize(shard);
        return size.replicaDiskBytes()
                - (worker.getReplica(shard).checkpointTick() >= 0 ? size.stateBytes() : 0)
                + (view.holdsTopology(worker, shard) ? 0 : size.topologyBytes());
    }

    private boolean hasMemory(WorkerState worker, int shard, Predicate<ReplicaRole> isCounted) {
        if (!worker.health().isAvailable()
                || worker.health().hasImpairment(WorkerHealth.Impairment.MISCALCULATION)
                || (worker.health().hasImpairment(WorkerHealth.Impairment.MEMORY)
                        && !worker.getReplica(shard).hasExecutor())) {
            return false;
        }
        long neededBytes = view.getSize(shard).memoryBytes();
        long machineBytes = availableWorkersByMachine.getOrDefault(worker.machine(), List.of()).stream()
                .mapToLong(sibling -> sumOtherShards(sibling, shard, isCounted).memoryBytes())
                .sum();
        WorkerState.Resources resources = worker.resources();
        return neededBytes + sumOtherShards(worker, shard, isCounted).memoryBytes() <= resources.memoryBytes()
                && neededBytes + machineBytes <= resources.machineMemoryBytes()
                && fitsHeap(worker, shard);
    }

    private boolean hasExecutorHeap(WorkerState worker, int shard, Predicate<ReplicaRole> isCounted, int maxCount) {
        return sumOtherShards(worker, shard, isCounted).shardCount() < maxCount;
    }

    private RoleTotals.Total sumOtherShards(WorkerState worker, int excludedShard, Predicate<ReplicaRole> isCounted) {
        Usage usage = getUsage(worker.name());
        RoleTotals.Total total = usage.totals().sumRoles(isCounted);
        ReplicaRole role = usage.roles().get(excludedShard);
        return role != null && isCounted.test(role)
                ? total.add(
                        new RoleTotals.Total(-1, -view.getSize(excludedShard).memoryBytes()))
                : total;
    }
}
