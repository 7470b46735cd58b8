package io.tickgraph.cli.sweep;

import static io.tickgraph.cli.report.HtmlReport.escapeMarkup;
import static io.tickgraph.cli.sweep.ReportText.formatGridValues;
import static io.tickgraph.cli.sweep.ReportText.formatLabel;
import static io.tickgraph.cli.sweep.ReportText.formatNumber;
import static io.tickgraph.cli.sweep.ReportText.formatRange;

import io.tickgraph.api.TickCalendar;
import io.tickgraph.cli.report.BandChart;
import io.tickgraph.cli.report.HtmlReport;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.Sweep;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a sweep's {@code report.html}. Single use. */
final class SweepReport {
    private static final int MIN_POINTS_PER_CURVE = 100;
    private static final int MAX_POINTS_PER_CURVE = 800;

    /** With {@link #MAX_CURVE_COUNT}, bounds the charts to about 70 MB, including their copies for download. */
    private static final int TARGET_POINT_COUNT = 100_000;

    private static final int MAX_CURVE_COUNT = 3000;

    /** The number of variants beside the baseline in one chart. */
    private static final int VARIANTS_PER_CHART = BandChart.COLORS.size() - 1;

    private final HtmlReport html;
    private final Sweep sweep;
    private final SweepModels models;
    private final int poolRunCount;

    private record Row(
            String label,
            int colorIndex,
            CounterSummary summary,
            @Nullable TickCalendar calendar) {}

    SweepReport(Sweep sweep, SweepModels models, String title) throws IOException {
        html = new HtmlReport(title);
        poolRunCount = sweep.replicateCount()
                * RunPool.listPools(sweep).getFirst().groupIndexes().size();
        this.sweep = sweep;
        this.models = models;
    }

    /** Returns the distance between plotted ticks; 0 if the sweep has too many curves to plot. */
    static int selectTickStride(Sweep sweep, int counterCount) {
        long curveCount = Math.max(
                1,
                counterCount
                        * RunPool.listPools(sweep).stream()
                                .mapToLong(pool -> pool.getVariants().size())
                                .sum());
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

    void writeReport(Path path, List<GroupSummary> groups, List<BreakdownTable.Breakdown> breakdowns)
            throws IOException {
        models.getReportCounterNames().stream()
                .findFirst()
                .ifPresent(counterName ->
                        html.appendMarkup(new MainEffectTable(sweep.isPooled()).formatSection(counterName, groups)));
        appendIntroduction(models.getGraph());
        groups.forEach(this::appendGroup);
        breakdowns.forEach(this::appendBreakdown);
        html.writeFile(path, models.getGraph().contentHash());
    }

    private void appendBreakdown(BreakdownTable.Breakdown breakdown) {
        RunPool pool = breakdown.pool();
        html.appendElement("h2", ReportText.appendGridValues(breakdown.counterName() + " by group", pool.gridValues()));
        if (breakdown.summariesByGroup().size() > BreakdownTable.MAX_CHART_COUNT) {
            html.appendElement(
                    "p",
                    BreakdownTable.FILE_NAME + " has the "
                            + breakdown.summariesByGroup().size() + " groups.");
            return;
        }
        html.appendMarkup("<section>" + new MainEffectTable(sweep.isPooled()).formatBreakdown(breakdown)
                + "<div class=\"charts\">");
        for (int first = 0;
                first < pool.getVariants().size() && breakdown.plottedTicks().length > 0;
                first += BandChart.COLORS.size()) {
            int firstVariant = first;
            breakdown
                    .summariesByGroup()
                    .forEach((group, summaries) -> html.appendFigure(BandChart.drawChart(
                            breakdown.counterName() + ", " + group,
                            "value of " + breakdown.counterName() + " per period",
                            breakdown.plottedTicks(),
                            findCommonCalendar(pool),
                            IntStream.range(
                                            firstVariant,
                                            Math.min(summaries.size(), firstVariant + BandChart.COLORS.size()))
                                    .mapToObj(index -> new BandChart.Series(
                                            formatLabel(pool.getVariants().get(index)),
                                            index - firstVariant,
                                            summaries.get(index).curve()))
                                    .toList())));
        }
        html.appendMarkup("</div></section>\n");
    }

    private void appendIntroduction(GraphManifest graph) {
        IntSummaryStatistics finalTicks = summarizeFinalTicks(sweep);
        int stride = selectTickStride(sweep, models.getReportCounterNames().size());
        Scenario scenario = sweep.groups().getFirst().parent();
        html.appendElement(
                "p",
                String.format(
                        Locale.ROOT,
                        "%,d runs of %s%,d ticks on %,d vertices and %,d edges. Replicates per scenario: %,d, %s.",
                        sweep.countRuns(),
                        finalTicks.getMin() < finalTicks.getMax() ? "up to " : "",
                        finalTicks.getMax(),
                        graph.vertexCount(),
                        graph.edgeCount(),
                        sweep.replicateCount(),
                        sweep.isPooled()
                                ? "for each of " + poolRunCount / sweep.replicateCount() + " pooled samples"
                                : "with seeds from " + scenario.getSeed()));
        html.appendElement(
                "p",
                "Lines are medians over the runs at each tick; bands span the 25–75% and 5–95% quantiles. "
                        + "A paired difference is a run minus the first scenario's run with the same seed. "
                        + (sweep.isPooled()
                                ? "Its 5–95% range includes the uncertainty in the parameters; the confidence interval is that of its mean. "
                                : "Its 95% confidence interval reflects simulation noise only, not uncertainty in the parameters. ")
                        + "summary.csv has the outcomes of all counters.");
        if (stride == 0) {
            html.appendElement(
                    "p",
                    "Charts are omitted, because the sweep has more than " + MAX_CURVE_COUNT
                            + " curves. Select fewer counters with report_counters.");
        } else if (stride > 1) {
            html.appendElement("p", "Charts show one tick in " + stride + "; tables use every tick.");
        }
    }

    private void appendGroup(GroupSummary summary) {
        if (!summary.pool().gridValues().isEmpty()) {
            html.appendElement("h2", formatGridValues(summary.pool().gridValues()));
        }
        sweep.forkRule().ifPresent(_ -> html.appendElement("p", describeForks(summary)));
        List<Sweep.Variant> variants = summary.pool().getVariants();
        for (String counterName : models.getReportCounterNames()) {
            html.appendMarkup("<details open>");
            html.appendElement("summary", counterName);
            for (int firstVariant = 1;
                    firstVariant < Math.max(2, variants.size());
                    firstVariant += VARIANTS_PER_CHART) {
                List<Row> rows = collectRows(summary, counterName, firstVariant);
                html.appendMarkup("<div class=\"charts\">");
                appendChart(counterName + " by tick", "value of " + counterName, summary, rows, CounterSummary::curve);
                appendChart(
                        counterName + ": paired difference from " + formatLabel(variants.getFirst()),
                        "difference in " + counterName,
                        summary,
                        rows,
                        CounterSummary::differenceCurve);
                html.appendMarkup("</div>\n");
                appendTable(rows);
            }
            html.appendMarkup("</details>\n");
        }
    }

    /** Returns the rows of one chart: the baseline, then the variants from {@code firstVariant} that have the counter. */
    private List<Row> collectRows(GroupSummary summary, String counterName, int firstVariant) {
        List<Sweep.Variant> variants = summary.pool().getVariants();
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
                        models.getCalendar(summary.pool().firstGroup(), variants.get(index))));
            }
        }
        return rows;
    }

    /** Returns null unless all variants have the same calendar. */
    private @Nullable TickCalendar findCommonCalendar(RunPool pool) {
        Sweep.Group group = pool.firstGroup();
        TickCalendar first = models.getCalendar(group, group.variants().getFirst());
        return group.variants().stream().allMatch(variant -> Objects.equals(first, models.getCalendar(group, variant)))
                ? first
                : null;
    }

    private String describeForks(GroupSummary summary) {
        int[] forkTicks = summary.forkTicks();
        TickCalendar calendar = findCommonCalendar(summary.pool());
        if (forkTicks.length == 0) {
            return "No replicate reached the fork threshold, so all scenarios are equal.";
        }
        IntSummaryStatistics range = IntStream.of(forkTicks).summaryStatistics();
        return forkTicks.length + " of " + poolRunCount + " replicates were forked, at tick " + range.getMin()
                + formatDateSuffix(range.getMin(), calendar)
                + (range.getMax() > range.getMin()
                        ? " to " + range.getMax() + formatDateSuffix(range.getMax(), calendar)
                        : "")
                + "."
                + (forkTicks.length < poolRunCount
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
                ReportText.appendGridValues(title, summary.pool().gridValues()),
                valueLabel,
                summary.plottedTicks(),
                findCommonCalendar(summary.pool()),
                plottedRows.stream()
                        .map(row -> new BandChart.Series(row.label(), row.colorIndex(), getCurve.apply(row.summary())))
                        .toList());
        html.appendFigure(svg);
    }

    private void appendTable(List<Row> rows) {
        boolean hasDifferences = rows.size() > 1;
        html.appendMarkup("<table><tr><th>Scenario<th>Mean<th>Median<th>5–95% of runs");
        html.appendMarkup(hasDifferences ? "<th>Mean paired difference<th>95% confidence interval\n" : "\n");
        for (Outcome outcome : Outcome.values()) {
            String heading = "<tr><th colspan=\"" + (hasDifferences ? 6 : 4) + "\">"
                    + outcome.getName().replace('_', ' ');
            for (Row row : rows) {
                for (CounterSummary.OutcomeSummary summary : row.summary().outcomes()) {
                    if (summary.outcome() == outcome) {
                        html.appendMarkup(heading);
                        heading = "";
                        appendTableRow(row, summary, hasDifferences);
                    }
                }
            }
        }
        html.appendMarkup("</table>\n");
    }

    private void appendTableRow(Row row, CounterSummary.OutcomeSummary summary, boolean hasDifferences) {
        double[] quantiles = summary.quantiles();
        html.appendMarkup("<tr><td>" + formatLegend(row));
        if (summary.runCount() < poolRunCount) {
            html.appendMarkup(" (" + summary.runCount() + " of " + poolRunCount + " replicates have a peak)");
        }
        TickCalendar calendar = summary.outcome() == Outcome.PEAK_TICK ? row.calendar() : null;
        DoubleFunction<String> formatValue = value -> formatNumber(value) + formatDateSuffix(value, calendar);
        html.appendMarkup("<td>" + formatValue.apply(summary.mean()));
        html.appendMarkup("<td>" + formatValue.apply(quantiles[quantiles.length / 2]));
        html.appendMarkup(
                summary.runCount() == 0
                        ? "<td>"
                        : "<td>" + formatValue.apply(quantiles[0]) + " to "
                                + formatValue.apply(quantiles[quantiles.length - 1]));
        if (hasDifferences) {
            html.appendMarkup(summary.difference()
                    .map(difference -> "<td>" + formatNumber(difference.mean()) + "<td>"
                            + formatRange(difference.low(), difference.high()))
                    .orElse("<td><td>"));
        }
        html.appendMarkup("\n");
    }

    private static String formatLegend(Row row) {
        return "<span class=\"legend\" style=\"--color: " + BandChart.COLORS.get(row.colorIndex()) + "\">"
                + escapeMarkup(row.label()) + "</span>";
    }

    private static String formatDateSuffix(double tick, @Nullable TickCalendar calendar) {
        return calendar == null || Double.isNaN(tick) ? "" : " (" + calendar.getDate((int) Math.round(tick)) + ")";
    }
}
