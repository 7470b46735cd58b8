package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import org.jspecify.annotations.Nullable;

/** Finds the replicas for which a drain must wait. */
public final class NeededReplicas {
    private NeededReplicas() {}

    /**
     * A layout omits the replicas of workers that the run's coordinator does not reach, so this also counts the shards with
     * too few replicas elsewhere.
     *
     * @param worker null if it is unreachable
     */
    public static int countReplicas(ClusterState state, String name, @Nullable WorkerView worker) {
        int replicaCount = 0;
        for (RunRecord run : state.getLiveRuns()) {
            boolean mayHoldState = run.getCommittedTick() >= 0
                    && run.lifecycle().suspension() != Lifecycle.Suspension.REPLICAS
                    && (worker == null
                            || worker.capacity().runs().stream().anyMatch(usage -> usage.runId() == run.id()));
            // A pre-empted run gives a shard without replicas none until it resumes.
            boolean mayHoldMissingShard = !run.activity().examinedWorkerNames().contains(name)
                    && !(run.lifecycle().isSuspended()
                            && run.artifacts()
                                    .findSnapshot(run.getCommittedTick())
                                    .isPresent());
            for (Activity.ShardLayout shard : run.activity().shards()) {
                long undrainedCount = shard.replicas().stream()
                        .filter(holder -> !state.drainedWorkerNames().contains(holder))
                        .count();
                boolean lacksCopies = shard.replicas().isEmpty()
                        ? mayHoldMissingShard
                        : undrainedCount < run.submission().getRequiredCopyCount();
                if (shard.replicas().contains(name) || (mayHoldState && lacksCopies)) {
                    replicaCount++;
                }
            }
        }
        return replicaCount;
    }
}
