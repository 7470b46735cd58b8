package io.tickgraph.protocol.worker.common;

import io.tickgraph.engine.scenario.StoredVersion;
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
     * Format versions up to 3 did not include the inputs.
     */
    public static long computeRunKey(long clusterId, long runId, String graphId, String scenarioJson) {
        long inputHash = StoredVersion.isAfterThirdVersion(scenarioJson)
                ? ((long) graphId.hashCode() << Integer.SIZE) + scenarioJson.hashCode()
                : 0;
        return RunFiles.computeRunKey(clusterId + inputHash, runId);
    }

    public long getId() {
        return generation.runId();
    }

    public BlobRef getTopology(int shard) {
        return graph.shards().get(shard);
    }
}
