package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.storage.BlobRef;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A page of finished runs that no process holds. */
@Timeout(120)
class LostPageTest {
    private static final String RUNS = "/api/v1/runs";

    @TempDir
    private Path directory;

    @Test
    void acceptsSubmissionWithoutAPage() throws Exception {
        try (var api = new ApiFixture(directory, true)) {
            api.waitUntil(
                    "GET", "/api/v1/cluster", cluster -> cluster.path("workers").size() == 1);
            String graphId = registerGraph(api);
            long runId = api.assertStatus(200, "POST", RUNS, createRequest(graphId, "first"))
                    .path("run_id")
                    .asLong();
            api.waitUntil("GET", "/health/ready", _ -> {
                ClusterState state = api.getCommitLog().getLocalState();
                return state.isSettled(state.findRun(runId).orElseThrow());
            });
            var result = new CompletableFuture<Optional<ClusterState>>();
            var lostPage = new BlobRef("0".repeat(64), 1);
            api.getCommitLog()
                    .propose(new Command.StoreRuns(Long.MAX_VALUE, lostPage, Set.of(runId)), result::complete);
            assertTrue(result.join().orElseThrow().catalog().findPage(runId).isPresent());

            api.assertStatus(200, "GET", "/api/v1/graphs/" + graphId);
            api.assertStatus(200, "POST", RUNS, createRequest(graphId, "second"));
            JsonNode error = api.assertStatus(503, "POST", RUNS, createRequest(graphId, "first"));
            assertTrue(error.toString().contains("delete its runs: [" + runId + "]"), error::toString);

            String metrics =
                    api.sendRequest("GET", "/metrics", BodyPublishers.noBody()).body();
            assertTrue(metrics.contains("tickgraph_quorum 1.0") && metrics.contains("tickgraph_workers 1.0"), metrics);
            assertFalse(metrics.contains("tickgraph_runs{"), metrics);

            api.assertStatus(204, "DELETE", RUNS + "/" + runId);
            assertEquals(1, api.assertStatus(200, "GET", RUNS).size());
        }
    }

    private static Map<String, String> createRequest(String graphId, String requestId) {
        return Map.of(
                "graph_id",
                graphId,
                "request_id",
                requestId,
                "scenario_toml",
                "ticks = 1\n[model]\nname = 'signal-audit'");
    }

    private String registerGraph(ApiFixture api) throws Exception {
        Path graphDirectory = directory.resolve("graph");
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 1000, 1, 1)).writeGraph(graphDirectory);
        GraphManifest manifest = GraphDirectory.readManifest(graphDirectory);
        api.assertStatus(
                204,
                "PUT",
                "/api/v1/blobs/" + manifest.shards().getFirst().sha256(),
                GraphDirectory.getShardPath(graphDirectory, 0));
        api.assertStatus(200, "POST", "/api/v1/graphs", manifest.toJson());
        return manifest.graphId();
    }
}
