package io.tickgraph.cli;

import io.tickgraph.cli.client.RunResults;
import io.tickgraph.graph.GraphJson;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.results.OutputParts;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.TableWriter;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredSchema;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.GraphStatus;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunRequest;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.config.ClusterFile;
import java.lang.invoke.MethodHandles;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLEngine;

/**
 * Loads the libraries that a command needs on other threads, while the main thread parses its arguments. Loading them one
 * after another takes half of the time of 20 small tables (journal/python-table-reads.md) or of a submission
 * (journal/first-commit.md).
 */
final class ClientPreloader {
    private ClientPreloader() {}

    static void startLoading(String commandName) {
        switch (commandName) {
            case ServeTablesCommand.NAME -> loadDownloadLibraries();
            case "run" -> loadSubmissionLibraries();
            default -> {}
        }
    }

    private static void loadSubmissionLibraries() {
        startTask(() -> {
            HttpClient client = HttpClient.newBuilder().build();
            // The first message of a handshake loads the key exchanges.
            SSLEngine engine = client.sslContext().createSSLEngine();
            engine.setUseClientMode(true);
            return engine.wrap(
                    ByteBuffer.allocate(0),
                    ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
        });
        startTask(() -> {
            for (Class<?> type : List.of(GraphManifest.class, ClusterFile.class, GraphStatus.class, RunStatus.class)) {
                var _ = ApiJson.MAPPER.readerFor(type);
            }
            return ApiJson.MAPPER.writerFor(RunRequest.class);
        });
        startTask(() -> Scenario.parseToml("seed = 0\nticks = 1\nmodel = { name = \"epidemic\" }"));
    }

    private static void loadDownloadLibraries() {
        startTask(() -> HttpClient.newBuilder().build());
        startTask(() -> {
            for (Class<?> type : List.of(ClusterFile.class, RunInputs.class, RunStatus.class, OutputStatus.class)) {
                var _ = ApiJson.MAPPER.readerFor(type);
            }
            return ApiJson.MAPPER.writerFor(ServeTablesCommand.Response.class);
        });
        startTask(() -> {
            Scenario.parseJson("{\"seed\": 0, \"ticks\": 1, \"model\": {\"name\": \"epidemic\"}}");
            TableWriter.preloadEncoder(Path.of("table.csv"));
            for (Class<?> type : List.of(
                    RunResults.class, GraphManifest.class, GraphJson.class, StoredSchema.class, OutputTables.class)) {
                MethodHandles.publicLookup().ensureInitialized(type);
            }
            return new OutputParts(List.of());
        });
    }

    /** The result is discarded. A failure recurs when the command needs the library, and is reported then. */
    private static void startTask(Callable<?> task) {
        Thread.ofPlatform().daemon().name("preload").start(new FutureTask<>(task));
    }
}
