package io.tickgraph.engine.shard;

import io.tickgraph.engine.signal.ShardTopology;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphShard;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Validates each mapped shard file once, however many executors use it. Thread-safe. */
final class TopologyCache {
    /** The scope distinguishes a mapping from a later one at the same address. */
    private record Mapping(String graphId, int shard, MemorySegment.Scope scope, long address) {}

    private final Map<Mapping, ShardTopology> topologies = new ConcurrentHashMap<>();

    ShardTopology openTopology(GraphManifest manifest, int shard, MemorySegment file) {
        topologies.keySet().removeIf(mapping -> !mapping.scope().isAlive());
        var mapping = new Mapping(manifest.graphId(), shard, file.scope(), file.address());
        ShardTopology topology = topologies.get(mapping);
        if (topology == null) {
            topology = new ShardTopology(GraphShard.open(manifest, shard, file), manifest.maxDegree());
            if (file.isMapped()) {
                topologies.put(mapping, topology);
            }
        }
        return topology;
    }
}
