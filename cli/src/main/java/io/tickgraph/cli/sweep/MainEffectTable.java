package io.tickgraph.cli.sweep;

import static io.tickgraph.cli.report.HtmlReport.escapeMarkup;
import static io.tickgraph.cli.sweep.ReportText.formatNumber;

import io.tickgraph.scenario.Sweep;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** A table of the report: one outcome of one counter in every scenario of the sweep. Single use. */
final class MainEffectTable {
    private final StringBuilder rows = new StringBuilder();
    private final boolean isPooled;
    private String outcomeName = "";

    MainEffectTable(boolean isPooled) {
        this.isPooled = isPooled;
    }

    /** Returns the first section of a report. */
    String formatSection(String counterName, List<GroupSummary> groups) {
        for (GroupSummary summary : groups) {
            addHeading(ReportText.formatGridValues(summary.pool().gridValues()));
            for (int index = 0; index < summary.pool().getVariants().size(); index++) {
                CounterSummary counter = summary.variantCounters().get(index).get(counterName);
                if (counter != null) {
                    addRow(summary.pool().getVariants().get(index), counter);
                }
            }
        }
        return "<section id=\"main-effect\"><h2>Main effect: " + outcomeName + " of " + escapeMarkup(counterName)
                + "</h2>\n" + formatTable("Mean") + "</section>\n";
    }

    String formatBreakdown(BreakdownTable.Breakdown breakdown) {
        breakdown.summariesByGroup().forEach((group, summaries) -> {
            addHeading(group);
            for (int index = 0; index < summaries.size(); index++) {
                addRow(breakdown.pool().getVariants().get(index), summaries.get(index));
            }
        });
        return formatTable("Mean " + outcomeName);
    }

    private String formatTable(String meanHeading) {
        return "<table><tr><th>Scenario<th>" + meanHeading + (isPooled ? "<th>5–95% of runs" : "")
                + "<th>Change<th>Mean paired difference<th>95% confidence interval"
                + (isPooled ? "<th>5–95% of paired differences\n" : "\n") + rows + "</table>";
    }

    private void addHeading(String text) {
        if (!text.isEmpty()) {
            rows.append("<tr><th colspan=\"" + (isPooled ? 7 : 5) + "\">" + escapeMarkup(text));
        }
    }

    private void addRow(Sweep.Variant variant, CounterSummary counter) {
        CounterSummary.OutcomeSummary outcome = selectOutcome(counter);
        outcomeName = outcome.outcome().getName();
        rows.append("<tr><td>" + escapeMarkup(ReportText.formatLabel(variant)) + "<td>" + formatNumber(outcome.mean())
                + formatSpread(outcome.quantiles()) + formatDifference(outcome)
                + formatSpread(outcome.differenceQuantiles()) + "\n");
    }

    private String formatSpread(double[] quantiles) {
        return isPooled ? "<td>" + ReportText.formatRange(quantiles[0], quantiles[quantiles.length - 1]) : "";
    }

    /** Returns the total of a flow, or the peak of a level. */
    private static CounterSummary.OutcomeSummary selectOutcome(CounterSummary counter) {
        return findOutcome(counter, Outcome.TOTAL)
                .or(() -> findOutcome(counter, Outcome.PEAK))
                .orElseThrow();
    }

    private static Optional<CounterSummary.OutcomeSummary> findOutcome(CounterSummary counter, Outcome outcome) {
        return counter.outcomes().stream()
                .filter(summary -> summary.outcome() == outcome)
                .findFirst();
    }

    private static String formatDifference(CounterSummary.OutcomeSummary outcome) {
        return outcome.difference()
                .map(difference -> "<td>" + formatChange(difference.mean(), outcome.mean() - difference.mean())
                        + "<td>" + formatNumber(difference.mean())
                        + "<td>" + ReportText.formatRange(difference.low(), difference.high()))
                .orElse("<td><td><td>");
    }

    private static String formatChange(double difference, double baseline) {
        return baseline > 0 ? String.format(Locale.ROOT, "%+.1f%%", 100 * difference / baseline) : "";
    }
}
