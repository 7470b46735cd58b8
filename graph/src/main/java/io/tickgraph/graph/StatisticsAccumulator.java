package io.tickgraph.graph;

import io.tickgraph.api.Hashing;
import java.util.Arrays;
import java.util.HexFormat;

/** Computes the {@link ShardStatistics} of a shard that is being written. */
final class StatisticsAccumulator {
    private final int shard;
    private final boolean directed;
    private final long[] vertexIds;
    private final int[] degrees;
    private long localEdgeCount;
    private long cutEdgeCount;
    private long contentSum;
    private long cutBalance;

    StatisticsAccumulator(int shard, boolean directed, long[] vertexIds, long[][] vertexValues) {
        this.shard = shard;
        this.directed = directed;
        this.vertexIds = vertexIds;
        degrees = new int[vertexIds.length];
        for (int vertex = 0; vertex < vertexIds.length; vertex++) {
            long hash = Hashing.mix64(vertexIds[vertex] - Hashing.GAMMA);
            for (long[] column : vertexValues) {
                hash = Hashing.mix64(hash + column[vertex]);
            }
            contentSum += hash;
        }
    }

    void addLocalEdges(LocalEdges edges) {
        localEdgeCount += edges.sources().size();
        for (int row = 0; row < edges.sources().size(); row++) {
            int source = edges.sources().getInt(row);
            int target = edges.targets().getInt(row);
            degrees[source]++;
            contentSum += edges.values().hashEdge(vertexIds[source], vertexIds[target], row);
            if (source != target) {
                degrees[target]++;
                contentSum += directed ? 0 : edges.values().hashEdge(vertexIds[target], vertexIds[source], row);
            }
        }
    }

    void addOutgoingEdges(CutEdges edges) {
        for (int row = 0; row < edges.getRowCount(); row++) {
            int source = edges.vertices().getInt(row);
            long targetId = edges.remoteIds().getLong(row);
            long hash = edges.values().hashEdge(vertexIds[source], targetId, row);
            degrees[source]++;
            cutEdgeCount += directed || vertexIds[source] < targetId ? 1 : 0;
            contentSum += hash;
            cutBalance += hashCutEdge(hash, shard, edges.remoteShards().getInt(row));
        }
    }

    void addIncomingEdges(CutEdges edges) {
        for (int row = 0; row < edges.getRowCount(); row++) {
            int target = edges.vertices().getInt(row);
            long hash = edges.values().hashEdge(edges.remoteIds().getLong(row), vertexIds[target], row);
            degrees[target] += directed ? 1 : 0;
            cutBalance -= hashCutEdge(hash, edges.remoteShards().getInt(row), shard);
        }
    }

    ShardStatistics buildStatistics(String sha256, long sizeBytes) {
        return new ShardStatistics(
                shard,
                vertexIds.length,
                localEdgeCount + cutEdgeCount,
                cutEdgeCount,
                Arrays.stream(degrees).max().orElse(0),
                HexFormat.of().toHexDigits(contentSum),
                HexFormat.of().toHexDigits(cutBalance),
                sha256,
                sizeBytes);
    }

    private static long hashCutEdge(long edgeHash, int sourceShard, int targetShard) {
        return Hashing.mix64(edgeHash + ((long) sourceShard << Integer.SIZE) + targetShard);
    }
}
