package io.tickgraph.simulation.trace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Says where the time of a traced run went. */
final class TraceSummary {
    private static final int INTERVAL_COUNT = 10;
    private static final long FAULT_WINDOW_MICROS = 1_500_000;

    private final Trace trace;
    private final StringBuilder text = new StringBuilder();

    private TraceSummary(Trace trace) {
        this.trace = trace;
    }

    static String formatSummary(Trace trace) {
        var summary = new TraceSummary(trace);
        summary.text.append(String.format(
                Locale.ROOT,
                "%-44s %7s %9s %9s %9s %9s %9s%n",
                "ms",
                "count",
                "mean",
                "median",
                "p99",
                "max",
                "total_s"));
        summary.addTicks();
        summary.addWorkers();
        summary.addCommitGaps();
        summary.addRow("plan", trace.selectLines("plan").stream().mapToDouble(line -> line.getMillis(0)));
        summary.addRoleCounts();
        return summary.text.toString();
    }

    private void addTicks() {
        var durationsByCause = new TreeMap<String, List<Double>>();
        var durations = new ArrayList<Double>();
        long previousMicros = trace.lines().getFirst().epochMicros();
        String cause = "at the start";
        for (Trace.Line line : trace.lines()) {
            if (line.kind().equals("tick")) {
                String label =
                        !cause.startsWith("at") && Boolean.parseBoolean(line.fields()[2]) ? "with a handover" : cause;
                durations.add((line.epochMicros() - previousMicros) / 1e3);
                durationsByCause.computeIfAbsent(label, _ -> new ArrayList<>()).add(durations.getLast());
                previousMicros = line.epochMicros();
                cause = Boolean.parseBoolean(line.fields()[2]) ? "after a change of primaries" : "undisturbed";
            } else if (isFault(line) && !durations.isEmpty()) {
                cause = "at a fault";
            } else if (line.kind().equals("shard") && cause.equals("undisturbed")) {
                cause = "with another new placement";
            }
        }
        durationsByCause.forEach(
                (label, values) -> addRow("tick " + label, values.stream().mapToDouble(Double::doubleValue)));
        int step = Math.max(1, Math.ceilDiv(durations.size(), INTERVAL_COUNT));
        for (int first = 0; first < durations.size(); first += step) {
            addRow(
                    "ticks from " + first,
                    durations.stream().skip(first).limit(step).mapToDouble(Double::doubleValue));
        }
    }

    private void addWorkers() {
        Map<String, Integer> coreCounts = trace.getCoreCounts();
        ToDoubleFunction<Trace.Line> busyPerCore = report -> report.getShardTimes().stream()
                        .mapToDouble(Trace.ShardTime::getBusyMillis)
                        .sum()
                / coreCounts.getOrDefault(report.fields()[1], 1);
        Collection<List<Trace.Line>> ticks = trace.groupReportsByTick().values();
        for (String label : List.of("any worker", "last worker")) {
            List<Trace.Line> reports = label.startsWith("any")
                    ? trace.selectLines("report")
                    : ticks.stream().map(List::getLast).toList();
            // The phases of a repeated release count from the first one.
            reports = reports.stream()
                    .filter(report -> report.getMillis(3) + report.getMillis(4) <= report.getMillis(2))
                    .toList();
            addRow(label + ": release to report", reports.stream().mapToDouble(report -> report.getMillis(2)));
            addRow("  waiting for batches", reports.stream().mapToDouble(report -> report.getMillis(3)));
            addRow("  computing", reports.stream().mapToDouble(report -> report.getMillis(4)));
            addRow(
                    "  in transit",
                    reports.stream()
                            .mapToDouble(report -> report.getMillis(2) - report.getMillis(3) - report.getMillis(4)));
            addRow("  sending frames, after the report", reports.stream().mapToDouble(report -> report.getMillis(5)));
            addRow("  executor time per core", reports.stream().mapToDouble(busyPerCore));
        }
        addRow(
                "busiest worker: executor time per core",
                ticks.stream()
                        .mapToDouble(reports ->
                                reports.stream().mapToDouble(busyPerCore).max().orElse(0)));
    }

    private void addCommitGaps() {
        long[] micros = trace.selectLines("commit").stream()
                .mapToLong(Trace.Line::epochMicros)
                .toArray();
        addRow(
                "commit gap",
                IntStream.range(1, micros.length).mapToDouble(index -> (micros[index] - micros[index - 1]) / 1e3));
        addRow(
                "longest commit gap at a fault",
                trace.lines().stream()
                        .filter(line -> isFault(line) && micros.length > 0 && line.epochMicros() > micros[0])
                        .flatMapToDouble(fault -> IntStream.range(1, micros.length)
                                .filter(index -> micros[index] > fault.epochMicros()
                                        && micros[index - 1] < fault.epochMicros() + FAULT_WINDOW_MICROS)
                                .mapToDouble(index -> (micros[index] - micros[index - 1]) / 1e3)
                                .max()
                                .stream()));
    }

    private void addRoleCounts() {
        var rolesByShard = new HashMap<Integer, Map<String, String>>();
        var counts = new TreeMap<String, Integer>();
        for (Trace.Line line : trace.selectLines("shard")) {
            Map<String, String> roles =
                    line.splitFields(3, 3).stream().collect(Collectors.toMap(parts -> parts[2], parts -> parts[0]));
            Map<String, String> previous = Objects.requireNonNullElse(rolesByShard.put(line.getInt(0), roles), roles);
            roles.forEach((worker, role) -> {
                if (!role.equals(previous.get(worker))) {
                    counts.merge(previous.getOrDefault(worker, "none") + " -> " + role, 1, Integer::sum);
                }
            });
        }
        counts.forEach(
                (transition, count) -> text.append(String.format(Locale.ROOT, "%-44s %7d%n", transition, count)));
    }

    private static boolean isFault(Trace.Line line) {
        return line.kind().equals("epoch")
                || (line.kind().equals("worker")
                        && !Boolean.parseBoolean(line.fields()[2])
                        && !line.fields()[3].equals("UNKNOWN"));
    }

    private void addRow(String label, DoubleStream millis) {
        double[] sorted = millis.sorted().toArray();
        if (sorted.length > 0) {
            double sum = Arrays.stream(sorted).sum();
            text.append(String.format(
                    Locale.ROOT,
                    "%-44s %7d %9.2f %9.2f %9.2f %9.2f %9.1f%n",
                    label,
                    sorted.length,
                    sum / sorted.length,
                    sorted[sorted.length / 2],
                    sorted[(int) (sorted.length * 0.99)],
                    sorted[sorted.length - 1],
                    sum / 1e3));
        }
    }
}
