package io.tickgraph.server.http;

import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the vertex ids of a scenario that its graph lacks. The search fetches one shard after another until it has
 * found every id, so found ids are cached for later forks and replicates. Thread-safe.
 */
final class VertexIdChecker {
    private static final int MAX_CACHED_ID_COUNT = 100_000;

    private record GraphVertex(String graphId, long vertexId) {}

    private final ClusterBlobs blobs;
    private final Set<GraphVertex> foundVertices = ConcurrentHashMap.newKeySet();

    VertexIdChecker(ClusterBlobs blobs) {
        this.blobs = blobs;
    }

    Set<Long> findAbsentIds(Set<Long> requiredIds, GraphRecord graph) {
        GraphManifest manifest = GraphManifest.parseJson(graph.manifestJson());
        Set<Long> missingIds = new HashSet<>(requiredIds);
        missingIds.removeIf(id -> foundVertices.contains(new GraphVertex(graph.id(), id)));
        for (int shard = 0; shard < manifest.shardCount() && !missingIds.isEmpty(); shard++) {
            try (MappedFile file = blobs.openBlob(graph.shards().get(shard))) {
                GraphShard content = GraphShard.open(manifest, shard, file.getSegment());
                missingIds.removeIf(id -> content.findVertex(id) >= 0);
            } catch (IOException exception) {
                throw new ServiceUnavailableResponse(String.valueOf(exception.getMessage()));
            }
        }

        if (foundVertices.size() > MAX_CACHED_ID_COUNT) {
            foundVertices.clear();
        }
        requiredIds.stream()
                .filter(id -> !missingIds.contains(id))
                .forEach(id -> foundVertices.add(new GraphVertex(graph.id(), id)));
        return missingIds;
    }
}
