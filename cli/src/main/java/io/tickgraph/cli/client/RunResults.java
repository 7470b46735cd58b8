package io.tickgraph.cli.client;

import io.tickgraph.api.Counter;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.cli.console.ModelOutput;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.results.LockFile;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.ProgressListener;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.StateFile;
import io.tickgraph.results.TableColumn;
import io.tickgraph.results.TableWriter;
import io.tickgraph.results.TicksWriter;
import io.tickgraph.results.WrittenFile;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.OutputFormat;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredSchema;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SnapshotStatus;
import io.tickgraph.server.api.VerificationStatus;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.SnapshotBlob;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Downloads the committed results of one run, and writes the same files as the reference engine. */
public final class RunResults {
    private static final int MAX_TICKS_PER_REQUEST = 4096;
    private static final int MAX_COUNTERS_PER_REQUEST = 200_000;
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration SEAL_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration VERIFICATION_POLL_INTERVAL = Duration.ofSeconds(1);

    private final RunSource source;
    private final long runId;
    private final GraphManifest graph;
    private final NavigableMap<Integer, RunInputs.Segment> segmentsByFirstTick = new TreeMap<>();
    private final NavigableMap<Integer, ResultSchema> schemasByFirstTick = new TreeMap<>();
    private final NavigableMap<Integer, Scenario> scenariosByFirstTick;
    private @Nullable String selectedTable;
    private @Nullable OutputFormat selectedFormat;
    private int firstSelectedTick;
    private int lastSelectedTick = Integer.MAX_VALUE;
    private TransferListener tickListener = TransferListener.NONE;

    /**
     * The ticks in {@code ticks.csv}, and the last of the output tables, which trail it while the run is in progress.
     *
     * @param partialRtTick the last tick whose infections {@code rt} counts, if later ticks will add to its rows
     */
    public record Extent(int firstTick, int lastTick, int lastOutputTick, OptionalInt partialRtTick) {
        /** Returns an empty result if the tables have the final rows of all ticks. */
        public Optional<String> describeMissingRows() {
            List<String> descriptions = new ArrayList<>();
            if (lastOutputTick < lastTick) {
                descriptions.add("the output tables end at tick " + lastOutputTick);
            }
            partialRtTick.ifPresent(tick -> descriptions.add("rt lacks the secondary cases after tick " + tick));
            return descriptions.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", descriptions));
        }
    }

    /** A table's columns, and the ticks that it has. */
    public record WrittenTable(List<TableColumn> columns, Extent extent) {}

    /** The last committed tick, which may be -1, and whether the results end with it. */
    public record Target(int lastTick, boolean isFinal) {}

    public RunResults(RunSource source, long runId) throws IOException {
        this(source, runId, false);
    }

    /** With {@code executesJar}, this process executes the jar of a run that has no stored result schema. */
    public RunResults(RunSource source, long runId, boolean executesJar) throws IOException {
        this.source = source;
        this.runId = runId;
        RunInputs inputs = source.getInputs(runId);
        graph = source.getCachedManifest(inputs.graphId());
        inputs.segments().forEach(segment -> segmentsByFirstTick.put(segment.firstTick(), segment));
        scenariosByFirstTick = inputs.parseLineage();
        var schemasByContent = new HashMap<ByteBuffer, ResultSchema>();
        for (RunInputs.Segment segment : inputs.segments()) {
            ByteBuffer content = ByteBuffer.wrap(segment.resultSchema());
            ResultSchema schema = schemasByContent.get(content);
            if (schema == null || !content.hasRemaining()) {
                schema = readSchema(segment, executesJar);
                schemasByContent.put(content, schema);
            }
            schemasByFirstTick.put(segment.firstTick(), schema);
        }
    }

    private ResultSchema readSchema(RunInputs.Segment segment, boolean executesJar) throws IOException {
        if (segment.resultSchema().length > 0) {
            return StoredSchema.decodeSchema(segment.resultSchema(), graph);
        }
        Scenario scenario = Objects.requireNonNull(scenariosByFirstTick.get(segment.firstTick()));
        if (executesJar || segment.modelJar() == null) {
            byte[] modelJar = source.downloadModelJar(segment);
            return ModelOutput.redirectToStderr(() -> ModelLoader.recoverSchema(scenario, graph, modelJar));
        }
        try {
            return StoredSchema.decodeSchema(source.getResultSchema(runId, segment.firstTick()), graph);
        } catch (InvalidInputException exception) {
            throw new InvalidInputException(
                    "The columns of run " + runId + " follow from its jar, which the coordinator could not configure: "
                            + exception.getMessage() + "\nWith --execute-jar, 'results' and 'export' execute the jar on"
                            + " this machine, with your permissions.",
                    exception);
        }
    }

    public static Scenario readScenario(RunSource source, long runId) throws IOException {
        return Scenario.parseJson(source.getInputs(runId).segments().getLast().scenarioJson());
    }

    /** Makes {@link #writeResults} write only the output table {@code name}, by default as CSV; null selects all tables. */
    public RunResults selectTable(@Nullable String name) {
        selectedTable = name;
        return this;
    }

    /** Sets the format of the output tables; null selects the scenario's formats. */
    public RunResults selectFormat(@Nullable OutputFormat format) {
        selectedFormat = format;
        return this;
    }

    /** Keeps only the rows from and to a tick or a date, both included; null is no limit. */
    public RunResults selectTicks(@Nullable String from, @Nullable String to) {
        TickCalendar calendar = getSchemaAt(Integer.MAX_VALUE).calendar();
        long firstTick = from == null
                ? 0
                : TickCalendar.parseTick(from, calendar, cause -> new InvalidInputException("--from: " + cause));
        long lastTick = to == null
                ? Long.MAX_VALUE
                : TickCalendar.parseLastTick(to, calendar, cause -> new InvalidInputException("--to: " + cause));
        if (firstTick < 0) {
            throw new InvalidInputException("--from " + from + " is tick " + firstTick + ", before the run starts");
        }
        if (lastTick < firstTick) {
            throw new InvalidInputException(
                    "--to " + to + " is tick " + lastTick + ", before the first selected tick " + firstTick);
        }
        firstSelectedTick = Math.clamp(firstTick, 0, Integer.MAX_VALUE);
        lastSelectedTick = Math.clamp(lastTick, 0, Integer.MAX_VALUE);
        return this;
    }

    /** {@code listener} receives the last tick in {@code ticks.csv} so far, and the last that it will have. */
    public RunResults setTickListener(TransferListener listener) {
        tickListener = listener;
        return this;
    }

    /** Returns the last committed tick; throws if there is none. */
    public int readCommittedTick() throws IOException {
        return getCommittedTick(source.getRun(runId));
    }

    private int getCommittedTick(RunStatus status) throws IOException {
        if (status.committedTick() < 0) {
            throw new IOException("Run " + runId + " is " + status.state() + " and has no committed tick");
        }
        return status.committedTick();
    }

    /**
     * Writes {@code ticks.csv}, the output tables, the model jars, {@code run.json} and, last, {@code manifest.json}.
     *
     * @param waitListener receives the reason why the download is delayed
     * @throws IOException if the run has suspect ticks, after writing the earlier ones
     */
    public Extent writeResults(Path outputDirectory, TransferListener listener, Consumer<String> waitListener)
            throws IOException {
        try (OutputDirectory output = lockOutput(outputDirectory)) {
            return writeResults(output, listener, waitListener);
        }
    }

    /** Creates and locks {@code outputDirectory}, unless the selection is invalid. */
    public OutputDirectory lockOutput(Path outputDirectory) throws IOException {
        var _ = listFileNames();
        checkSelectedTicks(source.getRun(runId));
        return OutputDirectory.lockDirectory(outputDirectory, OutputDirectory.Kind.RUN);
    }

    /** Like {@link #writeResults(Path, TransferListener, Consumer)}, for a directory that the caller has locked. */
    public Extent writeResults(
            OutputDirectory outputDirectory, TransferListener listener, Consumer<String> waitListener)
            throws IOException {
        int lastTick = awaitVerifiedTicks(source.getRun(runId), waitListener);
        RunStatus status = source.getRun(runId);
        if (status.firstSuspectTick() < 0) {
            return followRun(status, outputDirectory, () -> new Target(lastTick, true), listener, waitListener);
        }
        int lastReproducedTick = Math.min(lastTick, status.firstSuspectTick() - 1);
        String writtenTicks = "no results";
        String missingRows = "";
        if (lastReproducedTick >= firstSelectedTick) {
            Extent extent = followRun(
                    status, outputDirectory, () -> new Target(lastReproducedTick, true), listener, waitListener);
            writtenTicks = "only ticks " + extent.firstTick() + ".." + extent.lastTick();
            missingRows =
                    extent.describeMissingRows().map(text -> " (" + text + ")").orElse("");
        }
        throw new IOException("Tick " + status.firstSuspectTick() + " of run " + runId + " could not be reproduced, so "
                + writtenTicks + " were written to "
                + outputDirectory.getPath() + missingRows
                + ". Check earlier ticks with 'tickgraph verify' before using them. "
                + status.reason());
    }

    /**
     * Writes only the file of the selected table, as of {@code status}, to the empty {@code directory}. Throws if
     * the run has suspect ticks, or if the table would lack committed ticks of a range whose end was selected.
     *
     * @param waitListener receives the reason why the download is delayed, or why rows may be missing
     */
    public WrittenTable writeTable(
            RunStatus status, Path directory, TransferListener listener, Consumer<String> waitListener)
            throws IOException {
        int lastTick = awaitVerifiedTicks(status, waitListener);
        checkNoSuspectTicks(status.verifiedTick() < status.committedTick() ? source.getRun(runId) : status);
        int expectedTick = Math.min(lastTick, lastSelectedTick);
        if (lastSelectedTick < Integer.MAX_VALUE) {
            awaitOutputTick(expectedTick, status);
        }
        WrittenTables tables =
                streamTables(directory, () -> new Target(lastTick, true), _ -> {}, listener, waitListener);
        return new WrittenTable(
                tables.filesByName().values().iterator().next().columns(),
                new Extent(
                        firstSelectedTick,
                        expectedTick,
                        Math.min(tables.lastTick(), expectedTick),
                        tables.findPartialRtTick()));
    }

    /** Waits until the selected ticks of {@code status} are verified or suspect. Returns the last that the results may depend on. */
    private int awaitVerifiedTicks(RunStatus status, Consumer<String> waitListener) throws IOException {
        int committedTick = checkSelectedTicks(status);
        if (status.verifiedTick() == committedTick) {
            return committedTick;
        }
        var backoff = new Backoff(VERIFICATION_POLL_INTERVAL);
        String reportedReason = "";
        while (true) {
            VerificationStatus verification =
                    source.requestVerification(runId, Math.min(committedTick, lastSelectedTick));
            if (verification.reason().isEmpty()) {
                return Math.min(committedTick, verification.settledTick());
            }
            if (!verification.reason().equals(reportedReason)) {
                reportedReason = verification.reason();
                waitListener.accept(reportedReason);
            }
            backoff.sleepBeforeRetry();
        }
    }

    private void checkNoSuspectTicks(RunStatus status) throws IOException {
        if (status.hasSuspectTicks()) {
            throw new IOException("Tick " + status.firstSuspectTick() + " of run " + runId
                    + " could not be reproduced. " + status.reason());
        }
    }

    /** The rows of a committed tick become available when their part is sealed. */
    private void awaitOutputTick(int tick, RunStatus status) throws IOException {
        if (status.hasSucceeded()) {
            return;
        }
        int outputTick = SealWait.waitForOutputTick(
                tick,
                () -> source.getOutputs(runId).outputTick(),
                () -> source.getRun(runId).committedTick(),
                SEAL_TIMEOUT);
        checkNoSuspectTicks(source.getRun(runId));
        if (outputTick < tick) {
            throw new IOException("The output tables of run " + runId + " end at tick " + outputTick
                    + ", before the selected tick " + tick
                    + ". Select an earlier last tick, or repeat this later.");
        }
    }

    /** Returns the last committed tick; throws if it precedes the selection. */
    private int checkSelectedTicks(RunStatus status) throws IOException {
        int lastTick = getCommittedTick(status);
        if (lastTick < firstSelectedTick) {
            throw new InvalidInputException("--from is tick " + firstSelectedTick + ", but run " + runId
                    + " has committed only ticks 0.." + lastTick);
        }
        return lastTick;
    }

    /**
     * Like {@link #writeResults}, but advances to one target after another, and completes the files at the final one.
     * The caller checks for suspect ticks.
     */
    public Extent followRun(
            RunStatus status,
            OutputDirectory outputDirectory,
            IOSupplier<Target> targets,
            TransferListener listener,
            Consumer<String> waitListener)
            throws IOException {
        try (var results = ResultDirectory.open(
                        outputDirectory, downloadProvenance(), describeRun(status), listFileNames());
                var ticks =
                        new TicksWriter(outputDirectory.getPath(), getSchemaAt(Integer.MAX_VALUE), firstSelectedTick)) {
            WrittenTables tables = streamTables(
                    results.getStagingDirectory(),
                    targets,
                    target -> writeTicks(ticks, Math.min(target.lastTick(), lastSelectedTick)),
                    listener,
                    waitListener);
            results.setWarning(tables.warning());
            results.commitResults(ticks, tables.filesByName());
            return new Extent(
                    firstSelectedTick,
                    ticks.getLastTick(),
                    Math.min(tables.lastTick(), lastSelectedTick),
                    tables.findPartialRtTick());
        }
    }

    private static RunDetails describeRun(RunStatus status) {
        return new RunDetails(
                status.runId(),
                status.parentRunId() < 0 ? null : status.parentRunId(),
                status.name(),
                status.owner(),
                status.scenarioName(),
                status.overrides(),
                status.submittedAt());
    }

    private record WrittenTables(Map<String, WrittenFile> filesByName, int lastTick, boolean endsRun, String warning) {
        OptionalInt findPartialRtTick() {
            return !endsRun && filesByName.keySet().stream().anyMatch(name -> name.startsWith("rt."))
                    ? OptionalInt.of(lastTick)
                    : OptionalInt.empty();
        }
    }

    /** {@code targetListener} is called before the tables advance to a target. */
    private WrittenTables streamTables(
            Path directory,
            IOSupplier<Target> targets,
            IOConsumer<Target> targetListener,
            TransferListener listener,
            Consumer<String> waitListener)
            throws IOException {
        List<ResultSchema> lineage = List.copyOf(schemasByFirstTick.values());
        ResultSelection selection = createSelection(lastSelectedTick);
        boolean hasFiles = !listFileNames().isEmpty();
        boolean writesIds =
                lineage.getLast().rowTables().stream().anyMatch(table -> selection.containsTable(table.name()));
        try (var idFiles = new DownloadDirectory(source, directory, listener);
                var ids = new DownloadedIds()) {
            IdDictionary dictionary = writesIds ? ids.downloadDictionary(graph, idFiles) : IdDictionary.EMPTY;
            try (var tables =
                    new OutputTables(directory, schemasByFirstTick, selection, dictionary, graph.vertexCount())) {
                var download = new OutputDownload(source, runId, tables, this::getSchemaAt, directory, listener);
                OutputDownload.Precondition hasSpace = (parts, lastTick) -> new SizeEstimate(
                                source, schemasByFirstTick, createSelection(lastTick), dictionary, graph.vertexCount())
                        .checkSpace(
                                parts, directory, Files.getFileStore(directory).getUsableSpace());
                while (true) {
                    Target target = targets.get();
                    try {
                        targetListener.accept(target);
                        int lastOutputTick = hasFiles
                                ? download.appendOutputs(target.lastTick(), hasSpace, waitListener)
                                : target.lastTick();
                        if (target.isFinal()) {
                            boolean endsRun = endsRun(lastOutputTick);
                            return new WrittenTables(
                                    tables.commitFiles(lastOutputTick, endsRun),
                                    lastOutputTick,
                                    endsRun,
                                    download.getWarning());
                        }
                    } catch (ClusterUnavailableException exception) {
                        if (target.isFinal()) {
                            throw exception;
                        }
                    }
                }
            }
        }
    }

    private boolean endsRun(int tick) throws IOException {
        if (tick == scenariosByFirstTick.lastEntry().getValue().getFinalTick()) {
            return true;
        }
        RunStatus status = source.getRun(runId);
        return status.state().isTerminal() && tick >= status.committedTick();
    }

    private Set<String> listFileNames() {
        return OutputTables.listFileNames(List.copyOf(schemasByFirstTick.values()), createSelection(lastSelectedTick));
    }

    private ResultSelection createSelection(int lastTick) {
        List<OutputFormat> defaultFormats = selectedTable == null
                ? scenariosByFirstTick.lastEntry().getValue().getOutputFormats()
                : List.of(OutputFormat.CSV);
        return new ResultSelection(
                selectedTable,
                selectedFormat == null ? defaultFormats : List.of(selectedFormat),
                firstSelectedTick,
                Math.min(lastTick, lastSelectedTick));
    }

    /**
     * Writes the state after {@code tick} to a CSV or Parquet file, and returns its columns.
     * {@code snapshotListener} sees each polled status.
     */
    public List<TableColumn> exportState(
            int tick,
            Path file,
            TransferListener listener,
            ProgressListener writeListener,
            Consumer<SnapshotStatus> snapshotListener)
            throws IOException {
        checkExportFile(file);
        TableWriter.preloadEncoder(file);
        try (var _ = LockFile.lockOutputFile(file);
                var downloads =
                        new DownloadDirectory(source, file.toAbsolutePath().resolveSibling(""), listener);
                var ids = new DownloadedIds()) {
            var backoff = new Backoff(MAX_POLL_INTERVAL);
            while (true) {
                SnapshotStatus snapshot = source.requestSnapshot(runId, tick);
                snapshotListener.accept(snapshot);
                if (snapshot.ready() && downloads.tryDownload(snapshot.shards())) {
                    return StateFile.mergeCaptures(
                            file,
                            getSchemaAt(tick),
                            extractCaptures(downloads, snapshot.shards()),
                            ids.downloadDictionary(graph, downloads),
                            writeListener);
                }
                backoff.sleepBeforeRetry();
            }
        }
    }

    public static void checkExportFile(Path file) throws IOException {
        if (!file.toString().matches("(?is).*\\.(csv|parquet)") || Files.isDirectory(file)) {
            throw new InvalidInputException(
                    "Cannot export to " + file + ": expected a file name that ends in .csv or .parquet");
        }
        OutputDirectory.checkFileUnlisted(file);
    }

    GraphManifest getGraph() {
        return graph;
    }

    /** Returns the run's inputs with their jars. The loss of a jar must not make the stored results unavailable. */
    Provenance downloadProvenance() throws IOException {
        var scenarios = new TreeMap<>(scenariosByFirstTick);
        var jarsByBlob = new HashMap<BlobRef, byte[]>();
        for (var entry : scenarios.entrySet()) {
            RunInputs.Segment segment = Objects.requireNonNull(segmentsByFirstTick.get(entry.getKey()));
            try {
                if (segment.modelJar() != null) {
                    if (!jarsByBlob.containsKey(segment.modelJar())) {
                        jarsByBlob.put(segment.modelJar(), source.downloadModelJar(segment));
                    }
                    entry.setValue(
                            entry.getValue().withModelJar(Objects.requireNonNull(jarsByBlob.get(segment.modelJar()))));
                }
            } catch (MissingBlobException exception) {
                System.err.println(
                        "The model jar, which 'tickgraph verify' needs, is unavailable: " + exception.getMessage());
            }
        }
        return Provenance.createForLineage(graph, scenarios);
    }

    private ResultSchema getSchemaAt(int tick) {
        return Objects.requireNonNull(schemasByFirstTick.floorEntry(tick)).getValue();
    }

    /** Returns a non-empty prefix of the committed ticks {@code firstTick..lastTick}. */
    List<CommittedTick> readTickPage(int firstTick, int lastTick) throws IOException {
        int counterCount = Math.max(1, getSchemaAt(lastTick).counters().size());
        int tickCount = Math.clamp(MAX_COUNTERS_PER_REQUEST / counterCount, 1, MAX_TICKS_PER_REQUEST);
        List<CommittedTick> ticks = source.getTicks(runId, firstTick, Math.min(lastTick, firstTick + tickCount - 1));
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
    private void writeTicks(TicksWriter writer, int lastTick) throws IOException {
        List<String> counterNames = listCounterNames(getSchemaAt(Integer.MAX_VALUE));
        while (writer.getLastTick() < lastTick) {
            for (CommittedTick tick : readTickPage(writer.getLastTick() + 1, lastTick)) {
                writer.writeTick(
                        tick.tick(),
                        HexFormat.fromHexDigitsToLong(tick.digest()),
                        counterNames.stream()
                                .mapToLong(name -> tick.counters().getOrDefault(name, 0L))
                                .toArray());
            }
            writer.flush();
            tickListener.reportProgress(writer.getLastTick(), lastTick);
        }
    }

    /** Replaces each downloaded checkpoint file with the state capture that it contains. */
    private static List<Path> extractCaptures(DownloadDirectory downloads, List<BlobRef> shards) throws IOException {
        List<Path> captures = new ArrayList<>();
        for (BlobRef blob : shards) {
            Path capture = downloads.getPath(blob).resolveSibling("capture-" + captures.size());
            try (InputStream content = downloads.openBlob(blob)) {
                Files.copy(SnapshotBlob.openReader(content, captures.size()).state(), capture);
            }
            Files.delete(downloads.getPath(blob));
            captures.add(capture);
        }
        return captures;
    }
}
