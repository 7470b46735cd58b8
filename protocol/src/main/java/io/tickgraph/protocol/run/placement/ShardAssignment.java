package io.tickgraph.protocol.run.placement;

import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The members of one shard. {@code Order.ShardPlacement} describes the components.
 *
 * @param sourceName empty until a member has been the source
 */
public record ShardAssignment(
        int shard,
        List<ShardMember> members,
        String sourceName,
        Optional<BlobRef> snapshot,
        boolean isFullyReplicated) {
    static ShardAssignment createEmpty(int shard) {
        return new ShardAssignment(shard, List.of(), "", Optional.empty(), false);
    }

    public Optional<ShardMember> findPrimary() {
        return findMember(member -> member.role() == ReplicaRole.PRIMARY);
    }

    public Optional<ShardMember> findMemberOn(String workerName) {
        return findMember(member -> member.workerName().equals(workerName));
    }

    public Optional<ShardMember> findMember(Predicate<ShardMember> condition) {
        for (ShardMember member : members) {
            if (condition.test(member)) {
                return Optional.of(member);
            }
        }
        return Optional.empty();
    }

    /** Adds a member or changes a role. The caller demotes the previous primary first. */
    ShardAssignment withRole(String workerName, ReplicaRole role, ClusterView view) {
        ShardMember previous = findMemberOn(workerName).orElse(null);
        if (previous != null && previous.role() == role) {
            return this;
        }
        if ((previous != null && !previous.role().canBecome(role))
                || (role == ReplicaRole.PRIMARY && findPrimary().isPresent())) {
            throw new IllegalStateException("Cannot give role=" + role + " to " + workerName + " in " + this);
        }
        var changed = new ArrayList<>(members);
        if (previous == null) {
            changed.add(new ShardMember(workerName, role, view.nowNanos(), view.nextVersion()));
        } else {
            changed.set(
                    members.indexOf(previous),
                    new ShardMember(workerName, role, view.nowNanos(), previous.firstVersion()));
        }
        return new ShardAssignment(
                shard,
                List.copyOf(changed),
                role == ReplicaRole.PRIMARY ? workerName : sourceName,
                snapshot,
                isFullyReplicated);
    }

    /** Makes the storage members and reserves that satisfy {@code isReserve} reserves, and the others storage members. */
    ShardAssignment withReserves(Predicate<ShardMember> isReserve) {
        var changed = new ArrayList<>(members);
        changed.replaceAll(member -> member.role() == ReplicaRole.STORAGE || member.role() == ReplicaRole.RESERVE
                ? new ShardMember(
                        member.workerName(),
                        isReserve.test(member) ? ReplicaRole.RESERVE : ReplicaRole.STORAGE,
                        member.roleSinceNanos(),
                        member.firstVersion())
                : member);
        return new ShardAssignment(shard, List.copyOf(changed), sourceName, snapshot, isFullyReplicated);
    }

    /** Replaces the member on the worker of {@code member}. */
    ShardAssignment withMember(ShardMember member) {
        var changed = new ArrayList<>(members);
        changed.replaceAll(other -> other.workerName().equals(member.workerName()) ? member : other);
        return new ShardAssignment(shard, List.copyOf(changed), sourceName, snapshot, isFullyReplicated);
    }

    ShardAssignment withoutMember(ShardMember member) {
        return new ShardAssignment(
                shard,
                members.stream().filter(other -> !other.equals(member)).toList(),
                sourceName,
                snapshot,
                isFullyReplicated);
    }

    /** Makes a worker the source of a shard without a primary, and a member if it is none. */
    ShardAssignment withSource(String workerName, ClusterView view) {
        ShardAssignment joined =
                findMemberOn(workerName).isPresent() ? this : withRole(workerName, ReplicaRole.STORAGE, view);
        return new ShardAssignment(shard, joined.members, workerName, snapshot, isFullyReplicated);
    }

    ShardAssignment withSnapshot(Optional<BlobRef> value) {
        return new ShardAssignment(shard, members, sourceName, value, isFullyReplicated);
    }

    ShardAssignment withFullReplication(boolean value) {
        return new ShardAssignment(shard, members, sourceName, snapshot, value);
    }
}
