package io.tickgraph.cli.client;

import io.tickgraph.api.Counter;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.results.ManifestFile;
import io.tickgraph.engine.results.OutputParts;
import io.tickgraph.engine.results.OutputTables;
import io.tickgraph.engine.results.StateFile;
import io.tickgraph.engine.results.TicksWriter;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.OutputFormat;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.GraphManifest;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Downloads the committed results of one run, and writes the same files as the reference engine. */
public final class RunResults {
    private static final int TICKS_PER_REQUEST = 4096;
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);

    private final ClusterClient client;
    private final long runId;
    private final GraphManifest graph;
    private final NavigableMap<Integer, ModelDefinition> modelsByFirstTick = new TreeMap<>();
    private final Scenario scenario;
    private @Nullable String selectedTable;

    /** The last tick in {@code ticks.csv}, and in the output tables, which trail it while the run is in progress. */
    public record Extent(int lastTick, int lastOutputTick) {}

    public RunResults(ClusterClient client, long runId) throws IOException {
        this.client = client;
        this.runId = runId;
        RunInputs inputs = client.getInputs(runId);
        graph = client.getGraphManifest(inputs.graphId());
        for (RunInputs.Segment segment : inputs.segments()) {
            modelsByFirstTick.put(
                    segment.firstTick(),
                    ModelLoader.loadModel(
                            Scenario.parseJson(segment.scenarioJson()), graph, client.downloadModelJar(segment)));
        }
        scenario = Scenario.parseJson(inputs.segments().getLast().scenarioJson());
    }

    /** Makes {@link #writeResults} write only the output table {@code name}, as CSV; null selects all tables. */
    public RunResults selectTable(@Nullable String name) {
        selectedTable = name;
        return this;
    }

    /** Returns the last committed tick; throws if there is none. */
    public int readCommittedTick() throws IOException {
        RunStatus status = client.getRun(runId);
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
        int lastTick = readCommittedTick();
        RunStatus status = client.getRun(runId);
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
        ModelDefinition model = getModelAt(Integer.MAX_VALUE);
        long finalDigest = writeTicks(outputDirectory, listCounterNames(model), lastTick);
        int lastOutputTick = selectedTable == null
                        && model.rowTables().isEmpty()
                        && model.counterTables().isEmpty()
                ? lastTick
                : writeTables(outputDirectory, lastTick, listener, waitListener);
        ManifestFile.writeManifest(outputDirectory, scenario, graph, lastTick, finalDigest);
        return new Extent(lastTick, lastOutputTick);
    }

    /** Writes the state after {@code tick} to a CSV or Parquet file. {@code snapshotListener} sees each polled status. */
    public void exportState(int tick, Path file, TransferListener listener, Consumer<SnapshotStatus> snapshotListener)
            throws IOException {
        if (!file.toString().matches("(?is).*\\.(csv|parquet)") || Files.isDirectory(file)) {
            throw new InvalidInputException(
                    "Cannot export to " + file + ": expected a file name that ends in .csv or .parquet");
        }
        try (var downloads = new DownloadDirectory(client, file.toAbsolutePath().resolveSibling(""), listener)) {
            var backoff = new Backoff(MAX_POLL_INTERVAL);
            while (true) {
                SnapshotStatus snapshot = client.requestSnapshot(runId, tick);
                snapshotListener.accept(snapshot);
                if (snapshot.ready() && downloads.tryDownload(snapshot.shards())) {
                    StateFile.mergeCaptures(file, getModelAt(tick), extractCaptures(downloads, snapshot.shards()));
                    return;
                }
                backoff.sleepBeforeRetry();
            }
        }
    }

    GraphManifest getGraph() {
        return graph;
    }

    /** Returns the model under which {@code tick} was executed: in a fork, an ancestor's up to the fork's tick. */
    ModelDefinition getModelAt(int tick) {
        return Objects.requireNonNull(modelsByFirstTick.floorEntry(tick)).getValue();
    }

    boolean isFirstTickOfFork(int tick) {
        return tick > 0 && modelsByFirstTick.containsKey(tick);
    }

    /** Returns a non-empty prefix of the committed ticks {@code firstTick..lastTick}. */
    List<CommittedTick> readTickPage(int firstTick, int lastTick) throws IOException {
        List<CommittedTick> ticks =
                client.getTicks(runId, firstTick, Math.min(lastTick, firstTick + TICKS_PER_REQUEST - 1));
        if (ticks.isEmpty()) {
            throw new IOException("The cluster reported tick " + lastTick + " of run " + runId
                    + " as committed, but does not return tick " + firstTick);
        }
        return ticks;
    }

    static List<String> listCounterNames(ModelDefinition model) {
        return model.counters().stream().map(Counter::name).toList();
    }

    /** Returns the digest of {@code lastTick}. A counter that a fork adds is 0 in its parent's ticks. */
    private long writeTicks(Path outputDirectory, List<String> counterNames, int lastTick) throws IOException {
        long digest = 0;
        try (var writer = new TicksWriter(outputDirectory, counterNames)) {
            int nextTick = 0;
            while (nextTick <= lastTick) {
                for (CommittedTick tick : readTickPage(nextTick, lastTick)) {
                    digest = HexFormat.fromHexDigitsToLong(tick.digest());
                    writer.writeTick(
                            tick.tick(),
                            digest,
                            counterNames.stream()
                                    .mapToLong(name -> tick.counters().getOrDefault(name, 0L))
                                    .toArray());
                    nextTick++;
                }
            }
            writer.commitFile();
        }
        return digest;
    }

    /** Returns the last tick in the tables, which is at most {@code lastTick}. */
    private int writeTables(
            Path outputDirectory, int lastTick, TransferListener listener, Consumer<String> waitListener)
            throws IOException {
        List<OutputFormat> formats = selectedTable == null ? scenario.getOutputFormats() : List.of(OutputFormat.CSV);
        try (var downloads = new DownloadDirectory(client, outputDirectory, listener);
                var tables = new OutputTables(outputDirectory, getModelAt(Integer.MAX_VALUE), formats)) {
            modelsByFirstTick.headMap(modelsByFirstTick.lastKey()).values().forEach(tables::addAncestor);
            if (selectedTable != null) {
                tables.selectTable(selectedTable);
            }
            OutputStatus outputs = downloadOutputs(downloads, waitListener);
            int lastOutputTick = Math.min(lastTick, outputs.outputTick());
            var reader = new OutputParts(tables);
            for (Archive.OutputPart part : outputs.parts()) {
                try (InputStream content = downloads.openBlob(part.blob())) {
                    reader.readPart(content, getModelAt(part.firstTick()), Math.min(lastOutputTick, part.lastTick()));
                }
            }
            tables.commitFiles(lastOutputTick);
            return lastOutputTick;
        }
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
