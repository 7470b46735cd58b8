package io.tickgraph.cli.sweep;

import static io.tickgraph.cli.sweep.ReportText.escapeMarkup;
import static io.tickgraph.cli.sweep.ReportText.formatNumber;

import io.tickgraph.engine.scenario.Sweep;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The first table of a report: one outcome of one counter in every scenario of the sweep. */
final class MainEffectTable {
    private MainEffectTable() {}

    static String formatTable(String counterName, List<GroupSummary> groups) {
        var rows = new StringBuilder();
        String outcomeName = "";
        for (GroupSummary summary : groups) {
            Sweep.Group group = summary.group();
            if (!group.gridValues().isEmpty()) {
                rows.append("<tr><th colspan=\"5\">" + escapeMarkup(ReportText.formatGridValues(group.gridValues())));
            }
            for (int index = 0; index < group.variants().size(); index++) {
                CounterSummary counter = summary.variantCounters().get(index).get(counterName);
                if (counter != null) {
                    CounterSummary.OutcomeSummary outcome = selectOutcome(counter);
                    outcomeName = outcome.outcome().getName();
                    rows.append("<tr><td>"
                            + escapeMarkup(
                                    ReportText.formatLabel(group.variants().get(index))));
                    rows.append("<td>" + formatNumber(outcome.mean()) + formatDifference(outcome) + "\n");
                }
            }
        }
        return "<section id=\"main-effect\"><h2>Main effect: " + outcomeName + " of " + escapeMarkup(counterName)
                + "</h2>\n<table><tr><th>Scenario<th>Mean<th>Change<th>Mean paired difference"
                + "<th>95% confidence interval\n" + rows + "</table></section>\n";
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
