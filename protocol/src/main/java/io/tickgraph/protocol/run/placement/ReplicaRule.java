package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.state.Submission.FULL_REPLICA_COUNT;

import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.Stall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Keeps three replicas of each shard on distinct machines, and in as many racks as possible. An absent member stays listed beside its replacement, so that
 * it resumes its work when it returns; the replacement is removed once the original is in sync again.
 */
final class ReplicaRule {
    private final ClusterView view;
    private final Occupancy occupancy;
    private final WorkerScore score;
    private final SpareRule spares;

    /** Whether a worker that was absent when this epoch began, and whose replicas are thus unknown, is expected back. */
    private final boolean expectsUnknownHolder;

    private final long targetRackCount;

    /** The number of machines that must be in sync before a drained member leaves. */
    private final int drainTargetCount;

    /** The shards of which a worker that is no member has a replica. */
    private final BitSet orphanedShards = new BitSet();

    ReplicaRule(ClusterView view, Occupancy occupancy) {
        this.view = view;
        this.occupancy = occupancy;
        score = new WorkerScore(view, occupancy);
        spares = new SpareRule(view, occupancy);
        expectsUnknownHolder = view.getWorkers().stream()
                .anyMatch(worker -> worker.isInPool()
                        && worker.health().liveness() == WorkerHealth.Liveness.UNKNOWN
                        && !worker.health().isAbsentFor(view.timing().topologyRepairDelayNanos(), view.nowNanos()));
        targetRackCount = view.getWorkers().stream()
                .filter(worker -> worker.isInPool() && worker.health().isHealthy())
                .map(WorkerState::rack)
                .distinct()
                .limit(FULL_REPLICA_COUNT)
                .count();
        drainTargetCount = Math.max(view.requirements().replicaCount(), view.countHealthyMachines());
        for (WorkerState worker : view.getWorkers()) {
            Set<Integer> memberShards = occupancy.getMemberShards(worker);
            if (worker.health().isAvailable()) {
                worker.replicas().keySet().stream()
                        .filter(shard -> !memberShards.contains(shard))
                        .forEach(orphanedShards::set);
            }
        }
    }

    ShardAssignment addMissingMembers(ShardAssignment previous) {
        return addMissingMembers(previous, Integer.MAX_VALUE);
    }

    ShardAssignment addMissingMembers(ShardAssignment previous, int maxMemberCount) {
        int shard = previous.shard();
        ShardAssignment assignment = removeUnconfirmedMembers(previous);
        while (assignment.members().size() < maxMemberCount
                && (isUnderReplicated(assignment) || lacksRack(assignment))) {
            Predicate<ShardMember> isRetained = createRetentionTest(assignment);
            List<String> racks = listRacks(assignment, isRetained);
            boolean mayCopy = !awaitsReturningHolders(assignment);
            Predicate<WorkerState> isEligible =
                    worker -> mayCopy || worker.getReplica(shard).lastTick() >= 0;
            Optional<WorkerState> target =
                    selectTarget(assignment, isRetained, isEligible.and(worker -> !racks.contains(worker.rack())));
            if (target.isEmpty() && isUnderReplicated(assignment)) {
                target = selectTarget(assignment, isRetained, isEligible);
            }
            if (target.isEmpty()) {
                break;
            }
            ReplicaRole role = view.holdsTopology(target.get(), shard) ? ReplicaRole.STORAGE : ReplicaRole.SUBSTITUTE;
            assignment = assignment.withRole(target.get().name(), role, view);
        }
        for (ShardMember member : assignment.members()) {
            if (member.role() == ReplicaRole.SUBSTITUTE
                    && view.getHealth(member).isHealthy()
                    && !awaitsReturningHolders(assignment)) {
                assignment = ensureTopologyCopies(assignment, view.getWorker(member));
            }
        }
        return assignment;
    }

    boolean isUnderReplicated(ShardAssignment assignment) {
        // After a restart of the cluster, the holders return within seconds of each other and need no replacement.
        boolean awaitsHolders = assignment.sourceName().isEmpty()
                && view.getSize(assignment.shard()).isHeavy()
                && view.getRequiredTick(assignment.shard()) >= 0;
        return !awaitsHolders
                && listMachines(assignment, createRetentionTest(assignment)).size() < FULL_REPLICA_COUNT;
    }

    /** Returns the resource for lack of which the shard has too few replicas to commit. */
    Optional<Stall.Resource> findShortage(ShardAssignment assignment) {
        if (canCommit(assignment)) {
            return Optional.empty();
        }
        long machineCount = view.getWorkers().stream()
                .filter(worker -> worker.health().isAvailable()
                        && !worker.health().hasImpairment(WorkerHealth.Impairment.DRAINED)
                        && !worker.health().hasImpairment(WorkerHealth.Impairment.MISCALCULATION))
                .map(WorkerState::machine)
                .distinct()
                .count();
        return Optional.of(
                machineCount < view.requirements().copyCount() || awaitsReturningHolders(assignment)
                        ? Stall.Resource.MACHINE
                        : Stall.Resource.DISK);
    }

    /** Removes one member that the healthy replicas make unnecessary. */
    ShardAssignment removeSurplusMember(ShardAssignment assignment) {
        if (drainTargetCount < FULL_REPLICA_COUNT) {
            return removeDrainedMember(assignment);
        }
        if (assignment.members().size() <= FULL_REPLICA_COUNT) {
            return assignment;
        }
        return assignment.members().stream()
                .filter(member -> isRemovable(assignment, member) && hasFullCount(assignment.withoutMember(member)))
                .filter(member -> lacksRack(assignment) || !lacksRack(assignment.withoutMember(member)))
                .filter(member -> !replacesMisplacedMember(assignment, member))
                .filter(member -> spares.lacksSpare(assignment) || !spares.lacksSpare(assignment.withoutMember(member)))
                .min(Comparator.<ShardMember, Boolean>comparing(
                                member -> view.getHealth(member).isHealthy())
                        .thenComparingInt(member -> -listRacks(
                                        assignment.withoutMember(member),
                                        other -> view.getHealth(other).isHealthy())
                                .size())
                        .thenComparing(member -> view.getWorker(member).isInPool())
                        // The original replica sets are few, and their graph files are in memory.
                        .thenComparingInt(member -> -member.firstVersion())
                        .thenComparingInt(member -> -occupancy
                                .getMemberShards(view.getWorker(member))
                                .size()))
                .map(member -> assignment.withoutMember(member).withFullReplication(true))
                .orElse(assignment);
    }

    /** Returns whether {@code member} is a follower of the shard's group, and another member could leave instead. */
    private boolean replacesMisplacedMember(ShardAssignment assignment, ShardMember member) {
        PrimaryGroups groups = occupancy.getGroups();
        return !groups.isMisplaced(assignment, view.getWorker(member))
                && assignment
                        .findMember(other -> groups.isMisplaced(assignment, view.getWorker(other))
                                && view.getHealth(other).isHealthy()
                                && !lacksRack(assignment.withoutMember(other)))
                        .isPresent();
    }

    /** With fewer than three machines, a drained member leaves once each is in sync. It keeps its files. */
    private ShardAssignment removeDrainedMember(ShardAssignment assignment) {
        return assignment
                .findMember(member -> view.getHealth(member).hasImpairment(WorkerHealth.Impairment.DRAINED)
                        && isRemovable(assignment, member)
                        && countCompleteMachines(assignment) >= drainTargetCount)
                .map(assignment::withoutMember)
                .orElse(assignment);
    }

    /** Lets workers delete the replicas of which they are no longer members, while those are unnecessary. */
    ShardAssignment releaseOrphanedReplicas(ShardAssignment assignment) {
        return assignment.withFullReplication(
                (assignment.isFullyReplicated() || orphanedShards.get(assignment.shard())) && hasFullCount(assignment));
    }

    /**
     * A substitute copies only the state while two holders of the graph file are available and a third is expected back.
     * That file is immutable, many times larger than light state, and unnecessary if the holder returns. With standbys, it is
     * needed at once: the next failure would otherwise leave the shard without a second execution until the file has arrived.
     */
    private ShardAssignment ensureTopologyCopies(ShardAssignment assignment, WorkerState substitute) {
        int shard = assignment.shard();
        Predicate<ShardMember> isHolder = member -> member.role() != ReplicaRole.SUBSTITUTE
                && !view.getHealth(member).isAvoided()
                && !view.isAbsentFor(member, view.timing().topologyRepairDelayNanos());
        int availableCount = listMachines(
                        assignment,
                        isHolder.and(member -> view.getHealth(member).isAvailable()))
                .size();
        WorkerState holder = substitute;
        if (availableCount >= FULL_REPLICA_COUNT - 1
                && !substitute.getReplica(shard).hasInputs()) {
            boolean needsExecutor = view.requirements().policy().verifiesEveryTick()
                    && !view.getSize(shard).isHeavy();
            if (!needsExecutor
                    && listMachines(assignment, isHolder).size() >= FULL_REPLICA_COUNT
                    && listRacks(assignment, isHolder).size() >= targetRackCount) {
                return assignment;
            }
            Optional<WorkerState> returned = selectTarget(
                    assignment, isHolder, worker -> worker.getReplica(shard).hasInputs());
            boolean replacesKnownMember = assignment
                    .findMember(member -> !view.getHealth(member).isAvailable())
                    .isPresent();
            if (returned.isEmpty() && expectsUnknownHolder && !(needsExecutor && replacesKnownMember)) {
                return assignment;
            }
            holder = returned.orElse(substitute);
        }
        return assignment.withRole(holder.name(), ReplicaRole.STORAGE, view);
    }

    private Optional<WorkerState> selectTarget(
            ShardAssignment assignment, Predicate<ShardMember> isCounted, Predicate<WorkerState> isEligible) {
        List<String> machines = listMachines(assignment, isCounted);
        return score.selectWorker(
                view.getWorkers().stream()
                        .filter(isEligible)
                        .filter(worker -> worker.health().isHealthy() && !machines.contains(worker.machine())),
                assignment.shard(),
                ReplicaRole.STORAGE,
                worker -> occupancy.canStoreReplica(worker, assignment.shard()));
    }

    /** Returns the test for the members that need no replacement. */
    private Predicate<ShardMember> createRetentionTest(ShardAssignment assignment) {
        long delayNanos = canCommit(assignment) ? view.getRepairDelayNanos(assignment.shard()) : -1;
        return member -> !view.getHealth(member).isAvoided() && !view.isAbsentFor(member, delayNanos);
    }

    /**
     * Returns whether no holder is available to copy from, or all have just returned and the shard is still being rebuilt. The
     * others are then likely to follow, and copies would delay the replay. See journal/mass-restart.md.
     */
    private boolean awaitsReturningHolders(ShardAssignment assignment) {
        int shard = assignment.shard();
        return view.requirements().suspension() == Lifecycle.Suspension.NONE
                && view.shards().get(shard).committedTick() >= 0
                && !view.blobs().snapshots().containsKey(shard)
                && view.getWorkers().stream()
                        .filter(worker -> view.holdsState(worker, shard))
                        .allMatch(holder -> view.isRebuilding(holder, shard)
                                && view.hasReturnedWithin(holder, view.timing().getMaxDiscoveryNanos()));
    }

    /**
     * Removes the members that failed before they confirmed their membership, so that no commit relies on them. Workers that fail
     * together are detected one by one, and the last ones would otherwise copy every shard after their return.
     */
    private ShardAssignment removeUnconfirmedMembers(ShardAssignment previous) {
        ShardAssignment assignment = previous;
        for (ShardMember member : previous.members()) {
            int confirmedVersion = view.getWorker(member).placementVersion();
            if (!view.getHealth(member).isAvailable()
                    && confirmedVersion > 0
                    && confirmedVersion < member.firstVersion()
                    && !member.workerName().equals(previous.sourceName())) {
                assignment = assignment.withoutMember(member);
            }
        }
        return assignment;
    }

    private boolean isRemovable(ShardAssignment assignment, ShardMember member) {
        WorkerState worker = view.getWorker(member);
        if (member.workerName().equals(assignment.sourceName())) {
            return false;
        }
        if (!worker.health().isAvailable()) {
            return view.isAbsentFor(member, view.timing().expiryNanos()) || member.role() == ReplicaRole.SUBSTITUTE;
        }
        // A returned member gets the time to catch up, after which the less suitable one is removed.
        boolean isCatchingUp = worker.getReplica(assignment.shard()).hasInputs()
                && !view.isInSync(worker, assignment.shard())
                && !member.equals(assignment.members().getLast());
        return worker.health().isAvoided() || (!member.role().hasExecutor() && !isCatchingUp);
    }

    private boolean lacksRack(ShardAssignment assignment) {
        return targetRackCount > 1
                && !assignment.sourceName().isEmpty()
                && listRacks(assignment, createRetentionTest(assignment)).size() < targetRackCount;
    }

    private boolean canCommit(ShardAssignment assignment) {
        return listMachines(
                                assignment,
                                member -> view.getHealth(member).isAvailable()
                                        && view.getWorker(member).resources().isWritable())
                        .size()
                >= view.requirements().copyCount();
    }

    private boolean hasFullCount(ShardAssignment assignment) {
        return countCompleteMachines(assignment) >= FULL_REPLICA_COUNT;
    }

    private int countCompleteMachines(ShardAssignment assignment) {
        Predicate<ShardMember> isComplete = member -> view.getHealth(member).isHealthy()
                && view.getWorker(member).placementVersion() >= member.firstVersion()
                && view.isInSync(view.getWorker(member), assignment.shard());
        return listMachines(assignment, isComplete).size();
    }

    private List<String> listMachines(ShardAssignment assignment, Predicate<ShardMember> condition) {
        return listLabels(assignment, condition, WorkerState::machine);
    }

    private List<String> listRacks(ShardAssignment assignment, Predicate<ShardMember> condition) {
        return listLabels(assignment, condition, WorkerState::rack);
    }

    /** Returns the distinct labels of the members that satisfy {@code condition}. */
    private List<String> listLabels(
            ShardAssignment assignment, Predicate<ShardMember> condition, Function<WorkerState, String> labelOfWorker) {
        var labels = new ArrayList<String>(assignment.members().size());
        for (ShardMember member : assignment.members()) {
            String label = labelOfWorker.apply(view.getWorker(member));
            if (!labels.contains(label) && condition.test(member)) {
                labels.add(label);
            }
        }
        return labels;
    }
}
