package io.tickgraph.cli.client;

import io.tickgraph.graph.GraphManifest;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SnapshotStatus;
import io.tickgraph.server.api.VerificationStatus;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What {@link RunResults} reads: a cluster or an archive. Methods block and are thread-safe. */
public interface RunSource {
    RunStatus getRun(long runId) throws IOException;

    RunInputs getInputs(long runId) throws IOException;

    /** Returns the manifest of a graph that is known to exist. */
    GraphManifest getCachedManifest(String graphId) throws IOException;

    /** Returns the encoded schema of {@code tick}, for a run whose inputs have none. */
    byte[] getResultSchema(long runId, int tick) throws IOException;

    /** Returns the committed ticks in {@code fromTick..toTick} inclusive. */
    List<CommittedTick> getTicks(long runId, int fromTick, int toTick) throws IOException;

    /** Starts the second execution of the ticks up to {@code tick} if necessary. The caller repeats the call until it has no reason. */
    VerificationStatus requestVerification(long runId, int tick) throws IOException;

    /** Starts the recomputation of a snapshot if necessary. The caller repeats the call until the result is ready. */
    SnapshotStatus requestSnapshot(long runId, int tick) throws IOException;

    OutputStatus getOutputs(long runId) throws IOException;

    /** Stores each of {@code blobRefs} in {@code directory}, in a file named by its SHA-256. */
    void downloadBlobs(List<BlobRef> blobRefs, Path directory, TransferListener listener) throws IOException;

    /** Returns the model jar of {@code segment}; empty for a built-in model. */
    byte[] downloadModelJar(RunInputs.Segment segment) throws IOException;
}
