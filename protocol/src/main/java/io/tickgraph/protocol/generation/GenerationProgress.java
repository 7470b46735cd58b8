package io.tickgraph.protocol.generation;

import io.tickgraph.graph.ShardStatistics;
import java.util.List;

/**
 * The state of a graph's generation.
 *
 * @param workerCount the workers that answer and have not failed
 * @param shards empty until every shard is replicated; then all of them in order
 * @param failures empty unless generation cannot finish
 */
public record GenerationProgress(
        int workerCount,
        int generatedShardCount,
        int replicatedShardCount,
        List<ShardStatistics> shards,
        List<String> failures) {}
