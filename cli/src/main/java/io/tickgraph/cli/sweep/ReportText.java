package io.tickgraph.cli.sweep;

import io.tickgraph.scenario.Sweep;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The labels and numbers of a sweep's report. */
final class ReportText {
    private ReportText() {}

    static String formatLabel(Sweep.Variant variant) {
        return appendGridValues(variant.name(), variant.gridValues());
    }

    static String appendGridValues(String text, Map<String, String> values) {
        return values.isEmpty() ? text : text + " (" + formatGridValues(values) + ")";
    }

    static String formatGridValues(Map<String, String> values) {
        return values.entrySet().stream()
                .map(entry -> entry.getKey() + " = " + entry.getValue())
                .collect(Collectors.joining(", "));
    }

    static String formatRange(double low, double high) {
        return Double.isNaN(low) ? "" : formatNumber(low) + " to " + formatNumber(high);
    }

    static String formatNumber(double value) {
        return Double.isNaN(value) ? "" : String.format(Locale.ROOT, Math.abs(value) < 100 ? "%.1f" : "%,.0f", value);
    }
}
