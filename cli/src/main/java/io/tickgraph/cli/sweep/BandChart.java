package io.tickgraph.cli.sweep;

import io.tickgraph.api.TickCalendar;
import java.text.NumberFormat;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Draws medians with quantile bands as inline SVG, which needs no script. The classes are styled in report.css. */
final class BandChart {
    private static final int WIDTH = 1000;
    private static final int HEIGHT = 520;
    private static final int LEFT = 90;
    private static final int RIGHT = 965;
    private static final int TOP = 20;
    private static final int BOTTOM = 440;
    private static final int DATE_LABEL_WIDTH = 120;
    private static final int AXIS_INTERVAL_COUNT = 6;

    private final StringBuilder svg = new StringBuilder();
    private final NumberFormat axisFormat = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.SHORT);
    private final int[] ticks;
    private final int lastTick;
    private final double valueStep;
    private final double minValue;
    private final double maxValue;

    /** {@code quantiles} has the values of {@link Statistics#PERCENTILES} for each plotted tick. */
    record Series(int colorIndex, List<double[]> quantiles) {}

    private BandChart(int[] ticks, List<Series> series) {
        this.ticks = ticks;
        lastTick = Math.max(1, ticks[ticks.length - 1]);
        DoubleSummaryStatistics range = series.stream()
                .flatMap(element -> element.quantiles().stream())
                .flatMapToDouble(Arrays::stream)
                .summaryStatistics();
        range.accept(0);
        valueStep = selectAxisStep(range.getMax() - range.getMin());
        minValue = Math.floor(range.getMin() / valueStep) * valueStep;
        maxValue = Math.max(minValue + valueStep, Math.ceil(range.getMax() / valueStep) * valueStep);
        axisFormat.setMaximumFractionDigits(1);
    }

    static String drawChart(int[] ticks, @Nullable TickCalendar calendar, List<Series> series) {
        var chart = new BandChart(ticks, series);
        chart.drawAxes(calendar);
        series.forEach(chart::drawSeries);
        return "<svg viewBox=\"0 0 " + WIDTH + " " + HEIGHT + "\" role=\"img\">" + chart.svg + "</svg>";
    }

    /** Returns 1, 2 or 5 times a power of ten, and at least 1. */
    private static double selectAxisStep(double range) {
        double minStep = Math.max(1, range / AXIS_INTERVAL_COUNT);
        double power = StrictMath.pow(10, Math.floor(StrictMath.log10(minStep)));
        double ratio = minStep / power;
        return power * (ratio <= 1 ? 1 : ratio <= 2 ? 2 : ratio <= 5 ? 5 : 10);
    }

    private void drawAxes(@Nullable TickCalendar calendar) {
        for (double value = minValue; value <= maxValue; value += valueStep) {
            svg.append("<path class=\"" + (value == 0 ? "zero" : "grid") + "\" d=\"M" + LEFT + " " + scaleValue(value)
                    + "H" + RIGHT + "\"/>");
            drawLabel(LEFT - 12, scaleValue(value) + 7, "end", axisFormat.format(value));
        }
        for (int tick = 0; tick <= lastTick; tick += (int) selectAxisStep(lastTick)) {
            drawLabel(scaleTick(tick), BOTTOM + 34, "middle", axisFormat.format(tick));
            if (calendar != null) {
                long x = Math.min(scaleTick(tick), WIDTH - DATE_LABEL_WIDTH / 2);
                svg.append("<g class=\"date\">");
                drawLabel(x, HEIGHT - 12, "middle", calendar.getDate(tick).toString());
                svg.append("</g>");
            }
        }
        if (calendar == null) {
            drawLabel((LEFT + RIGHT) / 2, HEIGHT - 12, "middle", "tick");
        }
    }

    private void drawLabel(long x, long y, String anchor, String text) {
        svg.append("<text x=\"" + x + "\" y=\"" + y + "\" text-anchor=\"" + anchor + "\">" + text + "</text>");
    }

    private void drawSeries(Series series) {
        int medianIndex = Statistics.PERCENTILES.length / 2;
        svg.append("<g class=\"color-" + series.colorIndex() + "\">");
        for (int lowerIndex = 0; lowerIndex < medianIndex; lowerIndex++) {
            svg.append("<polygon points=\"");
            appendPoints(series, lowerIndex, false);
            appendPoints(series, 2 * medianIndex - lowerIndex, true);
            svg.append("\"/>");
        }
        svg.append("<polyline points=\"");
        appendPoints(series, medianIndex, false);
        svg.append("\"/></g>");
    }

    private void appendPoints(Series series, int quantileIndex, boolean isReversed) {
        for (int index = 0; index < ticks.length; index++) {
            int point = isReversed ? ticks.length - 1 - index : index;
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
