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
 * @param runKey identifies the cluster, the run and its inputs in every file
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
                computeRunKey(
                        clusterId,
                        runId,
                        descriptor.spec().graphId(),
                        descriptor.spec().scenarioJson()));
    }

    /**
     * A commit log that replaces a lost one reuses run ids, so the files of the earlier runs must not pass for those of its own.
     */
    public static long computeRunKey(long clusterId, long runId, String graphId, String scenarioJson) {
        long inputHash = ((long) graphId.hashCode() << Integer.SIZE) + scenarioJson.hashCode();
        return RunFiles.computeRunKey(clusterId + inputHash, runId);
    }

    /** Returns the earliest generation whose logs and checkpoints are valid. */
    public int getFirstValidGeneration() {
        return Progress.Discard.findFirstValidGeneration(discards);
    }

    public long getId() {
        return generation.runId();
    }

    public BlobRef getTopology(int shard) {
        return graph.shards().get(shard);
    }
}
