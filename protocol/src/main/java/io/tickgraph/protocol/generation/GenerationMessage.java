package io.tickgraph.protocol.generation;

import io.tickgraph.graph.ShardStatistics;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.NodeIdentity;
import java.util.List;
import java.util.Optional;

/** The messages of graph generation. Each carries its sender's whole state, so any may be lost or repeated. */
public sealed interface GenerationMessage extends Message {
    /** Asks a worker to generate {@code shards}, which may be empty, and to answer with a {@link Status}. */
    record Request(GeneratorSpec spec, List<Integer> shards) implements GenerationMessage {}

    /**
     * A worker's progress.
     *
     * @param concurrency how many shards it can generate at once; 0 until it knows, and after a failure
     * @param storedShards the shards that it has generated and still holds
     */
    record Status(
            GeneratorSpec spec,
            NodeIdentity worker,
            int concurrency,
            List<Integer> runningShards,
            List<ShardStatistics> storedShards,
            Optional<String> failure)
            implements GenerationMessage {}
}
