package io.tickgraph.server.http;

import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Parameter;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Refuses a scenario that names a vertex which its graph lacks. The search fetches one shard after another until it has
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

    static Set<Long> listRequiredIds(ModelDefinition model) {
        return model.requiredVertexIds().stream().map(Parameter::asLong).collect(Collectors.toSet());
    }

    /** Checks the ids that {@code model} requires, except {@code knownIds}. */
    void checkVertexIds(ModelDefinition model, Set<Long> knownIds, GraphRecord graph, GraphManifest manifest) {
        Set<Long> requiredIds = listRequiredIds(model);
        Set<Long> missingIds = new HashSet<>(requiredIds);
        missingIds.removeIf(id -> knownIds.contains(id) || foundVertices.contains(new GraphVertex(graph.id(), id)));
        for (int shard = 0; shard < manifest.shardCount() && !missingIds.isEmpty(); shard++) {
            try (MappedFile file = blobs.openBlob(graph.shards().get(shard))) {
                GraphShard content = GraphShard.open(manifest, shard, file.getSegment());
                missingIds.removeIf(id -> content.findVertex(id) >= 0);
            } catch (IOException exception) {
                throw new ServiceUnavailableResponse(String.valueOf(exception.getMessage()));
            }
        }
        model.checkVertexIds(id -> !missingIds.contains(id));
        if (foundVertices.size() > MAX_CACHED_ID_COUNT) {
            foundVertices.clear();
        }
        requiredIds.forEach(id -> foundVertices.add(new GraphVertex(graph.id(), id)));
    }
}
