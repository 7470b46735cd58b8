package io.tickgraph.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertThrowsExactly;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.cli.run.RunWatcher;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.OutputFormat;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunRequest;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.VerificationStatus;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests failover and retries against scripted coordinators. */
@Timeout(60)
class ClusterClientTest {
    private static final String RUN_JSON =
            "{\"run_id\": 7, \"state\": \"RUNNING\", \"committed_tick\": 12, \"later_key\": 1}";

    private static final String READY_JSON = "{\"ready\": true, \"reason\": \"\"}";

    private static final String EPIDEMIC_TOML = """
            ticks = 12
            [model]
            name = "epidemic"
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.1 }]
            seeds = [{ tick = 0, state = "I", fraction = 0.5 }]
            [model.outputs]
            transitions = true
            """;

    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void failsOverAndStaysWithResponsiveCoordinator() throws IOException {
        var failedRequestCount = new AtomicInteger();
        String paused = startServer(_ -> {});
        String crashing = startServer(HttpExchange::close);
        String isolated = startServer(exchange -> {
            failedRequestCount.incrementAndGet();
            sendResponse(exchange, 503, "{\"error\": \"no quorum\"}");
        });
        String healthy = startServer(exchange -> sendResponse(exchange, 200, "answer"));
        try (var httpClient = HttpClient.newHttpClient()) {
            var session = new FailoverSession(
                    httpClient,
                    createClusterFile(paused, crashing, isolated, healthy),
                    Duration.ofSeconds(50),
                    Duration.ofSeconds(2),
                    0);
            assertEquals(
                    "answer", new String(session.executeCall(endpoint -> endpoint.sendRequest("GET", "/")), UTF_8));
            assertTrue(failedRequestCount.getAndSet(0) > 0);
            assertEquals(
                    "answer", new String(session.executeCall(endpoint -> endpoint.sendRequest("GET", "/")), UTF_8));
            assertEquals(0, failedRequestCount.get());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"request_id", "submitted_at"})
    void waitFailsIfTheRunIdIsReused(String key) throws IOException {
        var requestCount = new AtomicInteger();
        String url = startServer(exchange -> sendResponse(
                exchange,
                200,
                "{\"run_id\": 7, \"reason\": \"\", \"state\": \"%s\", \"%s\": \"%s\"}"
                        .formatted(
                                requestCount.get() < 2 ? "RUNNING" : "COMPLETED",
                                key,
                                requestCount.getAndIncrement() < 2)));
        try (var client = new ClusterClient(createClusterFile(url), Duration.ofSeconds(50))) {
            var error = assertThrows(IOException.class, () -> client.waitUntil(7, _ -> false));
            assertTrue(error.toString().contains("belongs to another run"), error::toString);

            requestCount.set(0);
            error = assertThrows(IOException.class, () -> RunWatcher.watchRun(client, client.getRun(7), (_, _) -> {}));
            assertTrue(error.toString().contains("belongs to another run"), error::toString);
        }
    }

    @Test
    void waitsForSlowRequestWhileProbesAreAnswered() throws IOException {
        var probes = new Semaphore(0);
        String url = startServer(exchange -> {
            if (exchange.getRequestURI().getPath().equals("/health/live")) {
                probes.release();
            } else {
                probes.acquireUninterruptibly(5);
            }
            sendResponse(exchange, 200, RUN_JSON);
        });
        try (var client = new ClusterClient(createClusterFile(url))) {
            assertEquals(12, client.getRun(7).committedTick());
        }
    }

    @Test
    void repeatsRequestWhoseResponseIsLost() throws IOException {
        var requestCount = new AtomicInteger();
        String url = startServer(exchange -> {
            if (exchange.getRequestURI().getPath().equals("/health/live") || requestCount.incrementAndGet() > 1) {
                sendResponse(exchange, 200, "answer");
            }
        });
        try (var httpClient = HttpClient.newHttpClient()) {
            var session = new FailoverSession(
                    httpClient, createClusterFile(url), Duration.ofSeconds(50), Duration.ofMillis(100), 0);
            assertEquals(
                    "answer", new String(session.executeCall(endpoint -> endpoint.sendRequest("GET", "/")), UTF_8));
        }
    }

    @Test
    void abandonsRequestThatNoCoordinatorEverAnswers() {
        var attemptCount = new AtomicInteger();
        try (var httpClient = HttpClient.newHttpClient()) {
            var session = new FailoverSession(
                    httpClient, createClusterFile("http://127.0.0.1:1"), Duration.ZERO, Duration.ofMillis(500), 0);
            var exception = assertThrows(
                    ClusterUnavailableException.class,
                    () -> session.executeCall(endpoint -> {
                        assertTrue(attemptCount.incrementAndGet() < 20, "The retries have no limit");
                        throw new Endpoint.IdleTimeoutException(endpoint.idleTimeout());
                    }));
            assertTrue(exception.toString().contains("no data within 960000 ms"), exception.toString());
        }
    }

    @Test
    void doesNotTakeFullDiskForOutage(@TempDir Path directory) throws IOException {
        String url = startServer(exchange -> sendResponse(exchange, 200, "content"));
        var blob = new BlobRef(DigestUtils.sha256Hex("content"), 7);
        Files.createSymbolicLink(directory.resolve(blob.sha256()), Path.of("/dev/full"));
        try (var client = new ClusterClient(createClusterFile(url))) {
            assertThrowsExactly(
                    IOException.class, () -> client.downloadBlobs(List.of(blob), directory, TransferListener.NONE));
        }
    }

    @Test
    void repeatsSubmissionWithSameRequestIdAndNewSequence() throws IOException {
        List<String> submissions = new CopyOnWriteArrayList<>();
        String url = startServer(exchange -> {
            if (exchange.getRequestMethod().equals("GET")) {
                sendResponse(exchange, 200, "{\"sequence\": " + submissions.size() + "}");
                return;
            }
            submissions.add(ApiJson.MAPPER
                            .readValue(exchange.getRequestBody(), RunRequest.class)
                            .requestId() + " " + exchange.getRequestURI().getQuery());
            if (submissions.size() == 1) {
                exchange.close();
            } else {
                sendResponse(exchange, 200, RUN_JSON);
            }
        });
        try (var client = new ClusterClient(createClusterFile(url))) {
            assertEquals(
                    7,
                    client.submitRun("request", "graph", Scenario.parseToml("ticks = 1\nmodel.name = 'bfs'"))
                            .runId());
        }
        assertEquals(List.of("request sequence=0", "request sequence=1"), submissions.subList(0, 2));
    }

    @Test
    void registersGraphWithCurrentSequence(@TempDir Path directory) throws IOException {
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, 1)).writeGraph(directory);
        List<String> registrations = new CopyOnWriteArrayList<>();
        String url = startServer(exchange -> {
            if (exchange.getRequestMethod().equals("POST")) {
                registrations.add(exchange.getRequestURI().toString());
            }
            sendResponse(exchange, 200, "{\"sequence\": 5}");
        });
        try (var client = new ClusterClient(createClusterFile(url))) {
            client.registerGraph(GraphDirectory.readManifest(directory));
        }
        assertEquals("/api/v1/graphs?sequence=5", registrations.getFirst());
    }

    @Test
    void repeatsCorruptDownload(@TempDir Path directory) throws IOException {
        var requestCount = new AtomicInteger();
        String url = startServer(exchange ->
                sendResponse(exchange, 200, requestCount.incrementAndGet() == 1 ? "corrupt bytes" : "content"));
        var blob = new BlobRef(DigestUtils.sha256Hex("content"), 7);
        try (var client = new ClusterClient(createClusterFile(url))) {
            client.downloadBlobs(List.of(blob), directory, TransferListener.NONE);
        }
        assertEquals("content", Files.readString(directory.resolve(blob.sha256())));
    }

    @Test
    void avoidsCoordinatorThatIsPartitionedFromWorkers(@TempDir Path directory) throws IOException {
        String partitioned = startServer(exchange -> sendResponse(
                exchange,
                exchange.getRequestURI().getPath().contains("/blobs/") ? 424 : 200,
                "{\"ready\": false, \"reason\": \"No live worker holds 1 of 1 files\"}"));
        String healthy = startServer(exchange -> sendResponse(exchange, 200, READY_JSON));
        var blob = new BlobRef(DigestUtils.sha256Hex(READY_JSON), READY_JSON.length());

        // A client starts with a random coordinator.
        for (int attempt = 0; attempt < 10; attempt++) {
            try (var client = new ClusterClient(createClusterFile(partitioned, healthy))) {
                client.downloadBlobs(List.of(blob), directory, TransferListener.NONE);
                assertEquals(READY_JSON, Files.readString(directory.resolve(blob.sha256())));
                client.getOutputs(7);
                assertTrue(client.getOutputs(7).ready());
            }
            try (var client = new ClusterClient(createClusterFile(partitioned, healthy))) {
                client.requestSnapshot(7, 0);
                assertTrue(client.requestSnapshot(7, 0).ready());
            }
        }
    }

    @Test
    void doesNotDownloadJarForSchemaOfOldRun(@TempDir Path directory) throws IOException {
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, 1)).writeGraph(directory);
        GraphManifest graph = GraphDirectory.readManifest(directory);
        var jar = new BlobRef(DigestUtils.sha256Hex("jar"), 3);
        String scenarioJson = Scenario.parseToml("ticks = 1\nmodel.jar_sha256 = '" + jar.sha256() + "'")
                .toJson();
        String inputsJson = ApiJson.MAPPER.writeValueAsString(new RunInputs(
                graph.graphId(), List.of(new RunInputs.Segment(0, scenarioJson, jar, 7, new byte[0])), -1));
        String url = startServer(exchange -> {
            String path = exchange.getRequestURI().getPath();
            if (path.endsWith("/result-schema")) {
                sendResponse(exchange, 400, "{\"error\": \"no such file\"}");
            } else {
                sendResponse(
                        exchange,
                        200,
                        path.endsWith("/inputs") ? inputsJson : path.contains("/blobs/") ? "jar" : graph.toJson());
            }
        });
        try (var client = new ClusterClient(createClusterFile(url))) {
            String message = assertThrows(InvalidInputException.class, () -> new RunResults(client, 7))
                    .toString();
            assertTrue(message.contains("no such file") && message.contains("--execute-jar"), message);
        }
    }

    @Test
    void namesFailureOfEachCoordinatorAfterRetryTimeout() throws IOException {
        String paused = startServer(_ -> {});
        String isolated = startServer(exchange -> sendResponse(exchange, 503, "{}"));
        try (var client = new ClusterClient(createClusterFile(paused, isolated), Duration.ZERO)) {
            String message = assertThrows(ClusterUnavailableException.class, () -> client.getRun(7))
                    .toString();
            assertTrue(message.contains(paused + ": no response") && message.contains(isolated), message);
        }
    }

    @Test
    void reportsRefusalAsInvalidInput() throws IOException {
        String url = startServer(exchange -> sendResponse(exchange, 404, "{\"error\": \"Run 7 does not exist\"}"));
        try (var client = new ClusterClient(createClusterFile(url))) {
            assertEquals(
                    "Run 7 does not exist",
                    assertThrows(InvalidInputException.class, () -> client.getRun(7))
                            .getMessage());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://coordinator.invalid:7400", "coordinator.invalid:7400", "https://", "not a url"})
    void refusesInvalidOrUnencryptedUrlAtConstruction(String url) {
        assertThrows(InvalidInputException.class, () -> new ClusterClient(createClusterFile(url)));
    }

    /** The ended run has committed tick 12, and its rows after tick 5 are stored only by the third request. */
    @ParameterizedTest
    @CsvSource({"5, 1", "6, 3"})
    void waitsOnlyForTheOutputRowsOfSelectedTicks(
            int lastSelectedTick, int expectedRequestCount, @TempDir Path directory) throws IOException {
        var requestCount = new AtomicInteger();
        String url = startServer(exchange -> {
            boolean isReady = requestCount.incrementAndGet() >= 3;
            var status = new OutputStatus(isReady, "", isReady ? 12 : 5, List.of());
            sendResponse(exchange, 200, ApiJson.MAPPER.writeValueAsString(status));
        });
        GraphManifest manifest = new GraphGenerator(
                        new GeneratorSpec(GeneratorSpec.VERSION, Profile.UNIFORM, 12, 4, 0.2, 1, 1, false, 0, false, 1))
                .writeGraph(directory.resolve("graph"));
        ResultSchema schema = ModelLoader.loadModel(Scenario.parseToml(EPIDEMIC_TOML), manifest, new byte[0]);
        var selection = new ResultSelection("transitions", List.of(OutputFormat.CSV), 0, lastSelectedTick);
        try (var client = new ClusterClient(createClusterFile(url));
                var tables = new OutputTables(
                        directory, new TreeMap<>(Map.of(0, schema)), selection, IdDictionary.EMPTY, 12)) {
            int lastTick = new OutputDownload(client, 7, tables, _ -> schema, directory, TransferListener.NONE)
                    .appendOutputs(12, (_, _) -> {}, _ -> {});
            assertTrue(lastTick >= lastSelectedTick, "lastTick=" + lastTick);
        }
        assertEquals(expectedRequestCount, requestCount.get());
    }

    @Test
    void refusesTableWhoseTicksBecameSuspectDuringTheWaitForItsRows(@TempDir Path directory) {
        String message = assertThrows(IOException.class, () -> writeTransitions(directory, 3, ""))
                .toString();
        assertTrue(message.contains("Tick 3 of run 7 could not be reproduced"), message);
    }

    @Test
    void keepsEveryRequestToTheRunThatFirstHadTheId() throws IOException {
        var submittedAt = new AtomicReference<>("first");
        var queries = new ConcurrentLinkedQueue<String>();
        String url = startServer(exchange -> {
            queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
            sendResponse(
                    exchange,
                    200,
                    "{\"run_id\": 7, \"state\": \"COMPLETED\", \"submitted_at\": \"%s\"}".formatted(submittedAt.get()));
        });
        try (var client = new ClusterClient(createClusterFile(url))) {
            client.getInputs(7);
            submittedAt.set("second");
            client.deleteRun(7);
            assertEquals(
                    2,
                    queries.stream()
                            .filter(query -> query.endsWith("submitted_at=first"))
                            .count());

            var error = assertThrows(IOException.class, () -> client.waitUntil(7, _ -> false));
            assertTrue(error.toString().contains("belongs to another run"), error::toString);
            assertThrows(IOException.class, () -> client.submitRun("new", "graph", Scenario.parseToml(EPIDEMIC_TOML)));
        }
    }

    @Test
    void reportsWhyATableMayLackRows(@TempDir Path directory) throws IOException {
        assertEquals(List.of("Rows may be lost"), writeTransitions(directory, -1, "Rows may be lost"));
    }

    @Test
    void recordsWhyTablesMayLackRowsUntilAllAreReplaced(@TempDir Path directory) throws IOException {
        assertEquals("Rows may be lost", downloadWarning(directory, "Rows may be lost", null));
        assertEquals("Rows may be lost", downloadWarning(directory, "", "transitions"));
        assertEquals("", downloadWarning(directory, "", null));
    }

    @Test
    void writesTableOnlyOnceItsTicksAreVerified(@TempDir Path directory) throws IOException {
        var pending = new VerificationStatus(2, "Ticks are deferred");
        String url = startRunServer(directory, -1, "", pending, pending, new VerificationStatus(9, ""));
        RunStatus status = ApiJson.MAPPER.readValue(
                "{\"state\": \"RUNNING\", \"committed_tick\": 12, \"verified_tick\": 2, \"first_suspect_tick\": -1}",
                RunStatus.class);
        var messages = new ArrayList<String>();
        try (var client = new ClusterClient(createClusterFile(url))) {
            RunResults.WrittenTable table = new RunResults(client, 7)
                    .selectTable("transitions")
                    .selectTicks("0", "8")
                    .writeTable(
                            status,
                            Files.createDirectory(directory.resolve("table")),
                            TransferListener.NONE,
                            messages::add);

            assertEquals(List.of("Ticks are deferred"), messages);
            assertEquals(8, table.extent().lastTick());
        }
    }

    /** Writes the results, or only the table {@code tableName}, and returns the warning of {@code run.json}. */
    private String downloadWarning(Path directory, String outputReason, @Nullable String tableName) throws IOException {
        try (var client = new ClusterClient(createClusterFile(startRunServer(directory, -1, outputReason)))) {
            var _ = new RunResults(client, 7)
                    .selectTable(tableName)
                    .selectTicks("0", "0")
                    .writeResults(directory.resolve("results"), TransferListener.NONE, _ -> {});
        }
        return ApiJson.MAPPER
                .readTree(directory.resolve("results/run.json").toFile())
                .path("warning")
                .asText();
    }

    /** Returns the URL of a server whose run 7 has failed after tick 12. It lists only tick 0, and returns {@code verifications} in turn. */
    private String startRunServer(
            Path directory, int firstSuspectTick, String outputReason, VerificationStatus... verifications)
            throws IOException {
        var verificationQueue = new ArrayDeque<>(List.of(verifications));
        GraphManifest graph =
                new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, 1)).writeGraph(directory.resolve("graph"));
        var segment = new RunInputs.Segment(0, Scenario.parseToml(EPIDEMIC_TOML).toJson(), null, 7, new byte[0]);
        Map<String, String> bodiesByName = Map.of(
                "inputs",
                ApiJson.MAPPER.writeValueAsString(new RunInputs(graph.graphId(), List.of(segment), -1)),
                "outputs",
                ApiJson.MAPPER.writeValueAsString(new OutputStatus(true, outputReason, 12, List.of())),
                "ticks",
                ApiJson.MAPPER.writeValueAsString(List.of(new CommittedTick(0, "0".repeat(16), Map.of(), 0, 0, 1))),
                graph.graphId(),
                graph.toJson(),
                "7",
                "{\"state\": \"FAILED\", \"committed_tick\": 12, \"verified_tick\": 12, \"first_suspect_tick\": "
                        + firstSuspectTick + "}");
        return startServer(exchange -> sendResponse(
                exchange,
                200,
                exchange.getRequestURI().getPath().contains("/verification/")
                        ? ApiJson.MAPPER.writeValueAsString(verificationQueue.remove())
                        : bodiesByName.getOrDefault(
                                exchange.getRequestURI().getPath().replaceFirst(".*/", ""), "{}")));
    }

    /** Returns the messages of a download whose first status has no suspect tick. */
    private List<String> writeTransitions(Path directory, int firstSuspectTick, String outputReason)
            throws IOException {
        String url = startRunServer(directory, firstSuspectTick, outputReason);
        RunStatus earlierStatus = ApiJson.MAPPER.readValue(
                "{\"state\": \"RUNNING\", \"committed_tick\": 12, \"verified_tick\": 12, \"first_suspect_tick\": -1}",
                RunStatus.class);
        try (var client = new ClusterClient(createClusterFile(url))) {
            RunResults results =
                    new RunResults(client, 7).selectTable("transitions").selectTicks("0", "10");
            var messages = new ArrayList<String>();
            var _ = results.writeTable(earlierStatus, directory, TransferListener.NONE, messages::add);
            return messages;
        }
    }

    private String startServer(HttpHandler handler) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", handler);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    private static ClusterFile createClusterFile(String... urls) {
        return new ClusterFile(List.of(urls), "token", null, List.of());
    }
}
