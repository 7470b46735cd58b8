package io.tickgraph.engine;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.ScenarioHistory;

/**
 * A {@link TickResult} encodes the net effect of a tick, not its calls. An update without an effect, which a deferral may
 * skip, and the boundaries of blocks then change no byte that a replay compares.
 */
public final class NetEffects {
    private NetEffects() {}

    /** Returns false for a run up to scenario version 3, whose stored log positions hash the encoding of calls. */
    public static boolean appliesTo(ModelDefinition model) {
        return model.scenarioVersion() > ScenarioHistory.THIRD_VERSION;
    }
}
