package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.PlacementTiming;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Everything from which one plan is derived.
 *
 * @param nextVersion the version under which a changed placement will be published
 * @param workersByName sorted by name
 */
public record ClusterView(
        long nowNanos,
        int nextVersion,
        PlacementTiming timing,
        Requirements requirements,
        List<ShardView> shards,
        SequencedMap<String, WorkerState> workersByName,
        LoadEstimate load,
        Blobs blobs) {

    /**
     * What the run demands of every shard.
     *
     * @param copyCount the replicas that a commit needs
     * @param replicaCount the replicas that the machines of the cluster can hold, reachable or not
     */
    public record Requirements(
            int copyCount, int replicaCount, VerificationPolicy policy, Lifecycle.Suspension suspension) {
        public Requirements(int copyCount, VerificationPolicy policy, Lifecycle.Suspension suspension) {
            this(copyCount, Submission.FULL_REPLICA_COUNT, policy, suspension);
        }
    }

    /**
     * One shard. Its ticks are those of its positions, which stay behind while it sleeps.
     *
     * @param requiredTick the tick that an executor must reach without the batches of other shards
     */
    public record ShardView(ShardSize size, int committedTick, int requiredTick, int completedTick) {}

    /**
     * The reachable blobs.
     *
     * @param topologyHolders for each shard, the names of the processes that had its graph file a few seconds ago
     * @param snapshots by shard, a blob with its committed state
     */
    public record Blobs(List<List<String>> topologyHolders, boolean isModelLost, Map<Integer, BlobRef> snapshots) {}

    public Collection<WorkerState> getWorkers() {
        return workersByName.values();
    }

    public WorkerState getWorker(ShardMember member) {
        return getWorker(member.workerName());
    }

    public WorkerState getWorker(String name) {
        return Objects.requireNonNull(workersByName.get(name));
    }

    public WorkerHealth getHealth(ShardMember member) {
        return getWorker(member).health();
    }

    /** Counts the machines with a healthy worker, up to the full replica count. */
    int countHealthyMachines() {
        return (int) getWorkers().stream()
                .filter(worker -> worker.health().isHealthy())
                .map(WorkerState::machine)
                .distinct()
                .limit(Submission.FULL_REPLICA_COUNT)
                .count();
    }

    public ShardSize getSize(int shard) {
        return shards.get(shard).size();
    }

    public int getRequiredTick(int shard) {
        return shards.get(shard).requiredTick();
    }

    /** Returns whether this replica alone could rebuild the shard at every tick that is or may be committed. */
    public boolean isInSync(WorkerState worker, int shard) {
        WorkerState.ReplicaState replica = worker.getReplica(shard);
        return worker.health().isAvailable() && replica.hasInputs() && replica.durableTick() >= getRequiredTick(shard);
    }

    /** Returns whether the worker's executor is absent or has not reached the committed position. */
    public boolean isRebuilding(WorkerState worker, int shard) {
        return worker.getReplica(shard).executorTick() < shards.get(shard).committedTick();
    }

    /** Returns whether the barrier waits for a primary that is replaying committed ticks. */
    public boolean hasRebuildingPrimary(Placement placement) {
        for (ShardAssignment assignment : placement.shards()) {
            WorkerState source = workersByName.get(assignment.sourceName());
            if (source != null
                    && isRebuilding(source, assignment.shard())
                    && assignment.findPrimary().isPresent()) {
                WorkerState.ReplicaState replica = source.getReplica(assignment.shard());
                if (source.health().isAvailable() && replica.hasInputs() && !replica.lacksMemory()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the last tick that any primary has executed, or -1. */
    public int findLastExecutedTick(Placement placement) {
        return placement.shards().stream()
                .flatMap(assignment ->
                        assignment
                                .findPrimary()
                                .map(primary -> getWorker(primary).getReplica(assignment.shard()))
                                .stream())
                .mapToInt(WorkerState.ReplicaState::lastTick)
                .max()
                .orElse(-1);
    }

    /** Returns whether most shards are being rebuilt by processes that have reported no tick of the run. */
    public boolean isRestarting(Placement placement) {
        long coldShardCount = placement.shards().stream()
                .filter(assignment -> assignment
                        .findPrimary()
                        .map(this::getWorker)
                        .filter(primary ->
                                !load.isMeasured(primary.name()) && isRebuilding(primary, assignment.shard()))
                        .isPresent())
                .count();
        return 2 * coldShardCount > shards.size();
    }

    /** Returns the shards whose log no unimpaired member on another machine than the primary's replays continuously. */
    public BitSet findShardsWithoutStandby(Placement placement) {
        var result = new BitSet();
        for (ShardAssignment assignment : placement.shards()) {
            String primaryMachine = assignment
                    .findPrimary()
                    .map(this::getWorker)
                    .map(WorkerState::machine)
                    .orElse("");
            boolean hasStandby = assignment.members().stream()
                    .filter(member -> member.role().hasExecutor() && member.role() != ReplicaRole.AUDITOR)
                    .map(this::getWorker)
                    .anyMatch(worker -> worker.health().isAvailable()
                            && worker.health().impairments().isEmpty()
                            && !worker.getReplica(assignment.shard()).lacksMemory()
                            && !worker.machine().equals(primaryMachine));
            result.set(assignment.shard(), !hasStandby);
        }
        return result;
    }

    /** Returns the shards with an executor on a second machine, whose worker is available or is expected back. */
    public BitSet findShardsWithSecondExecutor(Placement placement) {
        var result = new BitSet();
        for (ShardAssignment assignment : placement.shards()) {
            long machineCount = assignment.members().stream()
                    .filter(member -> member.role().hasExecutor()
                            && member.role() != ReplicaRole.AUDITOR
                            && !isAbsentFor(member, getRepairDelayNanos(assignment.shard())))
                    .map(member -> getWorker(member).machine())
                    .distinct()
                    .count();
            result.set(assignment.shard(), machineCount >= 2);
        }
        return result;
    }

    boolean holdsState(WorkerState worker, int shard) {
        return worker.health().isAvailable() && worker.getReplica(shard).lastTick() >= getRequiredTick(shard);
    }

    boolean holdsTopology(WorkerState worker, int shard) {
        return worker.replicas().containsKey(shard)
                ? worker.getReplica(shard).hasInputs()
                : blobs.topologyHolders().get(shard).contains(worker.name());
    }

    boolean isAbsentFor(ShardMember member, long durationNanos) {
        return getHealth(member).isAbsentFor(durationNanos, nowNanos);
    }

    boolean hasReturnedWithin(WorkerState worker, long durationNanos) {
        return worker.health().isAvailable() && nowNanos - worker.health().availabilityChangeNanos() < durationNanos;
    }

    /** Returns for how long an absent member of {@code shard} is awaited before it is replaced. */
    long getRepairDelayNanos(int shard) {
        return timing.repairDelayNanos() + getSize(shard).estimateCopyNanos();
    }
}
