package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;

/** The state of one threshold. */
final class NaiveThreshold {
    private final JsonNode keys;
    private int activationCount;

    /** The first active tick of the current activation, or -1. */
    private int firstActiveTick = -1;

    NaiveThreshold(JsonNode keys) {
        this.keys = keys;
    }

    /** Returns whether the threshold is active in {@code tick}, given the {@code level} after the previous tick. */
    boolean compareLevel(int tick, double level) {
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
