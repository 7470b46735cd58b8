package io.tickgraph.models.algorithms;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import java.util.function.LongUnaryOperator;

/**
 * Lowers each vertex's value to the minimum of its in-neighbours' values plus {@code increment}, until none changes.
 *
 * @param initialValues maps a vertex id to its first value; {@link Long#MAX_VALUE} means none
 */
record MinimumPropagation(
        LongUnaryOperator initialValues, long increment, Field field, SignalType signal, Counter updated)
        implements VertexProgram {
    private static final int TYPICAL_BROADCAST_COUNT = 3;

    static MinimumPropagation declareProgram(
            ModelBuilder builder, Field field, long increment, LongUnaryOperator initialValues) {
        declareTraffic(builder);
        return new MinimumPropagation(
                initialValues,
                increment,
                field,
                builder.addSignalType(field.name(), Long.BYTES).buildCombined(Combiner.of(Reduction.MIN)),
                builder.addCounter("updated"));
    }

    /** A vertex sends only when its minimum falls, which happens a few times in a run. */
    static void declareTraffic(ModelBuilder builder) {
        builder.setExpectedTraffic(1 + Long.BYTES, TYPICAL_BROADCAST_COUNT);
    }

    @Override
    public void initialize(Vertex vertex) {
        vertex.setLong(field, Long.MAX_VALUE);
        relaxValue(vertex, initialValues.applyAsLong(vertex.getId()));
    }

    @Override
    public void update(Vertex vertex) {
        relaxValue(vertex, vertex.getCombined(signal, 0));
    }

    private void relaxValue(Vertex vertex, long candidate) {
        if (candidate < vertex.getLong(field)) {
            vertex.setLong(field, candidate);
            vertex.addToCounter(updated, 1);
            vertex.broadcast(signal, candidate + increment);
        }
    }
}
