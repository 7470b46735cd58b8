package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.state.RunCatalog;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LargeRestorationTest {
    /** The scenario, the plan and the schema each hold this name, so a run has 9 MiB of them, and a fork 18 MiB. */
    private static final String STATE_NAME = "R".repeat(3 << 20);

    private static final String SCENARIO = """
            ticks = 3
            [model]
            name = "epidemic"
            states = ["S", "I", "%s"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.1 }]
            seeds = [{ tick = 0, state = "I", fraction = 0.05 }]
            """.formatted(STATE_NAME);

    @Test
    void forksExportsAndDeletesLargeRunsThatHaveLeftTheCommitLog(@TempDir Path directory) throws Exception {
        Path graphDirectory = directory.resolve("graph");
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, 1)).writeGraph(graphDirectory);
        GraphManifest graph = GraphDirectory.readManifest(graphDirectory);
        try (var api = new ApiFixture(directory)) {
            api.waitUntil(
                    "GET", "/api/v1/cluster", cluster -> cluster.path("workers").size() == 1);
            api.assertStatus(
                    204,
                    "PUT",
                    "/api/v1/blobs/" + graph.shards().getFirst().sha256(),
                    GraphDirectory.getShardPath(graphDirectory, 0));
            api.assertStatus(200, "POST", "/api/v1/graphs", graph.toJson());
            api.assertStatus(
                    200, "POST", "/api/v1/runs", Map.of("graph_id", graph.graphId(), "scenario_toml", SCENARIO));
            waitUntilRunsHaveLeft(api);

            api.assertStatus(200, "POST", "/api/v1/runs/1/fork", Map.of("tick", 3));
            waitUntilRunsHaveLeft(api);
            api.waitUntil(
                    "POST",
                    "/api/v1/runs/2/snapshots/1",
                    snapshot -> snapshot.path("ready").asBoolean());
            waitUntilRunsHaveLeft(api);
            for (RunCatalog.Page page :
                    api.getCommitLog().getLocalState().catalog().pages()) {
                assertTrue(page.blob().sizeBytes() < 4096, page::toString);
            }
            for (String view : List.of("inputs", "counter-names", "ticks", "ticks?from=3", "ticks?to=0")) {
                String body = api.sendRequest("GET", "/api/v1/runs/2/" + view, BodyPublishers.noBody())
                        .body();
                assertTrue(body.contains(STATE_NAME), view);
            }
            api.assertStatus(200, "GET", "/api/v1/runs/2/calendar");
            api.assertStatus(200, "GET", "/api/v1/runs/2/shards");
            api.assertStatus(204, "DELETE", "/api/v1/runs/2");

            assertEquals(1, api.assertStatus(200, "GET", "/api/v1/runs").size());
        }
    }

    private static void waitUntilRunsHaveLeft(ApiFixture api) throws InterruptedException {
        while (!api.getCommitLog().getLocalState().runs().isEmpty()) {
            Thread.sleep(20);
        }
    }
}
