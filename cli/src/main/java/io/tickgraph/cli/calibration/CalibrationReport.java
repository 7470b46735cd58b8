package io.tickgraph.cli.calibration;

import static io.tickgraph.cli.report.HtmlReport.escapeMarkup;

import io.tickgraph.cli.report.BandChart;
import io.tickgraph.cli.report.HtmlReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.commons.math3.stat.StatUtils;

/** Writes a calibration's {@code report.html}: the marginals, and the fit against the data. */
final class CalibrationReport {
    static final String FILE_NAME = "report.html";

    private static final int MAX_CHART_COUNT = 200;
    private static final int SIGNIFICANT_DIGITS = 4;
    private static final int BIN_COUNT = 40;
    private static final int PRIOR_POINT_COUNT = 1000;
    private static final int HISTOGRAM_HEIGHT = 40;

    private CalibrationReport() {}

    static void writeReport(Path path, String title, Fit fit, Posterior posterior, String graphHash)
            throws IOException {
        var html = new HtmlReport(title);
        html.appendElement(
                "p",
                fit.generationCount() + " generations of " + fit.memberCount()
                        + " runs, by an iterative ensemble smoother with seed " + fit.seed() + ". "
                        + posterior.describeFit());
        fit.observations().forEach(data -> html.appendElement("p", data.description()));
        posterior
                .listWarnings()
                .forEach(warning ->
                        html.appendMarkup("<section class=\"warning\">" + escapeMarkup(warning) + "</section>\n"));
        html.appendElement("h2", "Marginal distributions");
        html.appendMarkup("<section><table><tr><th>Key<th>Median<th>90% interval<th>90% of the prior"
                + "<th colspan=\"3\">Posterior (orange) and prior (grey)\n");
        IntStream.range(0, fit.priors().size())
                .forEach(index ->
                        html.appendMarkup(formatMarginal(fit.priors().get(index), posterior.listValues(index))));
        html.appendMarkup("</table></section>\n");
        html.appendElement("h2", "Fit against the data");
        html.appendElement(
                "p",
                "Points are observed values, in the last tick of their periods. The runs include the likelihood's error. "
                        + (posterior.fittedSeries().size() > MAX_CHART_COUNT
                                ? "These are the first " + MAX_CHART_COUNT + " series. "
                                : "")
                        + CalibrationTables.FIT_FILE_NAME + " has all values.");
        html.appendMarkup("<section class=\"charts\">");
        posterior.fittedSeries().stream()
                .limit(MAX_CHART_COUNT)
                .forEach(fitted -> html.appendFigure(BandChart.drawChart(
                        fitted.data().formatLabel(fitted.series()),
                        "reported value",
                        fitted.data().listTicks(fitted.series()),
                        fitted.data().calendar(),
                        List.of(new BandChart.Series(
                                "posterior; 5–95% contains " + fitted.countCoveredValues() + " of "
                                        + fitted.quantiles().size() + " points",
                                1,
                                fitted.quantiles())),
                        fitted.series().values())));
        html.appendMarkup("</section>\n");
        html.writeFile(path, graphHash);
    }

    private static String formatMarginal(Prior prior, double[] values) {
        double[] quantiles = Posterior.computeQuantiles(values);
        double[] priorValues = IntStream.range(0, PRIOR_POINT_COUNT)
                .mapToDouble(index -> prior.computeQuantile((index + 0.5) / PRIOR_POINT_COUNT))
                .toArray();
        double min = Math.min(StatUtils.min(values), prior.computeQuantile(0.01));
        double max = Math.max(StatUtils.max(values), prior.computeQuantile(0.99));
        return "<tr><td>" + escapeMarkup(prior.key()) + "<td>" + formatNumber(quantiles[2])
                + "<td>" + formatNumber(quantiles[0]) + " to " + formatNumber(quantiles[4])
                + "<td>" + formatNumber(prior.computeQuantile(0.05)) + " to "
                + formatNumber(prior.computeQuantile(0.95))
                + "<td>" + formatNumber(min)
                + "<td><svg class=\"histogram\" role=\"img\" preserveAspectRatio=\"none\" viewBox=\"0 0 " + BIN_COUNT
                + " "
                + HISTOGRAM_HEIGHT + "\"><title>Histograms, each scaled to its highest bin</title>"
                + drawHistogram(priorValues, min, max, "#d5dae2")
                + drawHistogram(values, min, max, BandChart.COLORS.get(1))
                + "</svg><td class=\"axis-end\">" + formatNumber(max) + "\n";
    }

    private static String drawHistogram(double[] values, double min, double max, String color) {
        double[] counts = new double[BIN_COUNT];
        for (double value : values) {
            if (min <= value && value <= max) {
                counts[Math.min(BIN_COUNT - 1, (int) (BIN_COUNT * (value - min) / (max - min)))]++;
            }
        }
        double maxCount = StatUtils.max(counts);
        var path = new StringBuilder("M0 " + HISTOGRAM_HEIGHT);
        for (double count : counts) {
            path.append(String.format(Locale.ROOT, "V%.1fh1", HISTOGRAM_HEIGHT * (1 - count / maxCount)));
        }
        return "<path fill=\"" + color + "\" fill-opacity=\"0.8\" d=\"" + path + "V" + HISTOGRAM_HEIGHT + "z\"/>";
    }

    private static String formatNumber(double value) {
        return CalibrationTables.formatNumber(value, SIGNIFICANT_DIGITS);
    }
}
