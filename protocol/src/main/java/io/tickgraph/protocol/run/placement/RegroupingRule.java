package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.state.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves the replicas of a concentrated run to the {@linkplain PrimaryGroups#getFollowers followers of their groups}, and those
 * of another large run off its {@link LateWorkers}. It adds the new member, and {@link ReplicaRule} removes the misplaced one once three others are in sync.
 */
record RegroupingRule(ClusterView view, Occupancy occupancy) {
    /** The primary sends the state, which takes CPU time from its ticks. */
    private static final int MAX_COPIES_PER_PRIMARY = 2;

    /** One shard in this many may be replacing a late member, which copies about as much as a worker's failure does. */
    private static final int SHARDS_PER_REPLACEMENT = 16;

    void regroupFollowers() {
        if (occupancy.getGroups().isConcentrated()) {
            addGroupFollowers();
        } else if (!occupancy.getGroups().getLateWorkers().replacedNames().isEmpty()) {
            replaceLateMembers();
        }
    }

    private void replaceLateMembers() {
        Map<Boolean, List<ShardAssignment>> shardsByIsReplacing = occupancy.toPlacement().shards().stream()
                .filter(assignment -> findLateMember(assignment).isPresent())
                .collect(Collectors.partitioningBy(
                        assignment -> listHealthyMembers(assignment).size() > Submission.FULL_REPLICA_COUNT));
        int remainingCount = view.shards().size() / SHARDS_PER_REPLACEMENT
                - shardsByIsReplacing.getOrDefault(true, List.of()).size();
        for (ShardAssignment assignment : shardsByIsReplacing.getOrDefault(false, List.of())) {
            WorkerState target =
                    remainingCount > 0 ? selectPunctualWorker(assignment).orElse(null) : null;
            if (target != null) {
                occupancy.setAssignment(assignment.withRole(target.name(), ReplicaRole.STORAGE, view));
                remainingCount--;
            }
        }
    }

    private Optional<WorkerState> selectPunctualWorker(ShardAssignment assignment) {
        List<WorkerState> members = listHealthyMembers(assignment);
        WorkerState lateMember = findLateMember(assignment).orElseThrow();
        return new WorkerScore(view, occupancy)
                .selectWorker(
                        view.getWorkers().stream()
                                .filter(worker -> worker.isInPool()
                                        && worker.health().isHealthy()
                                        && !occupancy
                                                .getGroups()
                                                .getLateWorkers()
                                                .isAvoided(worker)
                                        && assignment
                                                .findMemberOn(worker.name())
                                                .isEmpty()),
                        assignment.shard(),
                        ReplicaRole.STORAGE,
                        worker -> canReplace(assignment, members, lateMember, worker));
    }

    private Optional<WorkerState> findLateMember(ShardAssignment assignment) {
        return listHealthyMembers(assignment).stream()
                .filter(member -> occupancy.getGroups().isMisplaced(assignment, member))
                .findFirst();
    }

    private List<WorkerState> listHealthyMembers(ShardAssignment assignment) {
        return assignment.members().stream()
                .map(view::getWorker)
                .filter(worker -> worker.health().isHealthy())
                .toList();
    }

    private void addGroupFollowers() {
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
                .filter(follower -> assignment.findMemberOn(follower.name()).isEmpty())
                .filter(follower -> members.stream()
                        .anyMatch(member -> occupancy.getGroups().isMisplaced(assignment, member)
                                && canReplace(assignment, members, member, follower)))
                .findFirst();
    }

    private boolean canReplace(
            ShardAssignment assignment, List<WorkerState> members, WorkerState removed, WorkerState added) {
        return keepsLabels(members, removed, added, WorkerState::machine)
                && keepsLabels(members, removed, added, WorkerState::rack)
                && occupancy.canStoreReplica(added, assignment.shard());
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
