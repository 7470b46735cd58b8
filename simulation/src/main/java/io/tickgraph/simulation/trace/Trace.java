package io.tickgraph.simulation.trace;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The lines of one run's trace, in the order of their times. */
record Trace(List<Line> lines) {
    private static final String PREFIX = "@trace ";
    private static final int HEADER_FIELD_COUNT = 4;

    /** One line. Field 0 follows the kind. */
    record Line(long runId, long epochMicros, String kind, String[] fields) {
        static Line parse(String text) {
            String[] words = text.split(" ", -1);
            return new Line(
                    Long.parseLong(words[1]),
                    Long.parseLong(words[2]),
                    words[3].intern(),
                    Arrays.copyOfRange(words, HEADER_FIELD_COUNT, words.length));
        }

        int getInt(int index) {
            return Integer.parseInt(fields[index]);
        }

        double getMillis(int index) {
            return Long.parseLong(fields[index]) / 1e3;
        }

        /** Returns the colon-separated parts of each field from {@code firstIndex} on. */
        List<String[]> splitFields(int firstIndex, int partCount) {
            return Arrays.stream(fields)
                    .skip(firstIndex)
                    .filter(field -> !field.isEmpty())
                    .map(field -> field.split(":", partCount))
                    .toList();
        }

        List<ShardTime> getShardTimes() {
            return splitFields(6, 4).stream()
                    .map(parts -> new ShardTime(
                            Integer.parseInt(parts[0]),
                            Long.parseLong(parts[1]) / 1e3,
                            Long.parseLong(parts[2]) / 1e3,
                            Long.parseLong(parts[3])))
                    .toList();
        }
    }

    /** One shard of a report. */
    record ShardTime(int shard, double earlyMillis, double lateMillis, long workUnits) {
        double getBusyMillis() {
            return earlyMillis + lateMillis;
        }
    }

    /** Reads the run with the most lines from the logs of its coordinators. */
    static Trace readLogs(List<Path> logFiles) throws IOException {
        var linesByRun = new TreeMap<Long, List<Line>>();
        for (Path file : logFiles) {
            try (Stream<String> texts = Files.lines(file)) {
                texts.filter(text -> text.startsWith(PREFIX))
                        .map(Line::parse)
                        .forEach(line -> linesByRun
                                .computeIfAbsent(line.runId(), _ -> new ArrayList<>())
                                .add(line));
            }
        }
        List<Line> lines = linesByRun.values().stream()
                .max(Comparator.comparingInt(List::size))
                .orElseThrow(() -> new IOException("No line of " + logFiles + " starts with '" + PREFIX
                        + "'; docs/tracing.md says how to enable the trace"));
        lines.sort(Comparator.comparingLong(Line::epochMicros));
        return new Trace(lines);
    }

    List<Line> selectLines(String kind) {
        return lines.stream().filter(line -> line.kind().equals(kind)).toList();
    }

    /** Returns the reports of each tick in order of arrival, without the ticks in which all shards slept. */
    SequencedMap<Integer, List<Line>> groupReportsByTick() {
        return selectLines("report").stream()
                .collect(Collectors.groupingBy(line -> line.getInt(0), TreeMap::new, Collectors.toList()));
    }

    SequencedMap<String, Integer> getCoreCounts() {
        var coreCounts = new TreeMap<String, Integer>();
        selectLines("worker").forEach(line -> coreCounts.put(line.fields()[0], line.getInt(1)));
        return coreCounts;
    }
}
