package io.tickgraph.engine.results;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Writes {@code ticks.csv}. Until {@link #commitFile}, the rows are in {@code ticks.csv.partial}. */
public final class TicksWriter implements AutoCloseable {
    private final PendingFile file;
    private final CsvWriter csv;
    private final int counterCount;
    private int nextTick;

    public TicksWriter(Path outputDirectory, List<String> counterNames) throws IOException {
        file = new PendingFile(outputDirectory.resolve("ticks.csv"));
        csv = new CsvWriter(
                file.getPartialPath(),
                Stream.concat(Stream.of("tick", "digest"), counterNames.stream())
                        .toList());
        counterCount = counterNames.size();
    }

    /** Appends a row. Ticks are consecutive, starting at 0. */
    public void writeTick(int tick, long digest, long[] counters) throws IOException {
        if (tick != nextTick || counters.length != counterCount) {
            throw new IllegalArgumentException("Expected tick=" + nextTick + " with " + counterCount
                    + " counters, found tick=" + tick + " with " + counters.length);
        }
        nextTick++;
        csv.writeLong(tick);
        csv.writeEncoded(HexFormat.of().toHexDigits(digest));
        for (long counter : counters) {
            csv.writeLong(counter);
        }
        csv.endRow();
    }

    /** Makes the rows visible to other processes. */
    public void flush() throws IOException {
        csv.flush();
    }

    public void commitFile() throws IOException {
        csv.close();
        file.commitFile();
    }

    @Override
    public void close() throws IOException {
        try (file) {
            csv.close();
        }
    }
}
