package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.IntStream;

/** The time attributes of an edge, in whole hours. {@code start} and {@code end} count from the beginning of tick 0. */
public record ContactTimes(int start, int end, int startHour, int endHour, String weekdays) {
    /** Ascending, like the labels of a graph. */
    public static final List<String> WEEKDAY_LABELS = List.of("", "mon wed fri", "sat sun");

    /** Parallel edges have equal times. */
    public static ContactTimes deriveTimes(long sourceId, long targetId) {
        int sum = Math.floorMod(sourceId + targetId, 1 << 20);
        int start = sum % 3 * 53 - 40;
        return new ContactTimes(
                start, start + 7 + sum % 7 * 90, sum % 5 * 3, 1 + sum % 8 * 3, WEEKDAY_LABELS.get(sum % 11 / 4));
    }

    /** Returns the part of the tick's hours in which the edge is active. */
    double computeActiveFraction(JsonNode keys, int tick, int ticksPerDay, String weekday) {
        if (keys.has("weekdays") && !weekdays.isEmpty() && !weekdays.contains(weekday)) {
            return 0;
        }
        return streamHours(tick, tick, ticksPerDay)
                .mapToDouble(hour -> existsIn(keys, hour) && (!keys.has("start_hour") || isOpenIn(hour % 24)) ? 1 : 0)
                .average()
                .orElseThrow();
    }

    boolean isTraceable(JsonNode keys, int tick, int ticksPerDay) {
        return streamHours(tick + 1 - keys.path("traceable_ticks").asInt(7 * ticksPerDay), tick, ticksPerDay)
                .anyMatch(hour -> existsIn(keys, hour));
    }

    private boolean existsIn(JsonNode keys, int hour) {
        return (!keys.has("start") || hour >= start) && (!keys.has("end") || hour < end);
    }

    private boolean isOpenIn(int hour) {
        return startHour < endHour ? hour >= startHour && hour < endHour : hour >= startHour || hour < endHour;
    }

    private static IntStream streamHours(int firstTick, int lastTick, int ticksPerDay) {
        return IntStream.range(firstTick * 24 / ticksPerDay, (lastTick + 1) * 24 / ticksPerDay);
    }
}
