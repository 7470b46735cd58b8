package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The blobs that a run refers to. Model jars and scenario files cannot be recomputed.
 *
 * @param trustedOutputParts the {@code outputParts} that start before the first suspect tick, which are repaired
 * @param requestedSnapshots for each of {@link RunRecord#listRestorableSnapshotTicks}, its snapshot if one is registered
 */
public record RunBlobs(
        long runId,
        List<BlobRef> modelJars,
        List<BlobRef> scenarioFiles,
        List<BlobRef> histories,
        List<SnapshotFiles> snapshots,
        List<BlobRef> outputParts,
        List<BlobRef> trustedOutputParts,
        boolean isReproducible,
        boolean hasOutputDefect,
        List<Optional<SnapshotFiles>> requestedSnapshots) {

    public Stream<BlobRef> streamManifests() {
        return snapshots.stream().flatMap(snapshot -> snapshot.manifest().stream());
    }

    /** Returns the blobs that replace parts of the run's record, which every coordinator keeps. */
    public Stream<BlobRef> streamLogBlobs() {
        return Stream.concat(Stream.concat(histories.stream(), scenarioFiles.stream()), streamManifests());
    }
}
