package io.tickgraph.cli.demo;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** Draws a series as a bar chart of ASCII characters. */
final class TextChart {
    private TextChart() {}

    /** Each column shows the maximum of its ticks. {@code values} has one element per tick, starting at tick 0. */
    static String formatChart(long[] values, int columnCount, int rowCount) {
        long[] columns = new long[Math.min(columnCount, values.length)];
        for (int tick = 0; tick < values.length; tick++) {
            int column = tick * columns.length / values.length;
            columns[column] = Math.max(columns[column], values[tick]);
        }
        long maximum = Math.max(1, Arrays.stream(columns).max().orElseThrow());
        var chart = new StringBuilder();
        for (int row = rowCount; row > 0; row--) {
            chart.append(String.format(Locale.ROOT, "%,9d |", maximum * row / rowCount));
            double threshold = maximum * (row - 0.5) / rowCount;
            chart.append(Arrays.stream(columns)
                            .mapToObj(value -> value >= threshold ? "#" : " ")
                            .collect(Collectors.joining())
                            .stripTrailing())
                    .append('\n');
        }
        String lastLabel = "tick " + (values.length - 1);
        return chart + " ".repeat(10) + "+" + "-".repeat(columns.length) + "\n" + " ".repeat(11) + "0"
                + " ".repeat(Math.max(1, columns.length - 1 - lastLabel.length())) + lastLabel;
    }
}
