package io.tickgraph.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.server.api.SweepRequest;
import io.tickgraph.storage.BlobRef;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the tokens of users permit. */
@Timeout(120)
class AuthorizationTest {
    private static final String RUNS = "/api/v1/runs";
    private static final String TOKENS = "/api/v1/tokens";
    private static final String CLUSTER_TOKEN = ApiFixture.CREDENTIALS.apiToken();

    @TempDir
    private static Path directory;

    private static ApiFixture api;
    private static String alice;
    private static String bob;
    private static String reader;
    private static String graphId;

    @BeforeAll
    @Timeout(120)
    static void startCluster() throws Exception {
        api = new ApiFixture(directory);
        api.waitUntil(
                "GET", "/api/v1/cluster", cluster -> cluster.path("workers").size() == 1);
        alice = createToken(Map.of("user", "alice", "token_id", "alice-1"));
        bob = createToken(Map.of("user", "bob"));
        reader = createToken(Map.of("user", "alice", "role", "reader"));
        graphId = registerGraph(alice, 1);
    }

    @AfterAll
    static void stopCluster() {
        api.close();
    }

    @Test
    void othersReadRunButCannotChangeIt() throws Exception {
        String run = completeRun(alice, Map.of());
        for (String token : List.of(bob, reader)) {
            for (String suffix : List.of("", "/ticks", "/inputs", "/outputs", "/events", "/shards", "/timings")) {
                api.assertStatus(token, 200, "GET", run + suffix, "");
            }
            api.assertStatus(token, 200, "POST", run + "/snapshots/10", "");
            for (String suffix : List.of("/pause", "/resume", "/cancel", "/priority", "/archives")) {
                api.assertStatus(token, 403, "POST", run + suffix + "?user=alice", Map.of("priority", "low"));
            }
            api.assertStatus(token, 403, "DELETE", run + "/archives?url=" + directory, "");
            api.assertStatus(token, 403, "DELETE", run + "?user=alice", "");
        }
        JsonNode fork = api.assertStatus(bob, 200, "POST", run + "/fork", Map.of("tick", 5));
        assertEquals("bob", fork.path("owner").asText());
        api.assertStatus(alice, 403, "DELETE", RUNS + "/" + fork.path("run_id"), "");
        api.assertStatus(alice, 204, "DELETE", run, "");
        api.assertStatus(alice, 204, "DELETE", run, "");
        api.assertStatus(alice, 404, "DELETE", RUNS + "/999999", "");
    }

    @Test
    void othersReadSweepButCannotChangeIt() throws Exception {
        submitTask(reader, 403, Map.of());
        submitTask(alice, 403, Map.of("priority", "high"));
        JsonNode status = submitTask(alice, 200, Map.of("owner", "bob"));
        assertEquals("alice", status.path("owner").asText());
        String sweep = "/api/v1/sweeps/" + status.path("sweep_id");

        submitTask(bob, 409, Map.of());
        for (String token : List.of(bob, reader)) {
            api.assertStatus(token, 200, "GET", sweep, "");
            api.assertStatus(token, 403, "POST", sweep + "/cancel", "");
            api.assertStatus(token, 403, "POST", sweep + "/priority", Map.of("priority", "low"));
            api.assertStatus(token, 403, "DELETE", sweep, "");
        }
        api.assertStatus(alice, 403, "POST", sweep + "/priority", Map.of("priority", "high"));
        api.assertStatus(alice, 404, "DELETE", RUNS + "/" + status.path("sweep_id"), "");
        assertEquals(
                "CANCELLED",
                api.assertStatus(alice, 200, "POST", sweep + "/cancel", "")
                        .path("state")
                        .asText());
        api.assertStatus(alice, 204, "DELETE", sweep, "");
        assertEquals(List.of("alice", "alice-1", "delete", "alice"), readLastAuditEntry());
        submitTask(alice, 409, Map.of("sweep_id", status.path("sweep_id")));
        for (var invalid : List.<Map<String, Object>>of(
                Map.of("session", Long.MAX_VALUE),
                Map.of("task_memory_bytes", 0),
                Map.of("tasks", List.of()),
                Map.of("tasks", List.of(Map.of("request_id", "task", "member", Map.of()))))) {
            submitTask(alice, 400, invalid);
        }
    }

    /** The fixture's worker executes no tasks. */
    private static JsonNode submitTask(String token, int expectedStatus, Map<String, Object> overrides)
            throws Exception {
        var member = new TaskInputs.Member(ScenarioSource.NONE, List.of(new TaskInputs.Segment(0, "{}")));
        var body = new HashMap<String, Object>(Map.of(
                "request_id",
                "sweep",
                "graph_id",
                graphId,
                "task_memory_bytes",
                1,
                "tasks",
                List.of(new SweepRequest.Task("task", member))));
        body.putAll(overrides);
        return api.assertStatus(token, expectedStatus, "POST", "/api/v1/sweeps", body);
    }

    @Test
    void checksOwnerOfRunThatLeftTheCommitLog() throws Exception {
        String run = completeRun(alice, Map.of("request_id", "stored"));
        api.waitUntil(
                "GET",
                run,
                _ -> api.getCommitLog()
                        .getLocalState()
                        .findRunByRequest("stored")
                        .isEmpty());
        api.assertStatus(bob, 403, "DELETE", run, "");
        api.assertStatus(createToken(Map.of("user", "root", "role", "admin")), 204, "DELETE", run, "");
    }

    @Test
    void takesOwnerAndAuditNameFromToken() throws Exception {
        JsonNode status = submitRun(alice, 200, Map.of("owner", "bob"));
        assertEquals("alice", status.path("owner").asText());
        api.assertStatus(alice, 204, "DELETE", RUNS + "/" + status.path("run_id") + "?user=bob", "");
        assertEquals(List.of("alice", "alice-1", "delete", "alice"), readLastAuditEntry());
    }

    @Test
    void clusterTokenNamesAnyOwner() throws Exception {
        String run = completeRun(CLUSTER_TOKEN, Map.of("owner", "bob", "priority", "high"));
        api.assertStatus(alice, 403, "POST", run + "/cancel", "");
        api.assertStatus(bob, 200, "POST", run + "/cancel", "");
        api.assertStatus(204, "DELETE", run + "?user=carol");
        assertEquals(List.of("carol", "cluster", "delete", "bob"), readLastAuditEntry());
    }

    @Test
    void refusesRequestIdOfAnotherOwner() throws Exception {
        String run = completeRun(alice, Map.of("request_id", "shared"));
        Map<String, Object> fork = Map.of("request_id", "shared-fork", "tick", 5);
        api.assertStatus(alice, 200, "POST", run + "/fork", fork);
        Path archive = directory.resolve("shared");
        String token = createToken(Map.of("user", "bob", "archive_prefixes", List.of(archive.toString())));

        submitRun(token, 409, Map.of("request_id", "shared", "archive", Map.of("url", archive.toString())));
        api.assertStatus(token, 409, "POST", run + "/fork", fork);
        assertEquals(0, api.assertStatus(200, "GET", run).path("archives").size());
    }

    @Test
    void highPriorityNeedsGrant() throws Exception {
        Map<String, Object> high = Map.of("priority", "high");
        String run = completeRun(alice, Map.of("priority", "low"));
        submitRun(alice, 403, high);
        api.assertStatus(alice, 403, "POST", run + "/priority", high);
        api.assertStatus(alice, 403, "POST", run + "/fork", Map.of("tick", 5, "priority", "high"));

        String granted = createToken(Map.of("user", "alice", "grants", List.of("high-priority")));
        assertEquals("high", submitRun(granted, 200, high).path("priority").asText());
        api.assertStatus(granted, 200, "POST", run + "/priority", high);
    }

    @Test
    void jarNeedsGrantBeforeItIsRead() throws Exception {
        BlobRef absentJar = new BlobRef("0".repeat(64), 10);
        String granted = createToken(Map.of("user", "alice", "grants", List.of("jars")));
        String run = completeRun(alice, Map.of());
        for (String path : List.of(RUNS, "/api/v1/estimate")) {
            api.assertStatus(alice, 403, "POST", path, createRequest(Map.of("model_jar", absentJar)));
        }
        api.assertStatus(alice, 403, "POST", run + "/fork", Map.of("tick", 5, "model_jar", absentJar));
        submitRun(granted, 424, Map.of("model_jar", absentJar));
    }

    @Test
    void scenarioCannotReadFileOfCoordinator() throws Exception {
        Path file = Files.writeString(directory.resolve("private.csv"), "secret\n1\n");
        for (String override : List.of("model.jar='" + file + "'", "model.period={file='" + file + "'}")) {
            String error = submitRun(alice, 400, Map.of("overrides", List.of(override)))
                    .toString();
            assertFalse(error.contains("secret"), error);
        }
    }

    @Test
    void archiveNeedsPrefix() throws Exception {
        Path prefix = Files.createDirectory(directory.resolve("alice"));
        Path outside = Files.createDirectory(directory.resolve("alice-2"));
        Files.createSymbolicLink(prefix.resolve("link"), outside);
        String granted = createToken(Map.of("user", "alice", "archive_prefixes", List.of(prefix.toString())));
        String run = completeRun(alice, Map.of("request_id", "archived"));
        String inside = prefix + "/run";

        assertArchiveIsRefused(alice, run, inside);
        for (String url : List.of(outside + "/run", prefix + "/../alice-2/run", prefix + "/link/run")) {
            assertArchiveIsRefused(granted, run, url);
            api.assertStatus(
                    granted,
                    403,
                    "POST",
                    "/api/v1/restorations",
                    Map.of("request_id", "restored", "url", inside, "archive", Map.of("url", url)));
        }
        try (Stream<Path> files = Files.list(outside)) {
            assertEquals(List.of(), files.toList());
        }
        api.assertStatus(granted, 200, "POST", run + "/archives", Map.of("url", inside));
    }

    private static void assertArchiveIsRefused(String token, String run, String url) throws Exception {
        Map<String, Object> archive = Map.of("url", url);
        api.assertStatus(token, 403, "POST", run + "/archives", archive);
        api.assertStatus(token, 403, "POST", run + "/fork", Map.of("tick", 5, "archive", archive));
        submitRun(token, 403, Map.of("archive", archive));
        submitRun(token, 403, Map.of("request_id", "archived", "archive", archive));
        api.assertStatus(token, 403, "POST", "/api/v1/restorations", Map.of("request_id", "restored", "url", url));
    }

    @Test
    void onlyUploaderDeletesGraph() throws Exception {
        String graph = "/api/v1/graphs/" + registerGraph(alice, 2);
        registerGraph(bob, 2);
        api.assertStatus(bob, 403, "DELETE", graph, "");
        api.assertStatus(alice, 204, "DELETE", graph, "");
        registerGraph(CLUSTER_TOKEN, 2);
        api.assertStatus(alice, 403, "DELETE", graph, "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "POST workers/worker/drain",
                "DELETE workers/worker/drain",
                "POST runs/1/shards/0/bit-flip",
                "POST tokens",
                "DELETE tokens/alice-1"
            })
    void userCannotAdminister(String request) throws Exception {
        String[] parts = request.split(" ", 2);
        api.assertStatus(alice, 403, parts[0], "/api/v1/" + parts[1], "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "POST runs",
                "POST runs/1/fork",
                "POST estimate",
                "POST restorations",
                "POST graphs",
                "POST graph-generations",
                "DELETE graphs/0",
                "PUT blobs/0"
            })
    void readerCannotWrite(String request) throws Exception {
        String[] parts = request.split(" ", 2);
        api.assertStatus(reader, 403, parts[0], "/api/v1/" + parts[1], "");
    }

    @Test
    void replacesAndRevokesToken() throws Exception {
        Map<String, Object> request = Map.of("user", "dave", "token_id", "dave-1");
        String staleFence =
                "?sequence=" + api.assertStatus(200, "GET", "/health/ready").path("sequence");
        String replaced = createToken(request);
        String token = createToken(request);
        api.assertStatus(replaced, 401, "GET", RUNS, "");
        JsonNode listed = api.assertStatus(token, 200, "GET", TOKENS, "");
        assertEquals(List.of("dave-1"), listed.findValuesAsText("token_id"));
        assertFalse(listed.path(0).has("token"));
        byte[] state = new ClusterStateMachine().encodeState(api.getCommitLog().getLocalState());
        assertFalse(new String(state, ISO_8859_1).contains(token));
        api.assertStatus(409, "POST", TOKENS, Map.of("user", "erin", "token_id", "dave-1"));

        api.assertStatus(204, "DELETE", TOKENS + "/dave-1");
        api.assertStatus(204, "DELETE", TOKENS + "/dave-1");
        api.assertStatus(404, "DELETE", TOKENS + "/dave");
        api.assertStatus(503, "POST", TOKENS + staleFence, request);
        assertEquals(List.of("", "cluster", "revoke token", "dave"), readLastAuditEntry());
        for (String path : List.of(RUNS, "/metrics", "/health/ready")) {
            api.assertStatus(token, 401, "GET", path, "");
        }
        assertFalse(
                api.assertStatus(400, "DELETE", TOKENS + "/" + token).toString().contains(token));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{'user': ''}",
                "{'user': 'a '}",
                "{'user': 'a\\nb'}",
                "{'user': 'a', 'role': 'root'}",
                "{'user': 'a', 'grants': ['jar']}",
                "{'user': 'a', 'grants': [null]}",
                "{'user': 'a', 'role': 'reader', 'grants': ['jars']}",
                "{'user': 'a', 'archive_prefixes': ['relative']}",
                "{'user': 'a', 'token_id': 'cluster'}"
            })
    void refusesInvalidTokenRequest(String body) throws Exception {
        api.assertStatus(400, "POST", TOKENS, body.replace('\'', '"'));
    }

    @Test
    void healthNeedsNoTokenAndShowsNothingElse() throws Exception {
        for (String path : List.of("/health/live", "/health/ready")) {
            HttpResponse<String> response = sendGet(path, null);
            assertEquals("200 {}", response.statusCode() + " " + response.body());
            assertEquals(List.of(), response.headers().allValues("Server"));
        }
        assertTrue(api.assertStatus(reader, 200, "GET", "/health/ready", "").has("sequence"));
    }

    @Test
    void servesOnlyLivenessAndMetricsWithoutQuorum() throws Exception {
        api.getCommitLog().setQuorum(false);
        try {
            assertEquals(200, sendGet("/health/live", null).statusCode());
            assertEquals(503, sendGet("/health/ready", null).statusCode());
            assertTrue(sendGet("/metrics", "Bearer " + reader).body().contains("tickgraph_quorum 0.0"));
            api.assertStatus(reader + "0", 503, "GET", "/metrics", "");
            api.assertStatus(alice, 503, "PUT", "/api/v1/blobs/0", "");
        } finally {
            api.getCommitLog().setQuorum(true);
        }
    }

    private static HttpResponse<String> sendGet(String path, @Nullable String authorization) throws Exception {
        return api.sendRequest("GET", path, BodyPublishers.noBody(), authorization);
    }

    private static String createToken(Map<String, Object> request) throws Exception {
        return api.assertStatus(200, "POST", TOKENS, request).path("token").asText();
    }

    private static List<String> readLastAuditEntry() throws Exception {
        JsonNode entries = api.assertStatus(reader, 200, "GET", "/api/v1/audit-log", "");
        return Stream.of("user", "token_id", "action", "owner")
                .map(key -> entries.path(entries.size() - 1).path(key).asText())
                .toList();
    }

    private static Map<String, Object> createRequest(Map<String, Object> additionalKeys) {
        var request = new HashMap<>(additionalKeys);
        request.put("graph_id", graphId);
        request.put("scenario_toml", "ticks = 10\n[model]\nname = 'signal-audit'\n");
        return request;
    }

    private static JsonNode submitRun(String token, int expectedStatus, Map<String, Object> additionalKeys)
            throws Exception {
        return api.assertStatus(token, expectedStatus, "POST", RUNS, createRequest(additionalKeys));
    }

    /** Returns the path of the run. */
    private static String completeRun(String token, Map<String, Object> additionalKeys) throws Exception {
        String run = RUNS + "/" + submitRun(token, 200, additionalKeys).path("run_id");
        api.waitUntil("GET", run, status -> status.path("state").asText().equals("COMPLETED"));
        return run;
    }

    private static String registerGraph(String token, long seed) throws Exception {
        Path graph = Files.createTempDirectory(directory, "graph").resolve("graph");
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, seed)).writeGraph(graph);
        GraphManifest manifest = GraphDirectory.readManifest(graph);
        String blob = "/api/v1/blobs/" + manifest.shards().getFirst().sha256();
        api.assertStatus(token, 204, "PUT", blob, GraphDirectory.getShardPath(graph, 0));
        api.assertStatus(token, 200, "POST", "/api/v1/graphs", manifest.toJson());
        return manifest.graphId();
    }
}
