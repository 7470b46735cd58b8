package io.tickgraph.server.http;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.coordinator.NeededReplicas;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.WorkerRecord;
import io.tickgraph.protocol.state.WorkerRegistry;
import io.tickgraph.server.api.DrainStatus;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
                NeededReplicas.countReplicas(state, name, liveWorkers.get(name)),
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
}
