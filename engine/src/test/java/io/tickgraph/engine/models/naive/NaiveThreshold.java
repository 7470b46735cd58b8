package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** The state of one threshold. */
final class NaiveThreshold {
    private final JsonNode keys;
    private final List<Long> sums = new ArrayList<>();
    private int activationCount;

    /** The first active tick of the current activation, or -1. */
    private int firstActiveTick = -1;

    NaiveThreshold(JsonNode keys) {
        this.keys = keys;
    }

    /** Returns whether the threshold is active in {@code tick}, given its {@code members} after the previous tick. */
    boolean measureGroup(int tick, int startTick, List<Person> members) {
        boolean countsFromStart = keys.has("by") || keys.has("window") || keys.has("per");
        if (tick == 0 || tick < startTick + (countsFromStart ? 1 : 0)) {
            return false;
        }
        sums.addFirst(members.stream()
                .flatMap(person -> person.events.stream())
                .filter(counter -> Keys.allowsName(keys.get("counters"), counter))
                .count());
        double level = (double) sums.stream()
                .limit(keys.path("window").asInt(1))
                .mapToLong(Long::longValue)
                .sum();
        return compareLevel(
                tick,
                keys.has("per")
                        ? level
                                * keys.get("per").asDouble()
                                / (double) members.stream()
                                        .filter(person -> !person.isDead())
                                        .count()
                        : level);
    }

    private boolean compareLevel(int tick, double level) {
        boolean isOn = level >= keys.get("on").asDouble()
                && activationCount < keys.path("max_activations").asInt(Integer.MAX_VALUE);
        boolean isOff = keys.has("off") ? level < keys.get("off").asDouble() : keys.has("duration");
        boolean isIdle = firstActiveTick < 0;
        if (isIdle || (isOff && tick - firstActiveTick >= keys.path("duration").asInt(1))) {
            firstActiveTick = isOn ? tick + (isIdle ? keys.path("delay").asInt() : 0) : -1;
            activationCount += isOn ? 1 : 0;
        }
        return firstActiveTick >= 0 && tick >= firstActiveTick;
    }
}
