package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.run.health.WorkerHealth;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The current executors of heavy shards on drained workers. Their replacements take minutes, so until then they remain standbys, and
 * a takeover prefers them to a replay.
 */
record DrainedExecutors(ClusterView view, Occupancy occupancy) {
    /** Returns whether {@code worker} is drained but otherwise healthy, and has a current executor of the heavy {@code shard}. */
    boolean isCurrent(WorkerState worker, int shard) {
        return view.getSize(shard).isHeavy()
                && worker.health().isAvailable()
                && worker.health().impairments().equals(Set.of(WorkerHealth.Impairment.DRAINED))
                && view.holdsState(worker, shard)
                && !view.isRebuilding(worker, shard);
    }

    /** Returns the followers with such an executor, unless a healthy follower is current too. */
    Stream<WorkerState> streamIrreplaceableFollowers(ShardAssignment assignment) {
        int shard = assignment.shard();
        if (!view.getSize(shard).isHeavy()) {
            return Stream.empty();
        }
        boolean hasReplacement = streamExecutingFollowers(assignment)
                .anyMatch(worker -> worker.health().isHealthy() && !view.isRebuilding(worker, shard));
        return streamExecutingFollowers(assignment).filter(worker -> !hasReplacement && isCurrent(worker, shard));
    }

    /** Returns {@code planned} with those standbys of {@code previous} that have no replacement yet. */
    ShardAssignment retainStandbys(ShardAssignment previous, ShardAssignment planned) {
        ShardAssignment assignment = planned;
        for (WorkerState worker : streamIrreplaceableFollowers(previous).toList()) {
            ShardMember member = previous.findMemberOn(worker.name()).orElseThrow();
            if (member.role() == ReplicaRole.STANDBY
                    && FollowerRule.acceptsOptionalExecutors(worker)
                    && occupancy.hasSpareMemory(worker, previous.shard())) {
                assignment = assignment.withMember(member);
            }
        }
        return assignment;
    }

    private Stream<WorkerState> streamExecutingFollowers(ShardAssignment assignment) {
        return assignment.members().stream()
                .filter(member -> member.role().hasExecutor() && member.role() != ReplicaRole.PRIMARY)
                .map(view::getWorker);
    }
}
