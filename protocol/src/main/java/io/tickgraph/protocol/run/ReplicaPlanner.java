package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.Submission;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps three replicas of each shard on distinct machines. An absent member stays listed beside its replacement, so that
 * it resumes its work when it returns; the replacement is removed once the original is in sync again.
 */
final class ReplicaPlanner {
    /** A worker that is absent for longer is not expected back. */
    static final long DEPARTURE_NANOS = 60 * SECOND_NANOS;

    private static final long MIN_REPAIR_DELAY_NANOS = 700 * MILLISECOND_NANOS;

    private static final long TOPOLOGY_REPAIR_DELAY_NANOS = 40 * SECOND_NANOS;

    private final Planning planning;
    private final Assignments assignments;

    ReplicaPlanner(Planning planning) {
        this.planning = planning;
        assignments = planning.assignments();
    }

    /** Adds the members that the shard lacks. Returns whether it has its full count. */
    boolean addMissingMembers(Assignments.Shard shard) {
        if (shard.source == null
                && planning.ledger().spec.isHeavy(shard.index)
                && planning.getRequiredTick(shard.index) >= 0) {
            // After a restart of the cluster, the holders return within seconds of each other and need no replacement.
            return true;
        }
        boolean isUrgent = countWritableMachines(shard)
                < planning.ledger().run.submission().getRequiredCopyCount();
        long repairDelayNanos = isUrgent ? -1 : MIN_REPAIR_DELAY_NANOS + planning.getCopyNanos(shard.index);
        Predicate<Member> isCounted = member -> !member.link.isAvoided() && !isAbsentFor(member, repairDelayNanos);
        while (shard.countMachines(isCounted) < Submission.FULL_REPLICA_COUNT) {
            Optional<WorkerLink> target = selectTarget(shard, isCounted);
            if (target.isEmpty()) {
                return false;
            }
            assignments.ensureMember(shard, target.get());
        }
        return true;
    }

    /**
     * Lets a replacement copy only the state while one of three holders of the graph file is absent. That file is
     * immutable, many times larger than light state, and unnecessary if the holder returns.
     */
    void planTopologyRepair(Assignments.Shard shard) {
        Predicate<Member> isHolder = member ->
                member.hasInputs() && !member.link.isAvoided() && !isAbsentFor(member, TOPOLOGY_REPAIR_DELAY_NANOS);
        assignments.setDefersTopology(
                shard,
                shard.members.size() > Submission.FULL_REPLICA_COUNT
                        && shard.countMachines(isHolder) >= Submission.FULL_REPLICA_COUNT
                        && shard.countMachines(isHolder.and(member -> member.link.isAvailable))
                                >= Submission.FULL_REPLICA_COUNT - 1);
    }

    /** Returns the resource for lack of which the shard has too few replicas to commit. */
    Optional<Stall.Resource> findShortage(Assignments.Shard shard) {
        int requiredCount = planning.ledger().run.submission().getRequiredCopyCount();
        if (countWritableMachines(shard) >= requiredCount) {
            return Optional.empty();
        }
        long machineCount = planning.links().getAll().stream()
                .filter(link -> link.isAvailable && !link.isDrained)
                .map(WorkerLink::getMachine)
                .distinct()
                .count();
        return Optional.of(machineCount < requiredCount ? Stall.Resource.MACHINE : Stall.Resource.DISK);
    }

    /** Removes one member that three healthy replicas make unnecessary. */
    void removeSurplusMember(Assignments.Shard shard) {
        if (shard.members.size() <= Submission.FULL_REPLICA_COUNT) {
            return;
        }
        shard.members.stream()
                .filter(member -> !member.equals(shard.source)
                        && (member.link.isAvailable ? !member.isSuccessor : isAbsentFor(member, DEPARTURE_NANOS)))
                // A new standby would otherwise be removed before it is in sync, and added again in the next round.
                .filter(member -> member.role != Role.STANDBY || !member.link.isHealthy())
                // A returned member gets the time to catch up, after which the less suitable one is removed.
                .filter(member -> !member.link.isHealthy()
                        || !member.hasInputs()
                        || member.isInSync(planning.window())
                        || member.equals(shard.members.getLast()))
                .filter(member -> hasFullCount(shard, other -> !other.equals(member)))
                .min(Comparator.<Member, Boolean>comparing(member -> member.link.isHealthy())
                        .thenComparing(member -> member.role.hasExecutor())
                        .thenComparing(member -> member.link.isInPool)
                        .thenComparingInt(member -> -member.link.members.size()))
                .ifPresent(assignments::removeMember);
    }

    /** Lets workers delete the replicas of which they are no longer members, once those are unnecessary. */
    void releaseOrphanedReplicas() {
        var orphanedShards = new BitSet();
        for (WorkerLink link : planning.links().getAll()) {
            if (link.isAvailable && link.getReplicaShards().size() > link.members.size()) {
                var held = new BitSet();
                link.getReplicaShards().forEach(held::set);
                link.members.forEach(member -> held.clear(member.shard));
                orphanedShards.or(held);
            }
        }
        for (Assignments.Shard shard : assignments.shards) {
            assignments.setFullyReplicated(shard, orphanedShards.get(shard.index) && hasFullCount(shard, _ -> true));
        }
    }

    private boolean hasFullCount(Assignments.Shard shard, Predicate<Member> condition) {
        return shard.countMachines(member ->
                        condition.test(member) && member.link.isHealthy() && member.isInSync(planning.window()))
                >= Submission.FULL_REPLICA_COUNT;
    }

    private Optional<WorkerLink> selectTarget(Assignments.Shard shard, Predicate<Member> isCounted) {
        Collection<WorkerLink> links = planning.links().getAll();
        long poolSize = Math.max(
                1,
                links.stream().filter(link -> link.isInPool && link.isHealthy()).count());
        double maxMemberCount = 1 + 1.3 * Submission.FULL_REPLICA_COUNT * assignments.shards.size() / poolSize;
        return links.stream()
                .filter(link -> link.isHealthy()
                        && shard.findMember(member -> isCounted.test(member)
                                        && member.link.getMachine().equals(link.getMachine()))
                                == null)
                .sorted(Comparator.<WorkerLink, Boolean>comparing(link -> !link.isInPool)
                        .thenComparing(link ->
                                link.getLastTick(shard.index) < Math.max(0, planning.getRequiredTick(shard.index)))
                        // One nearly empty worker would otherwise get all repairs, and its budget would serialize them.
                        .thenComparingLong(
                                link -> planning.ledger().spec.isHeavy(shard.index) ? countPendingRepairs(link) : 0)
                        .thenComparing(link -> !planning.capacity().holdsTopology(link, shard.index)
                                || link.members.size() >= maxMemberCount)
                        .thenComparingInt(link -> link.members.size())
                        // Scatters the replicas, so that the shards of one worker fail over to many.
                        .thenComparingLong(link -> Hashing.mix64(((long) link.name.hashCode() << 32) + shard.index)))
                .filter(link -> planning.capacity().hasDiskForReplica(link, shard.index))
                .findFirst();
    }

    private long countPendingRepairs(WorkerLink link) {
        return link.members.stream()
                .filter(member -> Math.max(-1, link.getLastTick(member.shard)) < planning.getRequiredTick(member.shard))
                .count();
    }

    private static int countWritableMachines(Assignments.Shard shard) {
        return shard.countMachines(member ->
                member.link.isAvailable && member.link.getStorageError().isEmpty());
    }

    private boolean isAbsentFor(Member member, long durationNanos) {
        return !member.link.isAvailable
                && planning.ledger().getNanos() - member.link.availabilityChangeNanos > durationNanos;
    }
}
