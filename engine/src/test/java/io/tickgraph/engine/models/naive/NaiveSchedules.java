package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.IntStream;

/** Weekdays and the factors of {@code schedules}. It supports a whole number of hours per tick. */
record NaiveSchedules(JsonNode model) {
    int getWeekday(int tick) {
        return (NaiveIntervention.WEEKDAYS.indexOf(model.path("first_weekday").asText("mon")) + tick / getTicksPerDay())
                % 7;
    }

    int getTicksPerDay() {
        return model.path("ticks_per_day").asInt(1);
    }

    double computeFactor(Contact contact, int tick, boolean includesWeek) {
        double factor = computeTimeFactor(contact, tick, includesWeek);
        for (JsonNode schedule : model.path("schedules")) {
            if (tick >= schedule.path("start").asInt()
                    && tick <= schedule.path("end").asInt(tick)
                    && Keys.allowsName(schedule.path("layers"), contact.layer())
                    && contact.recipient().matchesFilter(schedule.path("where"))) {
                double years = (tick - schedule.at("/season/peak").asDouble()) / getTicksPerDay() / 365.25;
                factor *= 1 + schedule.at("/season/amplitude").asDouble() * Math.cos(2 * Math.PI * years);
                factor *= readSeries(schedule, contact.recipient(), tick);
                factor *= includesWeek
                        ? schedule.path("weekdays")
                                        .path(NaiveIntervention.WEEKDAYS.get(getWeekday(tick)))
                                        .asDouble(1)
                                * averageHours(schedule.path("hours"), tick)
                        : 1;
            }
        }
        return factor;
    }

    private double computeTimeFactor(Contact contact, int tick, boolean includesWeek) {
        JsonNode keys = model.path("edge_times");
        var times = ContactTimes.deriveTimes(contact.sender().id, contact.recipient().id);
        if (keys.isMissingNode()) {
            return 1;
        }
        if (includesWeek) {
            return times.computeActiveFraction(
                    keys, tick, getTicksPerDay(), NaiveIntervention.WEEKDAYS.get(getWeekday(tick)));
        }
        return times.isTraceable(keys, tick, getTicksPerDay()) ? 1 : 0;
    }

    private double averageHours(JsonNode hours, int tick) {
        int hourCount = 24 / getTicksPerDay();
        return IntStream.range(tick * hourCount, (tick + 1) * hourCount)
                .map(hour -> hour % 24)
                .mapToDouble(hour -> hour >= hours.path("min").asInt()
                                && hour <= hours.path("max").asInt(23)
                        ? hours.path(hour).asDouble(1)
                        : 0)
                .average()
                .orElseThrow();
    }

    /** The columns are tick, factor and optionally the group, and the ticks ascend. */
    private static double readSeries(JsonNode schedule, Person person, int tick) {
        return schedule.path("series")
                .asText()
                .lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .filter(row -> Integer.parseInt(row[0]) <= tick
                        && (row.length == 2
                                || row[2].equals(
                                        person.getLabel(schedule.get("by").asText()))))
                .mapToDouble(row -> Double.parseDouble(row[1]))
                .reduce(1, (_, later) -> later);
    }
}
