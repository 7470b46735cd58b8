package io.tickgraph.results;

import io.tickgraph.api.Counter;
import io.tickgraph.api.ResultSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Writes {@code ticks.csv}. Until {@link ResultDirectory#commitResults}, the rows are in {@code ticks.csv.partial}. */
public final class TicksWriter implements AutoCloseable {
    public static final String FILE_NAME = "ticks.csv";

    private final PendingFile file;
    private final List<TableColumn> columns;
    private final CsvWriter csv;
    private final Map<String, Integer> counterIndexesByName = new HashMap<>();
    private final DateColumn dates;
    private final int firstTick;
    private int nextTick;
    private long lastDigest;

    public TicksWriter(Path outputDirectory, List<String> counterNames) throws IOException {
        this(outputDirectory, counterNames, DateColumn.NONE, 0);
    }

    public TicksWriter(Path outputDirectory, ResultSchema schema) throws IOException {
        this(outputDirectory, schema, 0);
    }

    public TicksWriter(Path outputDirectory, ResultSchema schema, int firstTick) throws IOException {
        this(
                outputDirectory,
                schema.counters().stream().map(Counter::name).toList(),
                new DateColumn(schema.calendar()),
                firstTick);
    }

    private TicksWriter(Path outputDirectory, List<String> counterNames, DateColumn dates, int firstTick)
            throws IOException {
        this.firstTick = firstTick;
        nextTick = firstTick;
        this.dates = dates;
        file = new PendingFile(outputDirectory.resolve(FILE_NAME));
        columns = dates.appendColumn(Stream.concat(
                        Stream.of(TableColumn.TICK, TableColumn.DIGEST),
                        counterNames.stream().map(TableColumn::ofLong))
                .toList());
        csv = new CsvWriter(file.getPartialPath(), TableColumn.listNames(columns));
        counterNames.forEach(name -> counterIndexesByName.put(name, counterIndexesByName.size()));
    }

    /** Appends a tick that a model with {@code schema} executed. A counter that a fork adds is 0 in its parent's ticks. */
    public void writeTick(int tick, long digest, ResultSchema schema, long[] counters) throws IOException {
        long[] aligned = new long[counterIndexesByName.size()];
        for (int index = 0; index < counters.length; index++) {
            Integer alignedIndex =
                    counterIndexesByName.get(schema.counters().get(index).name());
            if (alignedIndex != null) {
                aligned[alignedIndex] = counters[index];
            }
        }
        writeTick(tick, digest, aligned);
    }

    /** Appends a row. Ticks are consecutive. */
    public void writeTick(int tick, long digest, long[] counters) throws IOException {
        int counterCount = counterIndexesByName.size();
        if (tick != nextTick || counters.length != counterCount) {
            throw new IllegalArgumentException("Expected tick=" + nextTick + " with " + counterCount
                    + " counters, found tick=" + tick + " with " + counters.length);
        }
        nextTick++;
        lastDigest = digest;
        csv.writeLong(tick);
        csv.writeEncoded(HexFormat.of().toHexDigits(digest));
        for (long counter : counters) {
            csv.writeLong(counter);
        }
        dates.writeDate(csv, tick);
        csv.endRow();
    }

    /** Makes the rows visible to other processes. */
    public void flush() throws IOException {
        csv.flush();
    }

    List<TableColumn> getColumns() {
        return columns;
    }

    int getFirstTick() {
        return firstTick;
    }

    public int getLastTick() {
        return nextTick - 1;
    }

    long getLastDigest() {
        return lastDigest;
    }

    void commitFile(Path destination) throws IOException {
        csv.close();
        file.commitAs(destination);
    }

    @Override
    public void close() throws IOException {
        try (file) {
            csv.close();
        }
    }
}
