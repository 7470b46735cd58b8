package io.tickgraph.graph.generate;

import io.tickgraph.graph.ShardWriter;
import io.tickgraph.graph.generate.RandomStream.Purpose;

/** The additional edges between vertex id 0 and {@code hubDegree} evenly spaced ids. */
final class HubEdges {
    private final GeneratorSpec spec;
    private final RegionLayout layout;
    private final int hubShard;

    HubEdges(GeneratorSpec spec, RegionLayout layout) {
        this.spec = spec;
        this.layout = layout;
        int shard = 0;
        while (layout.getVertexCount(shard) == 0) {
            shard++;
        }
        hubShard = shard;
    }

    long countIncidentEdges(int shard) {
        return shard == hubShard ? spec.hubDegree() : getFirstEdge(shard + 1) - getFirstEdge(shard);
    }

    void addEdges(int shard, ShardWriter writer) {
        var attributes = new EdgeAttributeSampler(spec);
        int endShard = shard == hubShard ? spec.shardCount() : shard + 1;
        for (int targetShard = shard; targetShard < endShard; targetShard++) {
            long endEdge = getFirstEdge(targetShard + 1);
            for (long edge = getFirstEdge(targetShard); edge < endEdge; edge++) {
                long targetId = 1 + edge * (spec.vertexCount() - 1) / spec.hubDegree();
                var weightRandom = new RandomStream(spec.seed(), Purpose.HUB_WEIGHTS, edge);
                writer.addEdge(
                        0, hubShard, targetId, targetShard, attributes.drawValues(Layer.COMMUNITY, weightRandom));
            }
        }
    }

    /** Returns the first hub edge whose target is in {@code shard} or a later one. */
    private long getFirstEdge(int shard) {
        return Math.ceilDiv(
                Math.max(0, layout.getFirstId(shard) - 1) * spec.hubDegree(), Math.max(1, spec.vertexCount() - 1));
    }
}
