package io.tickgraph.cli.report;

import static io.tickgraph.cli.report.HtmlReport.escapeMarkup;

import io.tickgraph.api.TickCalendar;
import java.text.NumberFormat;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Draws medians with quantile bands as an SVG document that needs no style sheet and no script. */
public final class BandChart {
    /** The colors of the baseline and of the variants, from the palette of Okabe and Ito. */
    public static final List<String> COLORS = List.of("#475569", "#d55e00", "#0072b2", "#009e73", "#cc79a7", "#e69f00");

    private static final int WIDTH = 1000;
    private static final int MARGIN = 16;
    private static final int LINE_HEIGHT = 30;
    private static final int LEGEND_INDENT = 48;

    /** The bounds of the plot area. Vertical positions are relative to the end of the title. */
    private static final int LEFT = 120;

    private static final int RIGHT = 930;
    private static final int TOP = 30;
    private static final int BOTTOM = 450;
    private static final int AXIS_INTERVAL_COUNT = 6;
    private static final double MIN_FRACTIONAL_STEP = 1e-6;

    /** SVG does not wrap text. This many characters of mean width fit in a line. */
    private static final Pattern LINE_PATTERN = Pattern.compile(".{1,64}(?: +|$)|.{64}", Pattern.DOTALL);

    private final StringBuilder svg = new StringBuilder();
    private final NumberFormat axisFormat = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.SHORT);
    private final int[] ticks;
    private final int lastTick;
    private final double valueStep;
    private final double minValue;
    private final double maxValue;

    /** {@code quantiles} has the 5%, 25%, 50%, 75% and 95% quantiles for each plotted tick that the runs have. */
    public record Series(String label, int colorIndex, List<double[]> quantiles) {}

    private BandChart(int[] ticks, List<Series> series, double[] observedValues) {
        this.ticks = ticks;
        lastTick = Math.max(1, ticks[ticks.length - 1]);
        DoubleSummaryStatistics range = series.stream()
                .flatMap(element -> element.quantiles().stream())
                .flatMapToDouble(Arrays::stream)
                .summaryStatistics();
        range.accept(0);
        Arrays.stream(observedValues).forEach(range);
        boolean hasFractions = Arrays.stream(observedValues).anyMatch(value -> value != Math.rint(value));
        valueStep = selectAxisStep(range.getMax() - range.getMin(), hasFractions ? MIN_FRACTIONAL_STEP : 1);
        minValue = Math.floor(range.getMin() / valueStep) * valueStep;
        maxValue = Math.max(minValue + valueStep, Math.ceil(range.getMax() / valueStep) * valueStep);
        axisFormat.setMaximumFractionDigits(valueStep < 1 ? 6 : 1);
    }

    public static String drawChart(
            String title, String valueLabel, int[] ticks, @Nullable TickCalendar calendar, List<Series> series) {
        return drawChart(title, valueLabel, ticks, calendar, series, new double[0]);
    }

    /** Also draws a point for each of {@code observedValues}, which is empty or has an element per tick. */
    public static String drawChart(
            String title,
            String valueLabel,
            int[] ticks,
            @Nullable TickCalendar calendar,
            List<Series> series,
            double[] observedValues) {
        var chart = new BandChart(ticks, series, observedValues);
        chart.svg.append("<g font-weight=\"bold\">");
        int titleHeight = chart.drawLines(MARGIN, 0, title);
        chart.svg.append("</g><g transform=\"translate(0 " + titleHeight + ")\">");
        int axesBottom = chart.drawAxes(valueLabel, calendar);
        series.forEach(chart::drawSeries);
        for (int point = 0; point < observedValues.length; point++) {
            chart.svg.append("<circle r=\"6\" cx=\"" + chart.scaleTick(ticks[point]) + "\" cy=\""
                    + chart.scaleValue(observedValues[point]) + "\"/>");
        }
        int height = titleHeight + chart.drawLegend(axesBottom + MARGIN, series) + MARGIN;
        return "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 " + WIDTH + " " + height
                + "\" role=\"img\" font-family=\"sans-serif\" font-size=\"22\" fill=\"#1c2430\"><title>"
                + escapeMarkup(title) + "</title><rect width=\"100%\" height=\"100%\" fill=\"#fff\"/>" + chart.svg
                + "</g></svg>";
    }

    /** Returns 1, 2 or 5 times a power of ten, and at least {@code lowerBound}. */
    private static double selectAxisStep(double range, double lowerBound) {
        double minStep = Math.max(lowerBound, range / AXIS_INTERVAL_COUNT);
        double power = StrictMath.pow(10, Math.floor(StrictMath.log10(minStep)));
        double ratio = minStep / power;
        return power * (ratio <= 1 ? 1 : ratio <= 2 ? 2 : ratio <= 5 ? 5 : 10);
    }

    /** Returns the vertical position of the last label. */
    private int drawAxes(String valueLabel, @Nullable TickCalendar calendar) {
        for (double value = minValue; value <= maxValue + valueStep / 2; value += valueStep) {
            svg.append("<path stroke=\"" + (value == 0 ? "#9aa4b2" : "#e9ecf0") + "\" stroke-width=\"2\" d=\"M" + LEFT
                    + " " + scaleValue(value) + "H" + RIGHT + "\"/>");
            drawLabel(LEFT - 12, scaleValue(value) + 7, "end", axisFormat.format(value));
        }
        svg.append("<g transform=\"rotate(-90)\">");
        drawLabel(-(TOP + BOTTOM) / 2, LINE_HEIGHT, "middle", valueLabel);
        svg.append("</g>");
        for (int tick = 0; tick <= lastTick; tick += (int) selectAxisStep(lastTick, 1)) {
            drawLabel(scaleTick(tick), BOTTOM + LINE_HEIGHT, "middle", axisFormat.format(tick));
            if (calendar != null) {
                svg.append("<g font-size=\"19\">");
                drawLabel(
                        scaleTick(tick),
                        BOTTOM + 2 * LINE_HEIGHT,
                        "middle",
                        calendar.getDate(tick).toString());
                svg.append("</g>");
            }
        }
        int y = BOTTOM + (calendar == null ? 2 : 3) * LINE_HEIGHT;
        drawLabel((LEFT + RIGHT) / 2, y, "middle", calendar == null ? "tick" : "tick and date");
        return y;
    }

    /** Returns the vertical position of the last line. */
    private int drawLegend(int top, List<Series> series) {
        int y = top;
        for (Series entry : series) {
            svg.append("<path stroke=\"" + COLORS.get(entry.colorIndex()) + "\" stroke-width=\"8\" d=\"M" + MARGIN + " "
                    + (y + LINE_HEIGHT - 8) + "h36\"/>");
            y = drawLines(MARGIN + LEGEND_INDENT, y, entry.label());
        }
        svg.append("<g fill=\"#535e6e\">");
        y = drawLines(MARGIN, y, "Lines: medians. Bands: 25–75% and 5–95% of the runs.");
        svg.append("</g>");
        return y;
    }

    /** Wraps {@code text} below {@code top}, and returns the vertical position of its last line. */
    private int drawLines(int x, int top, String text) {
        int y = top;
        for (Matcher line = LINE_PATTERN.matcher(text); line.find(); ) {
            y += LINE_HEIGHT;
            drawLabel(x, y, "start", line.group().strip());
        }
        return y;
    }

    private void drawLabel(long x, long y, String anchor, String text) {
        svg.append("<text x=\"" + x + "\" y=\"" + y + "\" text-anchor=\"" + anchor + "\">" + escapeMarkup(text)
                + "</text>");
    }

    private void drawSeries(Series series) {
        int medianIndex = series.quantiles().getFirst().length / 2;
        String color = COLORS.get(series.colorIndex());
        svg.append("<g fill=\"" + color + "\" fill-opacity=\"0.16\">");
        for (int lowerIndex = 0; lowerIndex < medianIndex; lowerIndex++) {
            svg.append("<polygon points=\"");
            appendPoints(series, lowerIndex, false);
            appendPoints(series, 2 * medianIndex - lowerIndex, true);
            svg.append("\"/>");
        }
        svg.append("<polyline fill=\"none\" stroke=\"" + color
                + "\" stroke-width=\"3.5\" stroke-linejoin=\"round\" points=\"");
        appendPoints(series, medianIndex, false);
        svg.append("\"/></g>");
    }

    private void appendPoints(Series series, int quantileIndex, boolean isReversed) {
        int pointCount = series.quantiles().size();
        for (int index = 0; index < pointCount; index++) {
            int point = isReversed ? pointCount - 1 - index : index;
            svg.append(scaleTick(ticks[point]))
                    .append(',')
                    .append(scaleValue(series.quantiles().get(point)[quantileIndex]))
                    .append(' ');
        }
    }

    private long scaleTick(int tick) {
        return Math.round(LEFT + (RIGHT - LEFT) * (double) tick / lastTick);
    }

    private long scaleValue(double value) {
        return Math.round(BOTTOM - (BOTTOM - TOP) * (value - minValue) / (maxValue - minValue));
    }
}
