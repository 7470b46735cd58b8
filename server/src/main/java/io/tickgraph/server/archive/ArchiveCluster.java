package io.tickgraph.server.archive;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.function.Function;

/** Blocking access to a coordinator. A method throws a runtime exception if the cluster cannot serve it now. Thread-safe. */
public interface ArchiveCluster {
    /** Returns a state that includes every command committed before this call. */
    ClusterState readState();

    ClusterState proposeCommand(Command command);

    /** Evaluates {@code getter} on the event loop. */
    <T> T queryService(Function<ClusterService, T> getter);

    /** Returns {@code run} with all of its scenarios resident. */
    RunRecord loadLineage(RunRecord run);

    byte[] readBlob(BlobRef blob);

    /** Returns once each of {@code blobs} is durable on three machines, or on all if there are fewer. */
    void replicateBlobs(List<BlobRef> blobs);
}
