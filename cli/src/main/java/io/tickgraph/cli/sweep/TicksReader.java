package io.tickgraph.cli.sweep;

import io.tickgraph.api.Counter;
import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.TicksWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;

/** Reads the {@code ticks.csv} of a completed run. */
final class TicksReader {

    private TicksReader() {}

    /** Receives the rows in order. {@code values} is overwritten by the next row. */
    @FunctionalInterface
    interface RowHandler {
        void handleRow(int tick, String digest, long[] values) throws IOException;
    }

    /** Throws unless the file has exactly the columns of {@code counters} and the ticks {@code 0..lastTick}. */
    static void readTicks(Path runDirectory, List<Counter> counters, int lastTick, RowHandler handler)
            throws IOException {
        Path file = runDirectory.resolve(TicksWriter.FILE_NAME);
        String expectedHeader = counters.stream()
                .map(counter -> "," + CsvWriter.encodeText(counter.name()))
                .collect(Collectors.joining("", "tick,digest", ""));
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            char[] header = new char[expectedHeader.length()];
            String headerStart = new String(header, 0, IOUtils.read(reader, header));
            int dateColumnCount = List.of("", ",date").indexOf(String.valueOf(reader.readLine()));
            if (!expectedHeader.equals(headerStart) || dateColumnCount < 0) {
                throw createError(file, "the header " + expectedHeader.strip());
            }
            long[] values = new long[counters.size()];
            for (int tick = 0; tick <= lastTick; tick++) {
                String[] fields =
                        Objects.requireNonNullElse(reader.readLine(), "").split(",", -1);
                if (!fields[0].equals(Integer.toString(tick))
                        || fields.length != 2 + values.length + dateColumnCount
                        || !parseValues(fields, values)) {
                    throw createError(file, "a row for tick " + tick);
                }
                handler.handleRow(tick, fields[1], values);
            }
        }
    }

    private static boolean parseValues(String[] fields, long[] values) {

        try {
            for (int index = 0; index < values.length; index++) {
                values[index] = Long.parseLong(fields[index + 2]);
            }
            return true;
        } catch (NumberFormatException exception) {
            return false;
        }
    }

    private static IOException createError(Path file, String expected) {
        return new IOException(
                file + ": expected " + expected + ". Delete the file and repeat the command to recompute it.");
    }
}
