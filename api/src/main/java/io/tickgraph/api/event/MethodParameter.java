package io.tickgraph.api.event;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;

/** The {@code transmission_method} key of the {@code epidemic} model. */
public final class MethodParameter {
    public static final String KEY = "transmission_method";
    public static final String PER_TICK = "per_tick";
    public static final String EVENT = "event";

    private MethodParameter() {}

    /**
     * Returns the method of the table {@code model} if it lacks {@link #KEY}: that of its earliest ancestor in a fork, and
     * otherwise the default of the release that stored it.
     */
    public static String findDefaultMethod(Parameter model) {
        ScenarioHistory history = model.getHistory();
        if (history.ancestors().isEmpty()) {
            return history.version() > ScenarioHistory.FOURTH_VERSION ? EVENT : PER_TICK;
        }
        Parameter ancestor = history.ancestors().getFirst().parameters();
        return ancestor.get(KEY).asStringOr(findDefaultMethod(ancestor));
    }
}
