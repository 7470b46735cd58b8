package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.state.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Moves the replicas of a concentrated run to the {@linkplain PrimaryGroups#getFollowers followers of their groups}. It adds the
 * new member, and {@link ReplicaRule} removes the misplaced one once three others are in sync.
 */
record RegroupingRule(ClusterView view, Occupancy occupancy) {
    /** The primary sends the state, which takes CPU time from its ticks. */
    private static final int MAX_COPIES_PER_PRIMARY = 2;

    void regroupFollowers() {
        if (!occupancy.getGroups().isConcentrated()) {
            return;
        }
        var copyCounts = new HashMap<String, Integer>();
        List<ShardAssignment> shards = occupancy.toPlacement().shards();
        shards.stream()
                .filter(this::isBeingCopied)
                .forEach(assignment -> copyCounts.merge(assignment.sourceName(), 1, Integer::sum));
        for (ShardAssignment assignment : shards) {
            if (copyCounts.getOrDefault(assignment.sourceName(), 0) < MAX_COPIES_PER_PRIMARY) {
                findMissingFollower(assignment).ifPresent(follower -> {
                    occupancy.setAssignment(assignment.withRole(follower.name(), ReplicaRole.STORAGE, view));
                    copyCounts.merge(assignment.sourceName(), 1, Integer::sum);
                });
            }
        }
    }

    private boolean isBeingCopied(ShardAssignment assignment) {
        return assignment
                .findMember(member -> view.getHealth(member).isHealthy()
                        && !view.holdsState(view.getWorker(member), assignment.shard()))
                .isPresent();
    }

    private Optional<WorkerState> findMissingFollower(ShardAssignment assignment) {
        List<WorkerState> members =
                assignment.members().stream().map(view::getWorker).toList();
        if (members.size() != Submission.FULL_REPLICA_COUNT
                || !members.stream().allMatch(member -> member.health().isHealthy())
                || SuccessionRule.findSuccessor(view, assignment).isPresent()) {
            return Optional.empty();
        }
        return occupancy.getGroups().getFollowers(assignment.sourceName()).stream()
                .filter(follower -> assignment.findMemberOn(follower.name()).isEmpty()
                        && occupancy.canStoreReplica(follower, assignment.shard()))
                .filter(follower -> members.stream()
                        .anyMatch(member -> occupancy.getGroups().isMisplaced(assignment, member)
                                && keepsLabels(members, member, follower, WorkerState::machine)
                                && keepsLabels(members, member, follower, WorkerState::rack)))
                .findFirst();
    }

    /** Returns whether {@code members} have as many distinct labels with {@code added} instead of {@code removed}. */
    private static boolean keepsLabels(
            List<WorkerState> members, WorkerState removed, WorkerState added, Function<WorkerState, String> getLabel) {
        Stream<WorkerState> changed =
                members.stream().map(member -> member.name().equals(removed.name()) ? added : member);
        return changed.map(getLabel).distinct().count()
                >= members.stream().map(getLabel).distinct().count();
    }
}
