package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.sun.net.httpserver.HttpServer;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuspectResultsTest {
    private static final String GRAPH_ID = "01234567";

    @Test
    void discardsResultsWhileTheLatestAttemptIsSuspect(@TempDir Path directory) throws IOException {
        var store = new RunStore(directory, "graph");
        RunTask task = store.createTask(
                Scenario.parseToml("ticks = 1\nmodel.name = 'bfs'"), Optional.empty(), ScenarioSource.NONE);
        Path manifest =
                Files.createFile(Files.createDirectories(task.directory()).resolve("manifest.json"));

        var statuses = new CopyOnWriteArrayList<>(List.of(createStatus(task, 1, 5)));
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/api/v1/runs", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write(ApiJson.MAPPER.writeValueAsBytes(statuses));
                    }
                });
        server.start();
        List<String> urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
        try (var client = new ClusterClient(new ClusterFile(urls, "token", null, List.of()))) {
            var backend = new ClusterBackend(client, GRAPH_ID, () -> {}, _ -> {}, "id", RunLabels.NONE, _ -> {}, 1);

            store.discardResults(backend.findSuspectTasks().keySet());
            assertFalse(Files.exists(manifest));

            statuses.add(createStatus(task, 2, -1));
            assertEquals(Map.of(), backend.findSuspectTasks());
        } finally {
            server.stop(0);
        }
    }

    private static Map<String, Object> createStatus(RunTask task, int attempt, int firstSuspectTick) {
        String requestId = "sweep-id-" + task.hash() + "-" + GRAPH_ID + "-" + attempt;
        return Map.of(
                "run_id",
                attempt,
                "state",
                "COMPLETED",
                "reason",
                "",
                "submitted_at",
                "2027-01-01T00:00:00Z",
                "request_id",
                requestId,
                "first_suspect_tick",
                firstSuspectTick);
    }
}
