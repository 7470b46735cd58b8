package io.tickgraph.cli.sweep;

import static io.tickgraph.cli.sweep.ReportText.escapeMarkup;
import static io.tickgraph.cli.sweep.ReportText.formatGridValues;
import static io.tickgraph.cli.sweep.ReportText.formatLabel;
import static io.tickgraph.cli.sweep.ReportText.formatNumber;
import static io.tickgraph.cli.sweep.ReportText.formatRange;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.api.TickCalendar;
import io.tickgraph.engine.results.BuildInfo;
import io.tickgraph.engine.results.PendingFile;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.scenario.Sweep;
import io.tickgraph.graph.GraphManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Writes {@code report.html}: one file without scripts or external resources. Single use. */
final class SweepReport {
    private static final int MIN_POINTS_PER_CURVE = 100;
    private static final int MAX_POINTS_PER_CURVE = 800;

    /** With {@link #MAX_CURVE_COUNT}, bounds the charts to about 70 MB, including their copies for download. */
    private static final int TARGET_POINT_COUNT = 100_000;

    private static final int MAX_CURVE_COUNT = 3000;

    /** The number of variants beside the baseline in one chart. */
    private static final int VARIANTS_PER_CHART = BandChart.COLORS.size() - 1;

    private final StringBuilder html = new StringBuilder();
    private final Sweep sweep;
    private final SweepModels models;
    private int figureCount;

    private record Row(
            String label,
            int colorIndex,
            CounterSummary summary,
            @Nullable TickCalendar calendar) {}

    SweepReport(Sweep sweep, SweepModels models) {
        this.sweep = sweep;
        this.models = models;
    }

    /** Returns the distance between plotted ticks; 0 if the sweep has too many curves to plot. */
    static int selectTickStride(Sweep sweep, int counterCount) {
        long curveCount = Math.max(1, (long) counterCount * sweep.countRuns() / sweep.replicateCount());
        if (curveCount > MAX_CURVE_COUNT) {
            return 0;
        }
        return Math.max(
                1,
                Math.ceilDiv(
                        summarizeFinalTicks(sweep).getMax(),
                        Math.clamp(TARGET_POINT_COUNT / curveCount, MIN_POINTS_PER_CURVE, MAX_POINTS_PER_CURVE)));
    }

    /** Returns the multiples of {@code stride} and the final ticks, which differ if a date has several calendars. */
    static int[] selectPlottedTicks(Sweep.Group group, int stride) {
        if (stride == 0) {
            return new int[0];
        }
        int lastTick = streamFinalTicks(group).max().orElseThrow();
        return IntStream.concat(
                        IntStream.iterate(0, tick -> tick < lastTick, tick -> tick + stride), streamFinalTicks(group))
                .distinct()
                .sorted()
                .toArray();
    }

    private static IntStream streamFinalTicks(Sweep.Group group) {
        return group.variants().stream().mapToInt(variant -> variant.scenario().getFinalTick());
    }

    private static IntSummaryStatistics summarizeFinalTicks(Sweep sweep) {
        return sweep.groups().stream()
                .flatMapToInt(SweepReport::streamFinalTicks)
                .summaryStatistics();
    }

    void writeReport(Path path, String title, GraphManifest graph, List<GroupSummary> groups) throws IOException {
        html.append("""
                <!DOCTYPE html>
                <html lang="en"><head><meta charset="utf-8">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
                """);
        appendElement("title", title);
        html.append("<style>\n" + IOUtils.resourceToString("/io/tickgraph/cli/sweep/report.css", UTF_8)
                + "</style></head><body>\n");
        appendElement("h1", title);
        models.getReportCounterNames().stream()
                .findFirst()
                .ifPresent(counterName -> html.append(MainEffectTable.formatTable(counterName, groups)));
        appendIntroduction(graph);
        groups.forEach(this::appendGroup);
        appendElement("footer", "tickgraph " + BuildInfo.readProductVersion() + ", graph " + graph.contentHash());
        html.append("</body></html>\n");
        try (var file = new PendingFile(path)) {
            Files.writeString(file.getPartialPath(), html);
            file.commitFile();
        }
    }

    private void appendIntroduction(GraphManifest graph) {
        IntSummaryStatistics finalTicks = summarizeFinalTicks(sweep);
        int stride = selectTickStride(sweep, models.getReportCounterNames().size());
        Scenario scenario = sweep.groups().getFirst().parent();
        appendElement(
                "p",
                String.format(
                        Locale.ROOT,
                        "%,d runs of %s%,d ticks on %,d vertices and %,d edges. Replicates per scenario: %,d, with seeds from %d.",
                        sweep.countRuns(),
                        finalTicks.getMin() < finalTicks.getMax() ? "up to " : "",
                        finalTicks.getMax(),
                        graph.vertexCount(),
                        graph.edgeCount(),
                        sweep.replicateCount(),
                        scenario.getSeed()));
        appendElement(
                "p",
                "Lines are medians over the replicates at each tick; bands span the 25–75% and 5–95% quantiles. "
                        + "A paired difference is a run minus the first scenario's run with the same seed. "
                        + "Its 95% confidence interval reflects simulation noise only, not uncertainty in the parameters. "
                        + "summary.csv has the outcomes of all counters.");
        if (stride == 0) {
            appendElement(
                    "p",
                    "Charts are omitted, because the sweep has more than " + MAX_CURVE_COUNT
                            + " curves. Select fewer counters with report_counters.");
        } else if (stride > 1) {
            appendElement("p", "Charts show one tick in " + stride + "; tables use every tick.");
        }
    }

    private void appendGroup(GroupSummary summary) {
        if (!summary.group().gridValues().isEmpty()) {
            appendElement("h2", formatGridValues(summary.group().gridValues()));
        }
        sweep.forkRule().ifPresent(_ -> appendElement("p", describeForks(summary)));
        List<Sweep.Variant> variants = summary.group().variants();
        for (String counterName : models.getReportCounterNames()) {
            html.append("<details open>");
            appendElement("summary", counterName);
            for (int firstVariant = 1;
                    firstVariant < Math.max(2, variants.size());
                    firstVariant += VARIANTS_PER_CHART) {
                List<Row> rows = collectRows(summary, counterName, firstVariant);
                html.append("<div class=\"charts\">");
                appendChart(counterName + " by tick", "value of " + counterName, summary, rows, CounterSummary::curve);
                appendChart(
                        counterName + ": paired difference from " + formatLabel(variants.getFirst()),
                        "difference in " + counterName,
                        summary,
                        rows,
                        CounterSummary::differenceCurve);
                html.append("</div>\n");
                appendTable(rows);
            }
            html.append("</details>\n");
        }
    }

    /** Returns the rows of one chart: the baseline, then the variants from {@code firstVariant} that have the counter. */
    private List<Row> collectRows(GroupSummary summary, String counterName, int firstVariant) {
        List<Sweep.Variant> variants = summary.group().variants();
        List<Row> rows = new ArrayList<>();
        for (int colorIndex = 0;
                colorIndex <= Math.min(VARIANTS_PER_CHART, variants.size() - firstVariant);
                colorIndex++) {
            int index = colorIndex == 0 ? 0 : firstVariant + colorIndex - 1;
            CounterSummary counter = summary.variantCounters().get(index).get(counterName);
            if (counter != null) {
                rows.add(new Row(
                        formatLabel(variants.get(index)),
                        colorIndex,
                        counter,
                        models.getCalendar(summary.group(), variants.get(index))));
            }
        }
        return rows;
    }

    /** Returns null unless all variants have the same calendar. */
    private @Nullable TickCalendar findCommonCalendar(GroupSummary summary) {
        Sweep.Group group = summary.group();
        TickCalendar first = models.getCalendar(group, group.variants().getFirst());
        return group.variants().stream().allMatch(variant -> Objects.equals(first, models.getCalendar(group, variant)))
                ? first
                : null;
    }

    private String describeForks(GroupSummary summary) {
        int[] forkTicks = summary.forkTicks();
        TickCalendar calendar = findCommonCalendar(summary);
        if (forkTicks.length == 0) {
            return "No replicate reached the fork threshold, so all scenarios are equal.";
        }
        IntSummaryStatistics range = IntStream.of(forkTicks).summaryStatistics();
        return forkTicks.length + " of " + sweep.replicateCount() + " replicates were forked, at tick " + range.getMin()
                + formatDateSuffix(range.getMin(), calendar)
                + (range.getMax() > range.getMin()
                        ? " to " + range.getMax() + formatDateSuffix(range.getMax(), calendar)
                        : "")
                + "."
                + (forkTicks.length < sweep.replicateCount()
                        ? " The others never reached the threshold and count with a difference of 0."
                        : "");
    }

    private void appendChart(
            String title,
            String valueLabel,
            GroupSummary summary,
            List<Row> rows,
            Function<CounterSummary, List<double[]>> getCurve) {
        List<Row> plottedRows = rows.stream()
                .filter(row -> !getCurve.apply(row.summary()).isEmpty())
                .toList();
        if (plottedRows.isEmpty()) {
            return;
        }
        String svg = BandChart.drawChart(
                ReportText.appendGridValues(title, summary.group().gridValues()),
                valueLabel,
                summary.plottedTicks(),
                findCommonCalendar(summary),
                plottedRows.stream()
                        .map(row -> new BandChart.Series(row.label(), row.colorIndex(), getCurve.apply(row.summary())))
                        .toList());
        figureCount++;
        html.append("<figure>" + svg + "<figcaption><a download=\"figure-" + figureCount
                + ".svg\" href=\"data:image/svg+xml;base64,"
                + Base64.getEncoder().encodeToString(svg.getBytes(UTF_8))
                + "\">Download figure " + figureCount + " as SVG</a></figcaption></figure>");
    }

    private void appendTable(List<Row> rows) {
        boolean hasDifferences = rows.size() > 1;
        html.append("<table><tr><th>Scenario<th>Mean<th>Median<th>5–95% of runs");
        html.append(hasDifferences ? "<th>Mean paired difference<th>95% confidence interval\n" : "\n");
        for (Outcome outcome : Outcome.values()) {
            String heading = "<tr><th colspan=\"" + (hasDifferences ? 6 : 4) + "\">"
                    + outcome.getName().replace('_', ' ');
            for (Row row : rows) {
                for (CounterSummary.OutcomeSummary summary : row.summary().outcomes()) {
                    if (summary.outcome() == outcome) {
                        html.append(heading);
                        heading = "";
                        appendTableRow(row, summary, hasDifferences);
                    }
                }
            }
        }
        html.append("</table>\n");
    }

    private void appendTableRow(Row row, CounterSummary.OutcomeSummary summary, boolean hasDifferences) {
        double[] quantiles = summary.quantiles();
        html.append("<tr><td>" + formatLegend(row));
        if (summary.replicateCount() < sweep.replicateCount()) {
            html.append(" (" + summary.replicateCount() + " of " + sweep.replicateCount() + " replicates have a peak)");
        }
        TickCalendar calendar = summary.outcome() == Outcome.PEAK_TICK ? row.calendar() : null;
        DoubleFunction<String> formatValue = value -> formatNumber(value) + formatDateSuffix(value, calendar);
        html.append("<td>" + formatValue.apply(summary.mean()));
        html.append("<td>" + formatValue.apply(quantiles[quantiles.length / 2]));
        html.append(
                summary.replicateCount() == 0
                        ? "<td>"
                        : "<td>" + formatValue.apply(quantiles[0]) + " to "
                                + formatValue.apply(quantiles[quantiles.length - 1]));
        if (hasDifferences) {
            html.append(summary.difference()
                    .map(difference -> "<td>" + formatNumber(difference.mean()) + "<td>"
                            + formatRange(difference.low(), difference.high()))
                    .orElse("<td><td>"));
        }
        html.append('\n');
    }

    private void appendElement(String tag, String text) {
        html.append("<" + tag + ">" + escapeMarkup(text) + "</" + tag + ">\n");
    }

    private static String formatLegend(Row row) {
        return "<span class=\"legend\" style=\"--color: " + BandChart.COLORS.get(row.colorIndex()) + "\">"
                + escapeMarkup(row.label()) + "</span>";
    }

    private static String formatDateSuffix(double tick, @Nullable TickCalendar calendar) {
        return calendar == null || Double.isNaN(tick) ? "" : " (" + calendar.getDate((int) Math.round(tick)) + ")";
    }
}
