package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.List;

/** The blobs that a run refers to. Model jars and histories cannot be recomputed. */
public record RunBlobs(
        long runId,
        List<BlobRef> modelJars,
        List<BlobRef> histories,
        List<List<BlobRef>> snapshots,
        List<BlobRef> outputParts,
        boolean recomputesOutputs,
        boolean isReproducible,
        boolean hasOutputDefect) {}
