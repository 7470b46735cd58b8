package io.tickgraph.protocol.worker.common;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.RunFiles;
import java.util.List;

/**
 * The immutable inputs of one generation of one run.
 *
 * @param runKey identifies the cluster and the run in every file
 */
public record RunDescription(
        PeerMessage.RunGeneration generation,
        RunSpec spec,
        GraphRecord graph,
        List<Progress.Discard> discards,
        long runKey) {
    public static RunDescription create(Order.Descriptor descriptor, long clusterId) {
        long runId = descriptor.run().runId();
        return new RunDescription(
                new PeerMessage.RunGeneration(runId, descriptor.discards().size()),
                descriptor.spec(),
                descriptor.graph(),
                descriptor.discards(),
                RunFiles.computeRunKey(clusterId, runId));
    }

    public long getId() {
        return generation.runId();
    }

    public BlobRef getTopology(int shard) {
        return graph.shards().get(shard);
    }
}
