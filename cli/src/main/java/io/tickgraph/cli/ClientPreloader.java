package io.tickgraph.cli;

import io.tickgraph.cli.client.RunResults;
import io.tickgraph.engine.results.OutputParts;
import io.tickgraph.engine.results.OutputTables;
import io.tickgraph.engine.results.TableWriter;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.scenario.StoredSchema;
import io.tickgraph.graph.GraphJson;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.config.ClusterFile;
import java.lang.invoke.MethodHandles;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/**
 * Loads the libraries that download results on other threads, while the main thread parses its arguments. Loading them
 * one after another takes half of the time of 20 small tables (journal/python-table-reads.md).
 */
final class ClientPreloader {
    private ClientPreloader() {}

    static void startLoading() {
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
