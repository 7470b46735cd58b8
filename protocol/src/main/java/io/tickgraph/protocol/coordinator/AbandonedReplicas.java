package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Has workers drop the replicas that remain from commits which an operator has given up. A checkpoint is installed only at a
 * committed tick, so a later one belongs to such a history, and its replica cannot execute the ticks before it again.
 */
final class AbandonedReplicas {
    private final RunServices services;
    private final Set<Report.Sender> pendingSenders = new HashSet<>();

    AbandonedReplicas(RunServices services) {
        this.services = services;
    }

    /** The local state may lack commits, so only a read that follows {@code status} decides. */
    void checkStatus(String workerAddress, Report.Status status) {
        if (!listOrders(services.commitLog().getLocalState(), status).isEmpty()
                && pendingSenders.add(status.sender())) {
            services.commitLog().readLinearizable(result -> {
                pendingSenders.remove(status.sender());
                result.ifPresent(state -> listOrders(state, status)
                        .forEach(order -> services.environment().send(workerAddress, order)));
            });
        }
    }

    private static List<Order.DropReplica> listOrders(ClusterState state, Report.Status status) {
        int committedTick = state.findRun(status.sender().run().runId())
                .map(RunRecord::getCommittedTick)
                .orElse(Integer.MAX_VALUE);
        return status.replicas().stream()
                .filter(replica -> replica.checkpointTick() > committedTick)
                .map(replica -> new Order.DropReplica(status.sender().run(), replica.shard(), replica.checkpointTick()))
                .toList();
    }
}
