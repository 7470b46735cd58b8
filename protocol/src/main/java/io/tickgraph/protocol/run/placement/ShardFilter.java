package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.run.health.WorkerHealth;
import java.util.BitSet;

/**
 * Selects the shards that a plan examines, since the event loop cannot afford all of them several times a second. The
 * others have a working primary and only members whose health is steady, so they can wait for an exhaustive plan.
 */
final class ShardFilter {
    private ShardFilter() {}

    static int[] selectShards(ClusterView view, Occupancy occupancy, Planner.Options options) {
        var selected = new BitSet();
        options.audit().ifPresent(audit -> selected.set(audit.shard()));
        for (WorkerState worker : view.getWorkers()) {
            WorkerHealth health = worker.health();
            if (health.isSuspect()
                    || !health.impairments().isEmpty()
                    || view.nowNanos() - health.availabilityChangeNanos()
                            < view.timing().exhaustiveIntervalNanos()
                    || occupancy.exceedsHeap(worker)) {
                occupancy.getMemberShards(worker).forEach(selected::set);
            }
        }
        for (int shard = 0; shard < view.shards().size(); shard++) {
            if (options.isExhaustive()
                    || view.requirements().policy().verifiesEveryTick()
                    || !isSteady(view, occupancy.getAssignment(shard))) {
                selected.set(shard);
            }
        }
        return selected.stream().toArray();
    }

    private static boolean isSteady(ClusterView view, ShardAssignment assignment) {
        int shard = assignment.shard();
        WorkerState primary = null;
        for (ShardMember member : assignment.members()) {
            if (member.role() == ReplicaRole.PRIMARY) {
                primary = view.getWorker(member);
            } else if (member.role().hasExecutor()) {
                return false;
            }
        }
        return primary != null
                && !view.getSize(shard).isHeavy()
                && assignment.snapshot().isEmpty()
                && view.holdsState(primary, shard)
                && primary.getReplica(shard).hasInputs();
    }
}
