package io.tickgraph.results;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.scenario.OutputSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;

/**
 * Writes a model's output tables as a stream. Several ticks are decoded and sorted in parallel, and then appended in
 * order, so the files depend on neither the sharding nor the thread count. Tables are matched by name, so that a fork's
 * files can include the output of each ancestor that {@link io.tickgraph.api.ModelDefinition#checkTablesOf} accepts.
 * Not thread-safe.
 */
public final class OutputTables implements AutoCloseable {
    /** Decoded rows are up to 8 times larger, and sorting copies them. */
    private static final long MAX_PENDING_BYTES = Runtime.getRuntime().maxMemory() / 128;

    private static final int MIN_PARALLEL_ROW_COUNT = 1 << 13;

    private final Path outputDirectory;
    private final ResultSelection selection;
    private final IdDictionary ids;
    private final List<OpenTable> tables = new ArrayList<>();
    private final Deque<PendingTick> pendingTicks = new ArrayDeque<>();
    private long maxTickHeapBytes = Runtime.getRuntime().maxMemory() / 8;
    private long pendingBytes;
    private int lastAppendedTick = -1;

    // The sums over the written ticks.
    private long totalHeapBytes;
    private long totalSpillBytes;

    private record PendingTick(int tick, long encodedBytes, TickRows rows, CompletableFuture<Void> sort) {}

    /** @param schemasByFirstTick the schemas of a fork's ancestors, then the run's own */
    public OutputTables(
            Path outputDirectory,
            NavigableMap<Integer, ? extends ResultSchema> schemasByFirstTick,
            ResultSelection selection,
            IdDictionary ids,
            long vertexCount)
            throws IOException {
        this.outputDirectory = outputDirectory;
        this.selection = selection;
        this.ids = ids;
        List<ResultSchema> lineage = List.copyOf(schemasByFirstTick.values());
        ResultSchema schema = lineage.getLast();
        var tablesByName = new HashMap<String, ResultTable>();
        schema.rowTables().forEach(table -> tablesByName.put(table.name(), new RowResultTable(table, ids)));
        schema.counterTables()
                .forEach(table -> tablesByName.put(
                        table.name(),
                        new CounterResultTable(
                                table,
                                selection.lastTick(),
                                tick -> hasCounterTable(schemasByFirstTick, tick, table.name()))));
        findTransitions(lineage)
                .ifPresent(lists ->
                        tablesByName.putIfAbsent(ReproductionTable.NAME, new ReproductionTable(lists, vertexCount)));
        try {
            for (var entry : tablesByName.entrySet()) {
                if (selection.containsTable(entry.getKey())) {
                    List<Path> files = selection.listFileNames(entry.getKey()).stream()
                            .map(outputDirectory::resolve)
                            .toList();
                    tables.add(new OpenTable(entry.getValue(), files, new DateColumn(schema.calendar())));
                }
            }
        } catch (IOException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    public static Set<String> listTableNames(List<? extends ResultSchema> lineage) {
        var names = new TreeSet<String>();
        lineage.getLast().rowTables().stream().map(RowTable::name).forEach(names::add);
        lineage.getLast().counterTables().stream().map(CounterTable::name).forEach(names::add);
        findTransitions(lineage).ifPresent(_ -> names.add(ReproductionTable.NAME));
        return names;
    }

    /** Returns the names of the files of {@code selection}; throws if it names a table that the run lacks. */
    public static Set<String> listFileNames(List<? extends ResultSchema> lineage, ResultSelection selection) {
        Set<String> names = listTableNames(lineage);
        if (selection.tableName() != null && !names.contains(selection.tableName())) {
            throw new InvalidInputException("The run has no table '" + selection.tableName()
                    + "'; its output tables are "
                    + names.stream().map(other -> "'" + other + "'").toList());
        }
        return names.stream()
                .filter(selection::containsTable)
                .flatMap(name -> selection.listFileNames(name).stream())
                .collect(Collectors.toSet());
    }

    /** Returns the names of the model's tables whose output in {@code firstTick..lastTick} the files depend on. */
    public Set<String> listRequiredTables(int firstTick, int lastTick) {
        return tables.stream()
                .filter(open -> open.table.dependsOnTicks(selection, firstTick, lastTick))
                .map(open -> open.table.getSourceName())
                .collect(Collectors.toSet());
    }

    /**
     * Appends the whole output of {@code tick}, which {@code source} passes to a sink before this method returns. Ticks
     * must ascend. Those without output may be skipped.
     */
    public void appendTick(int tick, Consumer<OutputSink> source) throws IOException {
        TickRows rows = createTickRows(tick);
        try {
            source.accept(rows);
        } catch (UncheckedIOException exception) {
            rows.close();
            throw exception.getCause();
        }
        // The size is unknown, so the tick is sorted only while the caller computes the next one.
        addPendingTick(new PendingTick(tick, MAX_PENDING_BYTES, rows, startSort(rows, () -> {})));
    }

    /** Like {@link #appendTick}, for the encoded {@code outputs} of the shards that a model with {@code schema} executed. */
    public void appendEncodedTick(int tick, ResultSchema schema, List<byte[]> outputs) throws IOException {
        appendOutputs(
                tick,
                schema,
                outputs.stream().mapToLong(output -> output.length).sum(),
                outputs.stream());
    }

    /** Like {@link #appendEncodedTick}. {@code outputs} are not read after this method has returned normally. */
    public void appendMappedTick(int tick, ResultSchema schema, List<MemorySegment> outputs) throws IOException {
        long encodedBytes = outputs.stream().mapToLong(MemorySegment::byteSize).sum();
        Stream<byte[]> copies = outputs.stream().map(output -> output.toArray(ValueLayout.JAVA_BYTE));
        // addPendingTick waits for a tick above the limit, so its outputs can be copied one at a time.
        appendOutputs(tick, schema, encodedBytes, encodedBytes > MAX_PENDING_BYTES ? copies : copies.toList().stream());
    }

    /** Sets the heap for the rows of one tick, beyond which they are sorted in a temporary file. */
    void setMaxTickHeapBytes(long byteCount) {
        maxTickHeapBytes = byteCount;
    }

    /** Completes the files of a run whose output ends in {@code lastTick}, and returns them by name. Call it once. */
    public Map<String, WrittenFile> commitFiles(int lastTick) throws IOException {
        return commitFiles(lastTick, true);
    }

    /** Unless {@code endsRun}, later ticks will complete the period of {@code lastTick}, so it has no rows yet. */
    public Map<String, WrittenFile> commitFiles(int lastTick, boolean endsRun) throws IOException {
        if (lastTick < lastAppendedTick) {
            throw new IllegalArgumentException(
                    "lastTick=" + lastTick + " precedes the appended tick=" + lastAppendedTick);
        }
        while (!pendingTicks.isEmpty()) {
            writeOldestTick();
        }
        ToIntFunction<ResultTable> findEndTick =
                table -> endsRun || lastTick > selection.lastTick() ? lastTick : table.findLastCompleteTick(lastTick);
        for (OpenTable open : tables) {
            ResultTasks.awaitResult(open.lastAppend);
            open.table.finishTable(findEndTick.applyAsInt(open.table), open);
            open.writer.endRows();
        }
        var files = new HashMap<String, WrittenFile>();
        for (OpenTable open : tables) {
            int lastSourceTick = open.table.findLastSourceTick(selection, findEndTick.applyAsInt(open.table));
            open.writer.commitFiles().forEach((name, file) -> files.put(name, file.withLastSourceTick(lastSourceTick)));
        }
        return files;
    }

    /**
     * Returns the size of the temporary files that sort a tick with {@code rowFactor} times the rows of all written ticks,
     * or 0 if it is sorted on the heap.
     */
    public long estimateSortFileBytes(double rowFactor) {
        return rowFactor * totalHeapBytes > maxTickHeapBytes ? (long) (rowFactor * totalSpillBytes) : 0;
    }

    /** Afterwards no task reads the id dictionary. */
    @Override
    public void close() throws IOException {
        pendingTicks.forEach(pending -> ResultTasks.awaitEnd(pending.sort()));
        tables.forEach(open -> ResultTasks.awaitEnd(open.lastAppend));
        try {
            IOConsumer.forAll(open -> open.writer.close(), tables);
        } finally {
            IOConsumer.forAll(pending -> pending.rows().close(), pendingTicks);
        }
    }

    private static boolean hasCounterTable(
            NavigableMap<Integer, ? extends ResultSchema> schemasByFirstTick, int tick, String name) {
        return Objects.requireNonNull(schemasByFirstTick.floorEntry(tick)).getValue().counterTables().stream()
                .anyMatch(table -> table.name().equals(name));
    }

    /** Rt can be derived only if every ancestor recorded the transition list. */
    private static Optional<List<RowTable>> findTransitions(List<? extends ResultSchema> lineage) {
        List<RowTable> transitions = lineage.stream()
                .flatMap(schema -> schema.rowTables().stream())
                .filter(table -> table.name().equals(ReproductionTable.SOURCE_NAME))
                .toList();
        return transitions.size() == lineage.size() && transitions.getLast().cases() != null
                ? Optional.of(transitions)
                : Optional.empty();
    }

    private TickRows createTickRows(int tick) {
        return new TickRows(listRequiredTables(tick, tick), ids, outputDirectory, maxTickHeapBytes);
    }

    private void appendOutputs(int tick, ResultSchema schema, long encodedBytes, Stream<byte[]> outputs)
            throws IOException {
        if (encodedBytes == 0) {
            return;
        }
        TickRows rows = createTickRows(tick);
        addPendingTick(new PendingTick(tick, encodedBytes, rows, startSort(rows, () -> {
            try {
                outputs.forEachOrdered(output -> OutputDecoder.decodeOutput(schema, tick, output, rows));
            } catch (IllegalArgumentException exception) {
                throw new IOException(
                        "The output of tick=" + tick + " is malformed: " + exception.getMessage(), exception);
            }
        })));
    }

    private static CompletableFuture<Void> startSort(TickRows rows, IORunnable decodeRows) {
        return ResultTasks.startTask(() -> {
            decodeRows.run();
            rows.sortRows();
            return null;
        });
    }

    private void addPendingTick(PendingTick added) throws IOException {
        pendingTicks.add(added);
        pendingBytes += added.encodedBytes();
        if (added.tick() <= lastAppendedTick) {
            throw new IllegalArgumentException("tick=" + added.tick() + " follows tick=" + lastAppendedTick);
        }
        lastAppendedTick = added.tick();
        while (!pendingTicks.isEmpty()
                && (pendingBytes > MAX_PENDING_BYTES
                        || pendingTicks.size() > ResultTasks.THREAD_COUNT
                        || pendingTicks.element().sort().isDone())) {
            writeOldestTick();
        }
    }

    private void writeOldestTick() throws IOException {
        ResultTasks.awaitResult(pendingTicks.element().sort());
        PendingTick oldest = pendingTicks.remove();
        pendingBytes -= oldest.encodedBytes();
        try (TickRows tickRows = oldest.rows()) {
            totalHeapBytes += tickRows.estimateHeapBytes();
            totalSpillBytes += tickRows.computeSpillBytes();
            for (OpenTable open : tables) {
                RowSpool rows = tickRows.findRows(open.table.getSourceName());
                if (rows != null && open.table.dependsOnTicks(selection, oldest.tick(), oldest.tick())) {
                    open.startTick(oldest.tick(), rows);
                }
            }
            if (oldest.encodedBytes() >= MAX_PENDING_BYTES || tickRows.isSpilled()) {
                // The heap may not hold the rows of a second tick, and closing deletes the spilled ones.
                IOConsumer.forEach(tables, open -> ResultTasks.awaitResult(open.lastAppend));
            }
        }
    }

    /** Writes the selected rows of a table, with their dates. */
    private final class OpenTable implements ResultTable.RowSink {
        private final ResultTable table;
        private final TableWriter writer;
        private final long[] datedRow;

        /** The table and the writer belong to this task until it ends. */
        private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);

        OpenTable(ResultTable table, List<Path> files, DateColumn dates) throws IOException {
            this.table = table;
            List<ColumnFormat> columns = dates.appendFormat(table.listColumns());
            writer = new TableWriter(
                    files, table instanceof RowResultTable ? ColumnFormat.deduplicateNames(columns) : columns);
            datedRow = new long[columns.size()];
        }

        /** A large tick is appended on another thread, so that the tables advance in parallel. */
        void startTick(int tick, RowSpool rows) throws IOException {
            ResultTasks.awaitResult(lastAppend);
            if (rows.getRowCount() < MIN_PARALLEL_ROW_COUNT) {
                table.appendTick(tick, rows, this);
            } else {
                lastAppend = ResultTasks.startBlockingTask(() -> table.appendTick(tick, rows, this));
            }
        }

        @Override
        public void acceptRow(long[] values) throws IOException {
            if (!selection.containsTick((int) values[0])) {
                return;
            }
            if (values.length == datedRow.length) {
                writer.appendRow(values);
            } else {
                System.arraycopy(values, 0, datedRow, 0, values.length);
                datedRow[values.length] = values[0];
                writer.appendRow(datedRow);
            }
        }

        @Override
        public void acceptRows(int tick, RowList rows, int firstColumn) throws IOException {
            if (!selection.containsTick(tick)) {
                return;
            }
            int sourceLength = rows.getRowLength();
            int targetLength = datedRow.length;
            long[] target = new long[Math.min(rows.getRowCount(), RowList.CHUNK_ROW_COUNT) * targetLength];
            Arrays.fill(target, tick); // It remains in the first column and in the date column.
            for (int chunk = 0; chunk < rows.getChunkCount(); chunk++) {
                long[] source = rows.getChunk(chunk);
                int rowCount = rows.getChunkLength(chunk) / sourceLength;
                for (int column = firstColumn; column < sourceLength; column++) {
                    int targetColumn = 1 + column - firstColumn;
                    for (int row = 0; row < rowCount; row++) {
                        target[row * targetLength + targetColumn] = source[row * sourceLength + column];
                    }
                }
                writer.appendRows(target, 0, rowCount * targetLength);
            }
        }
    }
}
