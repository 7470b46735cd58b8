package io.tickgraph.scenario;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.TickCalendar;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The {@code [hub]} table of a sweep file, which describes a hubverse model output file. See docs/sweeps.md.
 *
 * @param source the table, for error messages
 * @param firstEndDate the last day of {@code firstHorizon}
 * @param by empty, or the column of a counter table that has the location
 * @param totalLocation the location of the sum over all people; empty to omit it
 * @param columns the task id columns, among {@link #COLUMN_NAMES} and the keys of {@code constants}
 * @param quantileLevels empty to omit the output type {@code quantile}
 */
public record HubSettings(
        Parameter source,
        LocalDate originDate,
        int firstHorizon,
        int lastHorizon,
        LocalDate firstEndDate,
        int periodDays,
        List<String> by,
        String totalLocation,
        List<Target> targets,
        List<String> columns,
        Map<String, String> constants,
        List<Double> quantileLevels,
        boolean hasSamples,
        int fractionDigits) {
    /** The columns that follow the task ids. */
    public static final List<String> OUTPUT_COLUMN_NAMES = List.of("output_type", "output_type_id", "value");

    private static final List<String> COLUMN_NAMES =
            List.of("origin_date", "reference_date", "scenario_id", "target", "horizon", "target_end_date", "location");
    private static final int MAX_HORIZON = 10_000;
    private static final int DAYS_PER_WEEK = 7;

    /** One value of the column {@code target}. */
    public record Target(String name, Parameter counter, ObservationModel observationModel) {}

    static HubSettings parseSettings(Parameter hub, int scenarioCount) {
        LocalDate originDate = parseDate(hub.get("origin_date"));
        List<Parameter> horizons = hub.get("horizons").asList();
        if (horizons.size() != 2) {
            throw hub.get("horizons").createError("expected the first and the last horizon, such as [1, 4]");
        }
        int firstHorizon = horizons.getFirst().asIntIn(-MAX_HORIZON, MAX_HORIZON);
        boolean isWeekly =
                parseChoice(hub.get("period"), List.of("week", "day")).equals("week");
        LocalDate firstEndDate = isWeekly
                ? originDate
                        .with(TemporalAdjusters.previousOrSame(DayOfWeek.SATURDAY))
                        .plusWeeks(firstHorizon)
                : originDate.plusDays(firstHorizon);
        List<String> by = hub.get("by").isPresent() ? List.of(hub.get("by").asString()) : List.of();
        String totalLocation = hub.get("total_location").asStringOr("");
        var constants = new LinkedHashMap<String, String>();
        for (String name : hub.get("constants").getKeys()) {
            if (COLUMN_NAMES.contains(name) || OUTPUT_COLUMN_NAMES.contains(name)) {
                throw hub.get("constants").get(name).createError("the sweep computes this column");
            }
            constants.put(name, hub.get("constants").get(name).asString());
        }
        List<String> outputTypes = parseChoices(hub.get("output_types"), List.of("quantile", "sample"));
        List<Double> quantileLevels = parseLevels(hub.get("quantiles"));
        return new HubSettings(
                hub,
                originDate,
                firstHorizon,
                horizons.getLast().asIntIn(firstHorizon, MAX_HORIZON),
                hub.get("first_end_date").isPresent() ? parseDate(hub.get("first_end_date")) : firstEndDate,
                isWeekly ? DAYS_PER_WEEK : 1,
                by,
                totalLocation,
                parseTargets(hub.get("targets")),
                Stream.concat(
                                parseColumns(hub, scenarioCount > 1, !by.isEmpty() || !totalLocation.isEmpty())
                                        .stream(),
                                constants.keySet().stream())
                        .toList(),
                constants,
                outputTypes.contains("quantile") ? quantileLevels : List.of(),
                outputTypes.contains("sample"),
                hub.get("decimals").asIntIn(0, 10, 4));
    }

    public LocalDate getEndDate(int horizon) {
        return firstEndDate.plusDays((long) periodDays * (horizon - firstHorizon));
    }

    /** Refuses to omit a column without which two rows would have equal task ids. */
    private static List<String> parseColumns(Parameter hub, boolean hasScenarios, boolean hasLocations) {
        Parameter parameter = hub.get("columns");
        var columns = new ArrayList<>(parseChoices(parameter, COLUMN_NAMES));
        if (!parameter.isPresent()) {
            columns.removeIf(name -> name.equals("reference_date")
                    || (name.equals("scenario_id") && !hasScenarios)
                    || (name.equals("location") && !hasLocations));
        }
        if (columns.contains("location") && !hasLocations) {
            throw parameter.createError("the column 'location' requires 'by' or 'total_location'");
        }
        Map.of(
                        "scenario_id",
                        hasScenarios,
                        "location",
                        hub.get("by").isPresent(),
                        "target",
                        hub.get("targets").asList().size() > 1,
                        "horizon",
                        !columns.contains("target_end_date"))
                .forEach((name, isRequired) -> {
                    if (isRequired && !columns.contains(name)) {
                        throw parameter.createError("expected the column '" + name + "', in which the rows differ");
                    }
                });
        return columns;
    }

    private static List<Target> parseTargets(Parameter entries) {
        var names = new HashSet<String>();
        var targets = new ArrayList<Target>();
        for (Parameter entry : entries.asList()) {
            String name = entry.get("name").asString();
            if (!names.add(name)) {
                throw entry.get("name").createError("two targets are named '" + name + "'");
            }
            targets.add(new Target(name, entry.get("counter"), ObservationModel.parseModel(entry)));
        }
        if (targets.isEmpty()) {
            throw entries.createError("expected targets such as [{ name = \"inc hosp\", counter = \"new_H\" }]");
        }
        return targets;
    }

    /** The default is the 23 levels of the United States' hubs. */
    private static List<Double> parseLevels(Parameter levels) {
        if (levels.asList().isEmpty()) {
            return Stream.concat(
                            Stream.of(0.01, 0.025, 0.975, 0.99),
                            IntStream.range(1, 20).mapToObj(step -> step / 20.0))
                    .sorted()
                    .toList();
        }
        return levels.asList().stream()
                .map(level -> level.asDoubleIn(0, 1))
                .distinct()
                .sorted()
                .toList();
    }

    /** The default is all of {@code choices}. */
    private static List<String> parseChoices(Parameter list, List<String> choices) {
        if (list.isPresent() && list.asList().isEmpty()) {
            throw list.createError("expected at least one of: " + String.join(", ", choices));
        }
        return list.isPresent()
                ? list.asList().stream()
                        .map(element -> parseChoice(element, choices))
                        .distinct()
                        .toList()
                : choices;
    }

    /** The default is the first of {@code choices}. */
    private static String parseChoice(Parameter parameter, List<String> choices) {
        String value = parameter.asStringOr(choices.getFirst());
        if (!choices.contains(value)) {
            throw parameter.createError("found '" + value + "', expected one of: " + String.join(", ", choices));
        }
        return value;
    }

    private static LocalDate parseDate(Parameter parameter) {
        try {
            return LocalDate.parse(
                    TickCalendar.normalizeDate(parameter.asString()).orElse(""));
        } catch (DateTimeException _) {
            throw parameter.createError("expected a date such as 2024-11-30, found '" + parameter.asString() + "'");
        }
    }
}
