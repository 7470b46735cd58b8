package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One element of {@code schedules}: a product of factors that depend on the tick.
 *
 * @param weekFactors the product of {@code weekdays} and {@code hours}, by tick modulo one week
 */
record Schedule(
        ActiveTicks ticks,
        BitSet layers,
        PersonFilter filter,
        double amplitude,
        long peakTick,
        double[] weekFactors,
        @Nullable Series series) {
    private static final int HOURS_PER_DAY = 24;

    /** A peak may precede tick 0. */
    private static long parsePeakTick(Parameter peak, Calendar calendar) {
        String text = peak.getKind() == Parameter.Kind.STRING ? peak.asString() : Long.toString(peak.asLong());
        long tick = TickCalendar.parseTick(text, calendar.dates(), peak::createError);
        if (TickCalendar.isNumber(text)) {
            peak.checkTickNumber(tick);
        }
        return tick;
    }

    static Schedule parseSchedule(Configuration configuration, Parameter table) {
        Stage stage = configuration.stage();
        if (Stream.of("season", "weekdays", "hours", "series")
                .noneMatch(key -> table.get(key).isPresent())) {
            throw table.createError("expected at least one of the keys season, weekdays, hours and series_file");
        }
        Calendar calendar = stage.calendar();
        int firstTick = calendar.parseFirstTick(table.get("start"), 0);
        Parameter season = table.get("season");
        Parameter series = table.get("series");
        VertexAttribute groupBy = series.isPresent() && table.get("by").isPresent()
                ? Attributes.parseGroupAttribute(table.get("by"), stage.attributes())
                : null;
        return new Schedule(
                new ActiveTicks(
                        firstTick,
                        calendar.parseLastTick(table.get("end"), firstTick),
                        Calendar.ALL_WEEKDAYS_MASK,
                        calendar),
                stage.layers().parseSet(table.get("layers")),
                PersonFilter.parseFilter(table.get("where"), stage.attributes()),
                season.isPresent() ? season.get("amplitude").asDoubleIn(0, 1) : 0,
                season.isPresent() ? parsePeakTick(season.get("peak"), calendar) : 0,
                parseWeekFactors(table, calendar),
                series.isPresent() ? Series.parseSeries(configuration, series, groupBy) : null);
    }

    private static double[] parseWeekFactors(Parameter table, Calendar calendar) {
        double[] byWeekday = parseWeekdayFactors(table.get("weekdays"));
        double[] byHour = parseHourFactors(table.get("hours"));
        int ticksPerDay = calendar.ticksPerDay();
        var factors = new double[byWeekday.length * ticksPerDay];
        // A tick has 24 equal parts, each of which lies within one hour.
        Arrays.setAll(
                factors,
                tick -> byWeekday[calendar.getWeekday(tick)]
                        * IntStream.range(tick * HOURS_PER_DAY, (tick + 1) * HOURS_PER_DAY)
                                .mapToDouble(part -> byHour[part / ticksPerDay % HOURS_PER_DAY])
                                .reduce(0, Double::sum)
                        / HOURS_PER_DAY);
        return factors;
    }

    private static double[] parseWeekdayFactors(Parameter weekdays) {
        double[] factors = new double[Calendar.WEEKDAYS.size()];
        boolean isTable = weekdays.getKind() == Parameter.Kind.TABLE;
        Arrays.fill(factors, isTable ? 1 : Parameters.parseMultiplier(weekdays));
        var listedDays = new BitSet();
        for (String name : isTable ? weekdays.getKeys() : List.<String>of()) {
            int day = Parameters.findName(weekdays.get(name), name.toLowerCase(Locale.ROOT), Calendar.WEEKDAYS);
            if (listedDays.get(day)) {
                throw weekdays.get(name).createError("the weekday is listed twice");
            }
            listedDays.set(day);
            factors[day] = Parameters.parseMultiplier(weekdays.get(name));
        }
        return factors;
    }

    private static double[] parseHourFactors(Parameter hours) {
        if (hours.getKind() == Parameter.Kind.LIST) {
            if (hours.asList().size() != HOURS_PER_DAY) {
                throw hours.createError("expected 24 factors, or a table with 'min' and 'max'; found "
                        + hours.asList().size() + " elements");
            }
            return hours.asList().stream()
                    .mapToDouble(Parameters::parseMultiplier)
                    .toArray();
        }
        int min = hours.get("min").asIntIn(0, HOURS_PER_DAY - 1, 0);
        int span =
                Math.floorMod(hours.get("max").asIntIn(0, HOURS_PER_DAY - 1, HOURS_PER_DAY - 1) - min, HOURS_PER_DAY);
        return IntStream.range(0, HOURS_PER_DAY)
                .mapToDouble(hour -> Math.floorMod(hour - min, HOURS_PER_DAY) <= span ? 1 : 0)
                .toArray();
    }

    boolean dependsOnRecipient() {
        return filter.conditions().length > 0 || (series != null && series.groupBy() != null);
    }

    /** Returns the factor without that of a series by group. Tracing looks back further than a weekly pattern. */
    double computeCommonFactor(int tick, boolean isTracing) {
        double season = 1
                + amplitude
                        * StrictMath.cos(2
                                * Math.PI
                                * (double) (tick - peakTick)
                                / ticks.calendar().getTicksPerYear());
        return season
                * (isTracing ? 1 : weekFactors[tick % weekFactors.length])
                * (series != null && series.groupBy() == null ? series.getFactor(tick, 0) : 1);
    }

    double getGroupFactor(int tick, VertexView person) {
        return series == null || series.groupBy() == null
                ? 1
                : series.getFactor(tick, person.getLong(series.groupBy()));
    }

    double computeMaxFactor() {
        return Math.max(
                1,
                (1 + amplitude)
                        * Arrays.stream(weekFactors).max().orElseThrow()
                        * (series == null ? 1 : series.maxFactor()));
    }
}
