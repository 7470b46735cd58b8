package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;
import static io.tickgraph.graph.InputChecks.checkRange;

import java.util.regex.Pattern;

/**
 * The manifest entry of one shard file.
 *
 * @param edgeCount the edges whose source, or lower id if undirected, is in this shard
 * @param cutEdgeCount how many of those edges end in another shard
 * @param maxDegree the most edges incident to one vertex, in either direction; a self-loop counts once
 * @param contentSum the wrapping sum of the hashes of the vertices and of their outgoing edges, in hexadecimal
 * @param cutBalance the hashes of outgoing cut edges minus those of incoming ones; sums to zero over a graph
 */
public record ShardStatistics(
        int shard,
        int vertexCount,
        long edgeCount,
        long cutEdgeCount,
        long maxDegree,
        String contentSum,
        String cutBalance,
        String sha256,
        long sizeBytes) {
    private static final Pattern HEX_64_BITS = Pattern.compile("[0-9a-f]{16}");
    private static final Pattern HEX_256_BITS = Pattern.compile("[0-9a-f]{64}");

    public ShardStatistics {
        checkRange("vertex_count", vertexCount, 0, GraphShard.MAX_VERTEX_COUNT);
        checkRange("edge_count", edgeCount, 0, GraphShard.MAX_EDGE_COUNT);
        checkRange("cut_edge_count", cutEdgeCount, 0, edgeCount);
        checkRange("max_degree", maxDegree, 0, GraphShard.MAX_EDGE_COUNT);
        checkRange("size_bytes", sizeBytes, 0, Long.MAX_VALUE / GraphManifest.MAX_SHARD_COUNT);
        checkInput(
                HEX_64_BITS.matcher(contentSum).matches()
                        && HEX_64_BITS.matcher(cutBalance).matches(),
                "content_sum and cut_balance of shard %d must have 16 lowercase hexadecimal digits",
                shard);
        checkInput(
                HEX_256_BITS.matcher(sha256).matches(),
                "sha256 of shard %d must have 64 lowercase hexadecimal digits",
                shard);
    }
}
