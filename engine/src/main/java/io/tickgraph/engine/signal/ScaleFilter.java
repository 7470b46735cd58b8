package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomWake;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.IndexList;
import java.util.function.IntToLongFunction;

/** Evaluates a {@link io.tickgraph.api.WakeScale}, for which the signals have no access to the fields. */
@FunctionalInterface
public interface ScaleFilter {
    /**
     * Retains those of the strictly ascending {@code vertices} that pass the scale with their {@code units}, and stores
     * {@link RandomWake#computeMinUnits} of each in {@code minUnits}.
     */
    void retainVertices(SignalType type, IndexList vertices, IntToLongFunction units, IndexList minUnits);
}
