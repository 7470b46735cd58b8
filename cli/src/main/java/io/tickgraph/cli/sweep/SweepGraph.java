package io.tickgraph.cli.sweep;

import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.ShardMerger;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/** The graph that a sweep's runs use: the user's or, if its shards are small, a temporary copy with one shard. */
record SweepGraph(Path directory, boolean isMerged) implements AutoCloseable {
    /** Below this, a shard's fixed cost per tick is significant. See journal/sweep.md. */
    private static final long MIN_VERTICES_PER_SHARD = 20_000;

    private static final long MAX_MERGE_HEAP_BYTES = 1L << 30;

    /** Verifies the shard files and the vertex ids of {@code models}. A copy is written to {@code scratchDirectory}. */
    static SweepGraph openGraph(Path directory, Path scratchDirectory, SweepModels models, boolean mayMerge)
            throws IOException {
        boolean merges = mayMerge && hasMergeableShards(models.getGraph());
        try (Graph input = merges ? Graph.load(directory) : Graph.open(directory)) {
            models.checkSameGraph(directory, input.getManifest());
            models.getModels().forEach(model -> model.checkVertexIds(input::containsVertex));
            if (merges) {
                ShardMerger.writeMergedGraph(input, scratchDirectory);
            }
            return new SweepGraph(merges ? scratchDirectory : directory, merges);
        }
    }

    static boolean hasMergeableShards(GraphManifest graph) {
        return graph.shardCount() > 1
                && graph.vertexCount() < MIN_VERTICES_PER_SHARD * graph.shardCount()
                && ShardMerger.estimateHeapBytes(graph)
                        <= Math.min(MAX_MERGE_HEAP_BYTES, Runtime.getRuntime().maxMemory() / 2);
    }

    @Override
    public void close() {
        if (isMerged) {
            FileUtils.deleteQuietly(directory.toFile());
        }
    }
}
