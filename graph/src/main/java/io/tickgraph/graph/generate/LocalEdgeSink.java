package io.tickgraph.graph.generate;

import io.tickgraph.graph.ShardWriter;
import io.tickgraph.graph.generate.RandomStream.Purpose;

/** Passes a fixed number of local edges to a shard's writer and discards any further ones. */
final class LocalEdgeSink {
    private final ShardWriter writer;
    private final EdgeAttributeSampler attributes;
    private final RandomStream weightRandom;
    private int remainingEdgeCount;

    LocalEdgeSink(GeneratorSpec spec, int shard, ShardWriter writer, int edgeCount) {
        this.writer = writer;
        attributes = new EdgeAttributeSampler(spec);
        weightRandom = new RandomStream(spec.seed(), Purpose.WEIGHTS, shard, shard);
        remainingEdgeCount = edgeCount;
        writer.reserveLocalEdges(edgeCount);
    }

    int getRemainingEdgeCount() {
        return remainingEdgeCount;
    }

    void addEdge(int source, int target, Layer layer) {
        if (remainingEdgeCount > 0) {
            remainingEdgeCount--;
            writer.addLocalEdge(source, target, attributes.drawValues(layer, weightRandom));
        }
    }
}
