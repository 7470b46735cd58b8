package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.ShardStatistics;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.BlobList;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.storage.BlobRef;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpApiTest {
    private static final String RUNS = "/api/v1/runs";
    private static final String SCENARIO = "seed = 1\nticks = 10\n[model]\nname = \"signal-audit\"\n";
    private static final String LONG_RUN_OVERRIDE = "ticks=100000000";

    @TempDir
    private static Path directory;

    private static ApiFixture api;
    private static GraphManifest graph;

    @BeforeAll
    @Timeout(120)
    static void startCluster() throws Exception {
        api = new ApiFixture(directory);
        api.waitUntil(
                "GET", "/api/v1/cluster", cluster -> cluster.path("workers").size() == 1);
        graph = registerGraph(1);
    }

    @AfterAll
    static void stopCluster() {
        api.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/api/v1/cluster", RUNS, "/api/v1/unknown", "/metrics", "/api/v1/tokens"})
    void refusesRequestWithoutValidToken(String path) throws Exception {
        String token = ApiFixture.CREDENTIALS.apiToken();
        for (String authorization :
                Arrays.asList(null, "Bearer", token, "Bearer " + token.substring(1), "Bearer " + token + "0")) {
            assertEquals(
                    401,
                    api.sendRequest("GET", path, BodyPublishers.noBody(), authorization)
                            .statusCode());
            assertEquals(
                    401,
                    api.sendRequest("POST", path, BodyPublishers.noBody(), authorization)
                            .statusCode());
        }
    }

    @Test
    void refusesPlaintextOffLoopback() {
        assertThrows(
                InvalidInputException.class, () -> new HttpApi.Options("0.0.0.0", 0, false, ApiFixture.CREDENTIALS));
    }

    @Test
    void returnsDocumentedKeys() throws Exception {
        String run = completeRun("keys");
        assertKeys(api.assertStatus(200, "GET", "/api/v1/cluster"), "leader coordinators workers");
        assertKeys(api.assertStatus(200, "GET", run), "state reason committed_tick coordinator");
        assertKeys(
                api.assertStatus(200, "GET", run + "/shards").get(1),
                "shard worker replicas sleeping checkpoint_tick recovery_count");
        assertKeys(
                api.assertStatus(200, "GET", run + "/ticks").get(10),
                "tick digest counters signals_sent signals_applied executed_shard_count");
        assertKeys(api.assertStatus(200, "GET", run + "/timings"), "tick_count compute_nanos");
        assertKeys(
                api.assertStatus(200, "GET", "/api/v1/workers/worker/drain"),
                "drained shard_count replica_count blobs_replicated unreadable_blob_count");
        assertKeys(
                api.assertStatus(200, "POST", "/api/v1/estimate", createRequest("estimate")),
                "memory_bytes disk_bytes_per_copy");
        assertTrue(api.assertStatus(200, "GET", run + "/events").isArray());
    }

    @Test
    void limitsTickRangeToCommittedTicks() throws Exception {
        String ticks = completeRun("range") + "/ticks";
        assertEquals(
                List.of("3", "4"),
                api.assertStatus(200, "GET", ticks + "?from=3&to=4").findValuesAsText("tick"));
        assertEquals(
                11,
                api.assertStatus(200, "GET", ticks + "?from=-5&to=99999999999").size());
        assertEquals("[]", api.assertStatus(200, "GET", ticks + "?from=11").toString());
        assertEquals("[]", api.assertStatus(200, "GET", ticks + "?from=0&to=-1").toString());
        api.assertStatus(400, "GET", ticks + "?from=first");
    }

    @Test
    void servesAndRecomputesRunWhoseHistoryLeftTheCommitLog() throws Exception {
        String run = completeRun("stored");
        JsonNode expectedTicks = api.assertStatus(200, "GET", run + "/ticks?from=2");
        JsonNode expectedStatus = api.assertStatus(200, "GET", run);
        waitUntilStored("stored");
        assertEquals(expectedStatus, api.assertStatus(200, "GET", run));
        assertEquals(9, expectedTicks.size());
        assertEquals(expectedTicks, api.assertStatus(200, "GET", run + "/ticks?from=2"));
        assertTrue(api.assertStatus(200, "GET", run + "/events").isArray());
        api.waitUntil(
                "POST", run + "/snapshots/5", snapshot -> snapshot.path("ready").asBoolean());
    }

    @Test
    void exportAwaitsRetryOfFailedRecomputation() throws Exception {
        String snapshot = completeRun("retried") + "/snapshots/5";
        waitUntilStored("retried");
        api.getCommitLog().setInterceptor(HttpApiTest::failRunAndDropComparison);
        try {
            api.assertStatus(200, "POST", snapshot);
            api.waitUntil(
                    "GET",
                    "/health/ready",
                    _ -> api.getCommitLog().getLocalState().runs().stream()
                            .anyMatch(run -> run.lifecycle().failure().equals("killed")));
            JsonNode status = api.assertStatus(200, "POST", snapshot);
            assertFalse(status.path("ready").asBoolean());
            assertEquals("", status.path("reason").asText());
        } finally {
            api.getCommitLog().setInterceptor(UnaryOperator.identity());
        }
        api.waitUntil("POST", snapshot, status -> status.path("ready").asBoolean());
    }

    /** A retry starts only after the ticks of the failed attempt have been compared with the stored ones. */
    private static Command failRunAndDropComparison(Command command) {
        return switch (command) {
            case Command.CompareTicks _ -> new Command.Batch(List.of());
            case Command.UpdateRun update ->
                new Command.UpdateRun(
                        update.runId(),
                        update.epoch(),
                        update.sequence(),
                        update.changes().stream()
                                .map(change ->
                                        change instanceof RunChange.Complete ? new RunChange.Fail("killed") : change)
                                .toList());
            default -> command;
        };
    }

    @Test
    void listsForksAndDeletesRunThatLeftTheCommitLog() throws Exception {
        String run = completeRun("cataloged");
        JsonNode expectedTicks = api.assertStatus(200, "GET", run + "/ticks");
        waitUntilStored("cataloged");
        assertEquals(run, submitRun("cataloged"));
        assertTrue(api.assertStatus(200, "GET", RUNS)
                .findValuesAsText("request_id")
                .contains("cataloged"));
        String fork = RUNS + "/"
                + api.assertStatus(200, "POST", run + "/fork", Map.of("tick", 5))
                        .path("run_id");
        waitUntilStored("cataloged");
        api.assertStatus(204, "DELETE", run);
        api.assertStatus(404, "GET", run);
        api.waitUntil("GET", fork, status -> status.path("state").asText().equals("COMPLETED"));
        assertEquals(expectedTicks, api.assertStatus(200, "GET", fork + "/ticks"));
    }

    @Test
    void returns503WithoutQuorum() throws Exception {
        String run = completeRun("quorum");
        assertTrue(readMetrics().contains("tickgraph_quorum 1.0"));
        api.getCommitLog().setQuorum(false);
        try {
            for (String path : List.of(
                    "/api/v1/cluster",
                    "/health/ready",
                    RUNS,
                    RUNS + "/999",
                    run,
                    run + "/ticks",
                    run + "/shards",
                    run + "/events")) {
                api.assertStatus(503, "GET", path);
            }
            api.assertStatus(503, "POST", RUNS, createRequest("no-quorum"));
            api.assertStatus(200, "GET", "/health/live");
            assertTrue(readMetrics().contains("tickgraph_quorum 0.0"));
            assertFalse(readMetrics().contains("tickgraph_runs"));
        } finally {
            api.getCommitLog().setQuorum(true);
        }
    }

    @Test
    void startsOneRunPerRequestId() throws Exception {
        assertEquals(submitRun("repeated"), submitRun("repeated"));
        api.assertStatus(409, "POST", RUNS, createRequest("repeated", "seed=2"));
    }

    @Test
    void bindsRequestIdOfForkToItsParent() throws Exception {
        String parent = completeRun("first parent");
        String otherParent = completeRun("second parent", "seed=2");
        var request = Map.of("request_id", "forecast", "tick", 5, "overrides", List.of("seed=9"));
        JsonNode forkId =
                api.assertStatus(200, "POST", parent + "/fork", request).path("run_id");
        api.assertStatus(409, "POST", otherParent + "/fork", request);

        String fork = RUNS + "/" + forkId;
        api.waitUntil("GET", fork, status -> status.path("state").asText().equals("COMPLETED"));
        var earlierRequest = Map.of("request_id", "earlier forecast", "tick", 3, "overrides", List.of("ticks=8"));
        JsonNode earlierId =
                api.assertStatus(200, "POST", fork + "/fork", earlierRequest).path("run_id");

        api.assertStatus(204, "DELETE", parent);
        assertEquals(
                forkId, api.assertStatus(200, "POST", parent + "/fork", request).path("run_id"));
        api.assertStatus(409, "POST", parent + "/fork", Map.of("request_id", "forecast", "tick", 5));
        api.assertStatus(204, "DELETE", fork);
        assertEquals(
                earlierId,
                api.assertStatus(200, "POST", fork + "/fork", earlierRequest).path("run_id"));
        api.assertStatus(409, "POST", fork + "/fork", Map.of("request_id", "earlier forecast", "tick", 3));
    }

    @Test
    void refusesRequestIdOfEarlierRelease() throws Exception {
        api.getCommitLog().setInterceptor(HttpApiTest::convertToThirdVersion);
        try {
            api.assertStatus(409, "POST", RUNS, createRequest("before upgrade"));
        } finally {
            api.getCommitLog().setInterceptor(UnaryOperator.identity());
        }
        String error = api.assertStatus(409, "POST", RUNS, createRequest("before upgrade"))
                .path("error")
                .asText();
        assertTrue(error.contains("an earlier release submitted"), error);
    }

    private static Command convertToThirdVersion(Command command) {
        if (command instanceof Command.Fenced fenced) {
            return new Command.Fenced(fenced.readSequence(), convertToThirdVersion(fenced.command()), fenced.keys());
        }
        if (!(command instanceof Command.SubmitRun submission)) {
            return command;
        }
        Scenario scenario = Scenario.parseJson(submission
                .spec()
                .scenarioJson()
                .replace("\"format_version\":" + ScenarioHistory.CURRENT_VERSION, "\"format_version\":3"));
        return new Command.SubmitRun(
                submission.requestId(),
                0,
                RunSpecs.createSpec(new ShardedEngine(), RunSpecs.createGraphRecord(graph), scenario, new byte[0]),
                1,
                Optional.empty(),
                submission.labels());
    }

    @Test
    void refusesRequestIdWithUnpairedSurrogate() throws Exception {
        api.assertStatus(
                400,
                "POST",
                RUNS,
                ApiJson.MAPPER.writeValueAsString(createRequest("ID")).replace("ID", "\\ud800"));
    }

    @Test
    void ignoresDelayedSubmissionOfDeletedRun() throws Exception {
        String fence = readFence();
        String run = submitRun("deleted");
        api.assertStatus(204, "DELETE", run);
        api.assertStatus(204, "DELETE", run);
        api.assertStatus(503, "POST", RUNS + fence, createRequest("deleted"));
        assertFalse(api.assertStatus(200, "GET", RUNS)
                .findValuesAsText("request_id")
                .contains("deleted"));
    }

    @Test
    void refusesRequestForAnotherSubmissionOfTheRunId() throws Exception {
        String run = completeRun("identified");
        String submittedAt =
                api.assertStatus(200, "GET", run).path("submitted_at").asText();
        for (String query : List.of("?request_id=undone", "?submitted_at=2020-01-01T00:00:00Z")) {
            api.assertStatus(412, "GET", run + "/ticks" + query);
            api.assertStatus(412, "POST", run + "/snapshots/5" + query);
            api.assertStatus(412, "POST", run + "/fork" + query, Map.of("tick", 5));
            api.assertStatus(412, "DELETE", run + query);
        }
        String query = "?request_id=identified&submitted_at=" + submittedAt;
        api.assertStatus(200, "GET", run + "/ticks" + query);
        api.assertStatus(204, "DELETE", run + query);
        api.assertStatus(204, "DELETE", run + query);
        api.assertStatus(404, "DELETE", RUNS + "/999" + query);
    }

    @Test
    void acceptsSubmissionAfterChangesOfOtherRuns() throws Exception {
        String otherRun = submitRun("unrelated", LONG_RUN_OVERRIDE);
        String fence = readFence();
        api.assertStatus(200, "POST", otherRun + "/pause");
        api.assertStatus(200, "POST", otherRun + "/resume");
        api.assertStatus(204, "DELETE", otherRun);
        api.assertStatus(200, "POST", RUNS + fence, createRequest("concurrent"));
    }

    @Test
    void withholdsSuspectTicksOfRunAndFork() throws Exception {
        String run = submitRun("suspect", LONG_RUN_OVERRIDE);
        api.waitUntil("GET", run, status -> status.path("committed_tick").asInt() >= 8);
        api.assertStatus(200, "POST", run + "/pause");
        String fork = RUNS + "/"
                + api.assertStatus(200, "POST", run + "/fork", Map.of("tick", 8, "overrides", List.of("ticks=10")))
                        .path("run_id");
        api.waitUntil("GET", fork, status -> status.path("state").asText().equals("COMPLETED"));
        RunRecord parent =
                api.getCommitLog().getLocalState().findRunByRequest("suspect").orElseThrow();
        api.getCommitLog()
                .propose(
                        new Command.UpdateRun(
                                parent.id(),
                                parent.ownership().epoch(),
                                Long.MAX_VALUE,
                                List.of(new RunChange.ReportFault(5, "fault"))),
                        _ -> {});
        for (String path : List.of(run, fork)) {
            api.waitUntil(
                    "GET", path, status -> status.path("first_suspect_tick").asInt() == 5);
            assertEquals(
                    List.of("3", "4"),
                    api.assertStatus(200, "GET", path + "/ticks?from=3").findValuesAsText("tick"));
            assertEquals(
                    4,
                    api.assertStatus(200, "GET", path + "/outputs")
                            .path("output_tick")
                            .asInt());
            api.assertStatus(400, "POST", path + "/snapshots/8");
            api.assertStatus(400, "POST", path + "/fork", Map.of("tick", 5));
        }
        assertTrue(readMetrics().contains("tickgraph_run_first_suspect_tick{run=\"" + parent.id() + "\"} 5.0"));
        api.assertStatus(204, "DELETE", run);
        assertEquals(
                parent.id(),
                api.assertStatus(200, "GET", fork).path("parent_run_id").asLong());
        assertEquals(
                parent.id(),
                api.assertStatus(200, "GET", fork + "/inputs")
                        .at("/segments/0/run_id")
                        .asLong());
    }

    @Test
    void reportsUnverifiedTicks() throws Exception {
        String run = submitRun("unverified", LONG_RUN_OVERRIDE, "verify=sampled");
        api.waitUntil("GET", run, status -> status.path("committed_tick").asInt() >= 0);
        var status = api.assertStatus(200, "POST", run + "/pause");
        int tickCount = status.path("committed_tick").asInt() + 1;
        String labels = "{run=\"" + status.path("run_id").asLong() + "\"} ";

        assertEquals(tickCount, status.path("unverified_tick_count").asInt());
        assertTrue(readMetrics().contains("tickgraph_run_verified_tick" + labels + "-1.0"));
        assertTrue(readMetrics().contains("tickgraph_run_unverified_ticks" + labels + tickCount + ".0"));
        api.assertStatus(200, "POST", run + "/cancel");
        assertTrue(readMetrics().matches("(?s).*tickgraph_unverified_runs\\{state=\"CANCELLED\"} [1-9].*"));
    }

    @Test
    void ignoresDelayedResumptionAfterLaterPause() throws Exception {
        String run = submitRun("paused", LONG_RUN_OVERRIDE);
        api.assertStatus(200, "POST", run + "/pause");
        String fence = readFence();
        api.assertStatus(200, "POST", run + "/resume" + fence);
        api.assertStatus(200, "POST", run + "/pause");
        api.assertStatus(503, "POST", run + "/resume" + fence);
        assertEquals("PAUSED", api.assertStatus(200, "GET", run).path("state").asText());
        assertTrue(readMetrics().contains("tickgraph_run_committed_tick{run="));
        assertEquals(
                "CANCELLED",
                api.assertStatus(200, "POST", run + "/cancel").path("state").asText());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "[]",
                "{",
                "{}",
                "{\"graph\": 1}",
                "{\"blobs\": [null]}",
                "{\"blobs\": [{}]}",
                "{\"model_jar\": {\"sha256\": \"../x\"}}"
            })
    void refusesMalformedBody(String body) throws Exception {
        for (String path : List.of(RUNS, "/api/v1/graphs", "/api/v1/blobs/missing", "/api/v1/estimate")) {
            assertFalse(api.assertStatus(400, "POST", path, body)
                    .path("error")
                    .asText()
                    .isEmpty());
        }
    }

    @Test
    void refusesRepeatedKey() throws Exception {
        String error = api.assertStatus(400, "POST", RUNS, "{\"overrides\": [\"seed=1\"], \"overrides\": []}")
                .path("error")
                .asText();
        assertEquals("Invalid request body: Duplicate field 'overrides'", error);
    }

    @Test
    void namesMissingBlobHash() throws Exception {
        String error = api.assertStatus(400, "POST", "/api/v1/blobs/missing", "{\"blobs\": [{}]}")
                .path("error")
                .asText();
        assertEquals("Invalid request body: A blob's sha256 has 0 characters, expected 64", error);
    }

    @Test
    void servesDashboardWithoutToken() throws Exception {
        for (String path : List.of("/", "/dashboard/main.js", "/dashboard/uPlot.esm.js")) {
            assertEquals(
                    200,
                    api.sendRequest("GET", path, BodyPublishers.noBody(), null).statusCode(),
                    path);
        }
    }

    @Test
    void refusesBodyAboveLimit() throws Exception {
        var chunkedBody =
                BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[HttpApi.MAX_JSON_BODY_BYTES + 1]));
        assertEquals(413, api.sendRequest("POST", RUNS, chunkedBody).statusCode());
    }

    @Test
    void namesMisspelledScenarioKey() throws Exception {
        String error = api.assertStatus(400, "POST", RUNS, createRequest("misspelled", "model.perod=3"))
                .path("error")
                .asText();
        assertTrue(error.contains("perod") && error.contains("period"), error);
    }

    @Test
    void doesNotReadFilesThatScenarioNames() throws Exception {
        Path file = Files.writeString(directory.resolve("private.json"), "private_content");
        for (String key : List.of("model.jar", "model.epihiper_file")) {
            JsonNode response = api.assertStatus(400, "POST", RUNS, createRequest("file", key + "=\"" + file + "\""));
            assertFalse(response.toString().contains("private_content"));
        }
    }

    @Test
    void refusesInvalidNames() throws Exception {
        api.assertStatus(404, "GET", RUNS + "/first");
        api.assertStatus(404, "DELETE", RUNS + "/999");
        api.assertStatus(404, "GET", "/api/v1/graphs/unknown");
        api.assertStatus(404, "POST", "/api/v1/workers/unknown/drain");
        api.assertStatus(404, "GET", "/api/v1/workers/unknown/drain");
        api.assertStatus(400, "PUT", "/api/v1/blobs/cluster.json", "content");
    }

    @Test
    void refusesBlobWithWrongHash() throws Exception {
        var blobs = new BlobList(List.of(new BlobRef("0".repeat(64), 7)));
        api.assertStatus(400, "PUT", "/api/v1/blobs/" + "0".repeat(64), "content");
        assertEquals(
                1,
                api.assertStatus(200, "POST", "/api/v1/blobs/missing", blobs)
                        .path("blobs")
                        .size());
    }

    @Test
    void refusesGraphWithoutBlobs() throws Exception {
        api.assertStatus(
                424,
                "POST",
                "/api/v1/graphs",
                GraphDirectory.readManifest(generateGraph(2)).toJson());
    }

    @Test
    void deletesOnlyUnusedGraph() throws Exception {
        submitRun("uses-graph");
        api.assertStatus(409, "DELETE", "/api/v1/graphs/" + graph.graphId());
        String unused = "/api/v1/graphs/" + registerGraph(3).graphId();
        api.assertStatus(204, "DELETE", unused);
        api.assertStatus(404, "GET", unused);
    }

    @Test
    void hidesRecomputationOfSnapshot() throws Exception {
        String run = completeRun("snapshot");
        int runCount = api.assertStatus(200, "GET", RUNS).size();
        assertFalse(api.assertStatus(200, "POST", run + "/snapshots/4")
                .path("ready")
                .asBoolean());
        assertEquals(runCount, api.assertStatus(200, "GET", RUNS).size());
        assertEquals(
                2,
                api.waitUntil(
                                "POST",
                                run + "/snapshots/4",
                                snapshot -> snapshot.path("ready").asBoolean())
                        .path("shards")
                        .size());
        api.assertStatus(400, "POST", run + "/snapshots/11");
    }

    @Test
    void refusesInvalidFork() throws Exception {
        String fork = completeRun("parent", "model.history_words=2") + "/fork";
        api.assertStatus(400, "POST", fork, Map.of("tick", 11));
        api.assertStatus(400, "POST", fork, Map.of("tick", 5, "overrides", List.of("ticks=4")));
        api.assertStatus(400, "POST", fork, Map.of("tick", 5, "overrides", List.of("model.history_words=0")));
        assertEquals(
                5,
                api.assertStatus(200, "POST", fork, Map.of("tick", 5))
                        .path("fork_tick")
                        .asInt());
    }

    private static void waitUntilStored(String requestId) throws Exception {
        api.waitUntil(
                "GET",
                "/health/ready",
                _ -> api.getCommitLog()
                        .getLocalState()
                        .findRunByRequest(requestId)
                        .isEmpty());
    }

    private static void assertKeys(JsonNode object, String expectedKeys) {
        for (String key : expectedKeys.split(" ", -1)) {
            assertTrue(object.hasNonNull(key), key + " is missing in " + object);
        }
    }

    private static String readMetrics() throws Exception {
        return api.sendRequest("GET", "/metrics", BodyPublishers.noBody()).body();
    }

    private static String readFence() throws Exception {
        return "?sequence="
                + api.assertStatus(200, "GET", "/health/ready").path("sequence").asLong();
    }

    private static Map<String, Object> createRequest(String requestId, String... overrides) {
        return Map.of(
                "request_id",
                requestId,
                "graph_id",
                graph.graphId(),
                "scenario_toml",
                SCENARIO,
                "overrides",
                List.of(overrides));
    }

    /** Returns the path of the run. */
    private static String submitRun(String requestId, String... overrides) throws Exception {
        return RUNS + "/"
                + api.assertStatus(200, "POST", RUNS, createRequest(requestId, overrides))
                        .path("run_id")
                        .asLong();
    }

    private static String completeRun(String requestId, String... overrides) throws Exception {
        String run = submitRun(requestId, overrides);
        api.waitUntil("GET", run, status -> status.path("state").asText().equals("COMPLETED"));
        return run;
    }

    private static Path generateGraph(long seed) throws IOException {
        Path graphDirectory = directory.resolve("graph-" + seed);
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 1000, 2, seed)).writeGraph(graphDirectory);
        return graphDirectory;
    }

    private static GraphManifest registerGraph(long seed) throws Exception {
        Path graphDirectory = generateGraph(seed);
        GraphManifest manifest = GraphDirectory.readManifest(graphDirectory);
        for (ShardStatistics shard : manifest.shards()) {
            api.assertStatus(
                    204,
                    "PUT",
                    "/api/v1/blobs/" + shard.sha256(),
                    GraphDirectory.getShardPath(graphDirectory, shard.shard()));
        }
        api.assertStatus(200, "POST", "/api/v1/graphs", manifest.toJson());
        return manifest;
    }
}
