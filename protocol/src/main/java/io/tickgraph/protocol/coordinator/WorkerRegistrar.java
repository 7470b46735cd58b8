package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.WorkerRecord;
import io.tickgraph.protocol.state.WorkerRegistry;
import java.util.List;
import java.util.Set;

/** On the leader, adds the live workers to the {@link WorkerRegistry}. */
final class WorkerRegistrar {
    private final RunServices services;
    private List<NodeIdentity> checkedWorkers = List.of();
    private List<WorkerRecord> checkedRecords = List.of();
    private boolean isProposing;

    WorkerRegistrar(RunServices services) {
        this.services = services;
    }

    /** Called periodically. Takes constant time while neither the workers nor the registry change. */
    void registerWorkers(ClusterState state) {
        List<NodeIdentity> workers = services.directory().getWorkers();
        if (isProposing || (workers.equals(checkedWorkers) && state.workers().equals(checkedRecords))) {
            return;
        }
        Set<WorkerRecord> registered = Set.copyOf(state.workers());
        List<WorkerRecord> added = workers.stream()
                .map(worker -> new WorkerRecord(worker.name(), worker.machine()))
                .filter(worker -> !registered.contains(worker))
                .toList();
        if (added.isEmpty()) {
            checkedWorkers = workers;
            checkedRecords = state.workers();
        } else {
            isProposing = true;
            services.commitLog().propose(new Command.RegisterWorkers(added), _ -> isProposing = false);
        }
    }
}
