package io.tickgraph.cli.sweep;

import io.tickgraph.results.CsvWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Writes the rows of {@code summary.csv} and {@code summary-by-group.csv}. */
final class SummaryTable {
    private static final Statistics.MeanEstimate NO_DIFFERENCE =
            new Statistics.MeanEstimate(Double.NaN, Double.NaN, Double.NaN);
    private static final int FRACTION_DIGITS = 4;

    private SummaryTable() {}

    static void writeRows(CsvWriter csv, String keyFields, String counterName, CounterSummary summary, boolean isPooled)
            throws IOException {
        for (CounterSummary.OutcomeSummary outcome : summary.outcomes()) {
            csv.writeEncoded(keyFields);
            csv.writeEncoded(CsvWriter.encodeText(counterName));
            csv.writeEncoded(outcome.outcome().getName());
            writeNumbers(csv, outcome.mean());
            writeNumbers(csv, outcome.quantiles());
            Statistics.MeanEstimate difference = outcome.difference().orElse(NO_DIFFERENCE);
            writeNumbers(csv, difference.mean(), difference.low(), difference.high());
            if (isPooled) {
                double[] quantiles = outcome.differenceQuantiles();
                writeNumbers(csv, quantiles[0], quantiles[quantiles.length - 1]);
            }
            csv.endRow();
        }
    }

    /** Returns an empty field for NaN. */
    static String formatNumber(double value, int fractionDigits) {
        return Double.isNaN(value)
                ? ""
                : BigDecimal.valueOf(value)
                        .setScale(fractionDigits, RoundingMode.HALF_EVEN)
                        .stripTrailingZeros()
                        .toPlainString();
    }

    private static void writeNumbers(CsvWriter csv, double... values) {
        for (double value : values) {
            csv.writeEncoded(formatNumber(value, FRACTION_DIGITS));
        }
    }
}
