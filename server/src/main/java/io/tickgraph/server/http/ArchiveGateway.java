package io.tickgraph.server.http;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.server.archive.ArchiveCluster;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.function.Function;

/** Gives the archive subsystem the access to the cluster that request threads have. */
record ArchiveGateway(ClusterGateway cluster, ClusterBlobs blobs, ScenarioLoader scenarios) implements ArchiveCluster {
    @Override
    public ClusterState readState() {
        return cluster.readState();
    }

    @Override
    public ClusterState proposeCommand(Command command) {
        return cluster.proposeInParts(command);
    }

    @Override
    public <T> T queryService(Function<ClusterService, T> getter) {
        return cluster.queryService(getter);
    }

    @Override
    public RunRecord loadLineage(RunRecord run) {
        ScenarioLoader.checkLineageBytes(
                run.getSpec()
                        .origin()
                        .map(RunSpec.Origin::spec)
                        .map(ScenarioLoader::sumLineageBytes)
                        .orElse(0L),
                "Download its results instead of archiving it");
        return run.withSpec(scenarios.loadSince(run.getSpec(), 0));
    }

    @Override
    public byte[] readBlob(BlobRef blob) {
        return blobs.readBlob(blob);
    }

    @Override
    public void replicateBlobs(List<BlobRef> blobs) {
        this.blobs.replicateBlobs(blobs);
    }
}
