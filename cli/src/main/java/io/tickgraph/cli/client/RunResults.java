package io.tickgraph.cli.client;

import io.tickgraph.api.Counter;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.results.OutputParts;
import io.tickgraph.engine.results.OutputTables;
import io.tickgraph.engine.results.Provenance;
import io.tickgraph.engine.results.ResultDirectory;
import io.tickgraph.engine.results.StateFile;
import io.tickgraph.engine.results.TableColumn;
import io.tickgraph.engine.results.TicksWriter;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.OutputFormat;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.scenario.StoredSchema;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.protocol.state.Archive;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SnapshotStatus;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.CheckpointFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Downloads the committed results of one run, and writes the same files as the reference engine. */
public final class RunResults {
    private static final int MAX_TICKS_PER_REQUEST = 4096;
    private static final int MAX_COUNTERS_PER_REQUEST = 200_000;
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);

    private final ClusterClient client;
    private final long runId;
    private final GraphManifest graph;
    private final NavigableMap<Integer, RunInputs.Segment> segmentsByFirstTick = new TreeMap<>();
    private final NavigableMap<Integer, ResultSchema> schemasByFirstTick = new TreeMap<>();
    private final Provenance provenance;
    private @Nullable String selectedTable;

    /** The last tick in {@code ticks.csv}, and in the output tables, which trail it while the run is in progress. */
    public record Extent(int lastTick, int lastOutputTick) {}

    public RunResults(ClusterClient client, long runId) throws IOException {
        this.client = client;
        this.runId = runId;
        RunInputs inputs = client.getInputs(runId);
        graph = client.getGraphManifest(inputs.graphId());
        Provenance latest = null;
        for (RunInputs.Segment segment : inputs.segments()) {
            Scenario scenario = Scenario.parseJson(segment.scenarioJson());
            segmentsByFirstTick.put(segment.firstTick(), segment);
            schemasByFirstTick.put(
                    segment.firstTick(),
                    segment.resultSchema().length > 0
                            ? StoredSchema.decodeSchema(segment.resultSchema(), graph)
                            : ModelLoader.recoverSchema(scenario, graph, client.downloadModelJar(segment)));
            latest = latest == null
                    ? new Provenance(graph, scenario)
                    : latest.createFork(segment.firstTick() - 1, scenario);
        }
        provenance = Objects.requireNonNull(latest);
    }

    public static Scenario readScenario(ClusterClient client, long runId) throws IOException {
        return Scenario.parseJson(client.getInputs(runId).segments().getLast().scenarioJson());
    }

    /** Makes {@link #writeResults} write only the output table {@code name}, as CSV; null selects all tables. */
    public RunResults selectTable(@Nullable String name) {
        selectedTable = name;
        return this;
    }

    /** Returns the last committed tick; throws if there is none. */
    public int readCommittedTick() throws IOException {
        return getCommittedTick(client.getRun(runId));
    }

    private int getCommittedTick(RunStatus status) throws IOException {
        if (status.committedTick() < 0) {
            throw new IOException("Run " + runId + " is " + status.state() + " and has no committed tick");
        }
        return status.committedTick();
    }

    /**
     * Writes {@code ticks.csv}, the output tables and, last, {@code manifest.json}.
     *
     * @param waitListener receives the reason why the download is delayed
     * @throws IOException if the run has suspect ticks, after writing the earlier ones
     */
    public Extent writeResults(Path outputDirectory, TransferListener listener, Consumer<String> waitListener)
            throws IOException {
        RunStatus status = client.getRun(runId);
        int lastTick = getCommittedTick(status);
        if (status.firstSuspectTick() < 0) {
            return writeFiles(outputDirectory, lastTick, listener, waitListener);
        }
        int lastReproducedTick = Math.min(lastTick, status.firstSuspectTick() - 1);
        if (lastReproducedTick >= 0) {
            writeFiles(outputDirectory, lastReproducedTick, listener, waitListener);
        }
        throw new IOException("Tick " + status.firstSuspectTick() + " of run " + runId + " could not be reproduced, so "
                + (lastReproducedTick < 0 ? "no results" : "only ticks 0.." + lastReproducedTick) + " were written to "
                + outputDirectory + ". Check earlier ticks with 'tickgraph verify' before using them. "
                + status.reason());
    }

    private Extent writeFiles(
            Path outputDirectory, int lastTick, TransferListener listener, Consumer<String> waitListener)
            throws IOException {
        ResultSchema schema = getSchemaAt(Integer.MAX_VALUE);
        List<OutputFormat> formats =
                selectedTable == null ? provenance.scenario().getOutputFormats() : List.of(OutputFormat.CSV);
        Set<String> fileNames =
                selectedTable == null ? OutputTables.listFileNames(schema, formats) : Set.of(selectedTable + ".csv");
        boolean writesIds = schema.rowTables().stream()
                .anyMatch(table -> selectedTable == null || table.name().equals(selectedTable));
        try (var results = ResultDirectory.open(outputDirectory, provenance, fileNames);
                var ticks = new TicksWriter(outputDirectory, schema);
                var downloads = new DownloadDirectory(client, outputDirectory, listener);
                var ids = new DownloadedIds();
                var parts = new DownloadDirectory(client, results.getStagingDirectory(), listener);
                var executor = Executors.newSingleThreadExecutor()) {
            IdDictionary dictionary = writesIds ? ids.downloadDictionary(graph, downloads) : IdDictionary.EMPTY;
            // The download overlaps with opening the database and reading the ticks.
            Future<OutputStatus> outputs =
                    fileNames.isEmpty() ? null : executor.submit(() -> downloadOutputs(parts, waitListener));
            try (var tables = new OutputTables(results.getStagingDirectory(), schema, formats, dictionary)) {
                schemasByFirstTick
                        .headMap(schemasByFirstTick.lastKey())
                        .values()
                        .forEach(tables::addAncestor);
                if (selectedTable != null) {
                    tables.selectTable(selectedTable);
                }
                writeTicks(ticks, listCounterNames(schema), lastTick);
                int lastOutputTick = outputs == null
                        ? lastTick
                        : readOutputParts(tables, BlobTransfers.awaitResult(outputs), parts, lastTick);
                results.commitResults(ticks, tables.commitFiles(lastOutputTick));
                return new Extent(lastTick, lastOutputTick);
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /**
     * Writes the state after {@code tick} to a CSV or Parquet file, and returns its columns.
     * {@code snapshotListener} sees each polled status.
     */
    public List<TableColumn> exportState(
            int tick, Path file, TransferListener listener, Consumer<SnapshotStatus> snapshotListener)
            throws IOException {
        if (!file.toString().matches("(?is).*\\.(csv|parquet)") || Files.isDirectory(file)) {
            throw new InvalidInputException(
                    "Cannot export to " + file + ": expected a file name that ends in .csv or .parquet");
        }
        try (var downloads = new DownloadDirectory(client, file.toAbsolutePath().resolveSibling(""), listener);
                var ids = new DownloadedIds()) {
            var backoff = new Backoff(MAX_POLL_INTERVAL);
            while (true) {
                SnapshotStatus snapshot = client.requestSnapshot(runId, tick);
                snapshotListener.accept(snapshot);
                if (snapshot.ready() && downloads.tryDownload(snapshot.shards())) {
                    return StateFile.mergeCaptures(
                            file,
                            getSchemaAt(tick),
                            extractCaptures(downloads, snapshot.shards()),
                            ids.downloadDictionary(graph, downloads));
                }
                backoff.sleepBeforeRetry();
            }
        }
    }

    GraphManifest getGraph() {
        return graph;
    }

    /** Configures the model under which {@code tick} was executed: in a fork, an ancestor's up to the fork's tick. */
    ModelDefinition loadModelAt(int tick) throws IOException {
        RunInputs.Segment segment =
                Objects.requireNonNull(segmentsByFirstTick.floorEntry(tick)).getValue();
        return ModelLoader.loadModel(
                Scenario.parseJson(segment.scenarioJson()), graph, client.downloadModelJar(segment));
    }

    private ResultSchema getSchemaAt(int tick) {
        return Objects.requireNonNull(schemasByFirstTick.floorEntry(tick)).getValue();
    }

    boolean isFirstTickOfFork(int tick) {
        return tick > 0 && schemasByFirstTick.containsKey(tick);
    }

    /** Returns a non-empty prefix of the committed ticks {@code firstTick..lastTick}. */
    List<CommittedTick> readTickPage(int firstTick, int lastTick) throws IOException {
        int counterCount = Math.max(1, getSchemaAt(lastTick).counters().size());
        int tickCount = Math.clamp(MAX_COUNTERS_PER_REQUEST / counterCount, 1, MAX_TICKS_PER_REQUEST);
        List<CommittedTick> ticks = client.getTicks(runId, firstTick, Math.min(lastTick, firstTick + tickCount - 1));
        if (ticks.isEmpty()) {
            throw new IOException("The cluster reported tick " + lastTick + " of run " + runId
                    + " as committed, but does not return tick " + firstTick);
        }
        return ticks;
    }

    static List<String> listCounterNames(ResultSchema schema) {
        return schema.counters().stream().map(Counter::name).toList();
    }

    /** A counter that a fork adds is 0 in its parent's ticks. */
    private void writeTicks(TicksWriter writer, List<String> counterNames, int lastTick) throws IOException {
        int nextTick = 0;
        while (nextTick <= lastTick) {
            for (CommittedTick tick : readTickPage(nextTick, lastTick)) {
                writer.writeTick(
                        tick.tick(),
                        HexFormat.fromHexDigitsToLong(tick.digest()),
                        counterNames.stream()
                                .mapToLong(name -> tick.counters().getOrDefault(name, 0L))
                                .toArray());
                nextTick++;
            }
        }
    }

    /** Returns the last tick in the tables, which is at most {@code lastTick}. */
    private int readOutputParts(OutputTables tables, OutputStatus outputs, DownloadDirectory downloads, int lastTick)
            throws IOException {
        int lastOutputTick = Math.min(lastTick, outputs.outputTick());
        var reader = new OutputParts(tables);
        for (Archive.OutputPart part : outputs.parts()) {
            try (InputStream content = downloads.openBlob(part.blob())) {
                reader.readPart(content, getSchemaAt(part.firstTick()), Math.min(lastOutputTick, part.lastTick()));
            }
        }
        return lastOutputTick;
    }

    private OutputStatus downloadOutputs(DownloadDirectory downloads, Consumer<String> waitListener)
            throws IOException {
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        Set<String> reportedReasons = new HashSet<>();
        while (true) {
            OutputStatus outputs = client.getOutputs(runId);
            if (outputs.ready()
                    && downloads.tryDownload(outputs.parts().stream()
                            .map(Archive.OutputPart::blob)
                            .toList())) {
                return outputs;
            }
            if (!outputs.reason().isEmpty() && reportedReasons.add(outputs.reason())) {
                waitListener.accept(outputs.reason());
            }
            backoff.sleepBeforeRetry();
        }
    }

    /** Replaces each downloaded checkpoint file with the state capture that it contains. */
    private static List<Path> extractCaptures(DownloadDirectory downloads, List<BlobRef> shards) throws IOException {
        List<Path> captures = new ArrayList<>();
        for (BlobRef blob : shards) {
            Path capture = downloads.getPath(blob).resolveSibling("capture-" + captures.size());
            try (InputStream content = downloads.openBlob(blob)) {
                Files.copy(
                        CheckpointFile.openReader(content, CheckpointFile.SNAPSHOT_RUN_KEY, captures.size())
                                .state(),
                        capture);
            }
            Files.delete(downloads.getPath(blob));
            captures.add(capture);
        }
        return captures;
    }
}
