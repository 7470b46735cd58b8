package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;

/**
 * The blobs that a run refers to. Model jars and histories cannot be recomputed.
 *
 * @param trustedOutputParts the {@code outputParts} that start before the first suspect tick, which are repaired
 * @param requestedSnapshots for each of {@link RunRecord#listRestorableSnapshotTicks}, its snapshot if one is registered
 */
public record RunBlobs(
        long runId,
        List<BlobRef> modelJars,
        List<BlobRef> histories,
        List<List<BlobRef>> snapshots,
        List<BlobRef> outputParts,
        List<BlobRef> trustedOutputParts,
        boolean isReproducible,
        boolean hasOutputDefect,
        List<Optional<List<BlobRef>>> requestedSnapshots) {}
