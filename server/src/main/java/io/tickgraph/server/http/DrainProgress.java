package io.tickgraph.server.http;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.WorkerRecord;
import io.tickgraph.protocol.state.WorkerRegistry;
import io.tickgraph.server.api.DrainStatus;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what the cluster still needs of a worker. An unreachable worker may hold whatever the others lack. */
final class DrainProgress {
    private DrainProgress() {}

    /** Called on the event loop. */
    static DrainStatus describeDrain(ClusterService service, ClusterState state, String name) {
        Map<String, WorkerView> liveWorkers = service.getWorkers().stream()
                .filter(WorkerView::isLive)
                .collect(Collectors.toMap(worker -> worker.identity().name(), worker -> worker));
        return new DrainStatus(
                state.drainedWorkerNames().contains(name),
                new WorkerLoads(state).getShardCount(name),
                countNeededReplicas(state, name, liveWorkers.get(name)),
                service.areBlobsReplicated(state, name),
                Stream.concat(
                                Stream.of(name),
                                WorkerRegistry.listUndrainedWorkers(state).stream()
                                        .map(WorkerRecord::name))
                        .distinct()
                        .filter(other -> !liveWorkers.containsKey(other))
                        .toList(),
                service.getBlobCatalog().findUnreadableBlobs(name).size());
    }

    /**
     * A layout omits the replicas of workers that the run's coordinator does not reach, so this also counts the shards with
     * too few replicas elsewhere.
     *
     * @param worker null if it is unreachable
     */
    static int countNeededReplicas(ClusterState state, String name, @Nullable WorkerView worker) {
        int replicaCount = 0;
        for (RunRecord run : state.getLiveRuns()) {
            boolean mayHoldState = run.getCommittedTick() >= 0
                    && run.lifecycle().suspension() != Lifecycle.Suspension.REPLICAS
                    && (worker == null
                            || worker.capacity().runs().stream().anyMatch(usage -> usage.runId() == run.id()));
            for (Activity.ShardLayout shard : run.activity().shards()) {
                long undrainedCount = shard.replicas().stream()
                        .filter(holder -> !state.drainedWorkerNames().contains(holder))
                        .count();
                if (shard.replicas().contains(name)
                        || (mayHoldState && undrainedCount < run.submission().getRequiredCopyCount())) {
                    replicaCount++;
                }
            }
        }
        return replicaCount;
    }
}
