package io.tickgraph.cli.client;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.tickgraph.api.ResultSchema;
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
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputDownloadTest {
    private static final String SCENARIO = """
            ticks = 12
            [model]
            name = "epidemic"
            states = ["S", "I"]
            seeds = [{ state = "I", fraction = 0.5 }]
            outputs = { transitions = true }
            """;

    @Test
    void refusesOutputsThatEndBeforeANewSuspectTick(@TempDir Path directory) throws IOException {
        String outputsJson = ApiJson.MAPPER.writeValueAsString(new OutputStatus(true, "", 2, List.of()));
        String runJson = "{\"state\": \"CANCELLED\", \"committed_tick\": 12, \"first_suspect_tick\": 3}";
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
                    byte[] body = (exchange.getRequestURI().getPath().endsWith("/outputs") ? outputsJson : runJson)
                            .getBytes(StandardCharsets.UTF_8);
                    try (exchange) {
                        exchange.sendResponseHeaders(200, body.length);
                        exchange.getResponseBody().write(body);
                    }
                });
        GraphManifest graph =
                new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, 1)).writeGraph(directory.resolve("graph"));
        ResultSchema schema = ModelLoader.loadModel(Scenario.parseToml(SCENARIO), graph, new byte[0]);
        var selection = new ResultSelection("transitions", List.of(OutputFormat.CSV), 0, 12);
        server.start();
        try (var client = new ClusterClient(createClusterFile(
                        "http://127.0.0.1:" + server.getAddress().getPort()));
                var tables = new OutputTables(
                        directory, new TreeMap<>(Map.of(0, schema)), selection, IdDictionary.EMPTY, 100)) {
            var download = new OutputDownload(client, 7, tables, _ -> schema, directory, TransferListener.NONE);
            var error = assertThrows(IOException.class, () -> download.appendOutputs(12, (_, _) -> {}, _ -> {}));
            assertTrue(error.toString().contains("Tick 3 of run 7 could not be reproduced"), error::toString);
        } finally {
            server.stop(0);
        }
    }

    private static ClusterFile createClusterFile(String... urls) {
        return new ClusterFile(List.of(urls), "token", null, List.of());
    }
}
