package io.tickgraph.scenario;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;

/** Receives a run's output. Only the rows of one vertex in one tick must arrive in order. Arrays are not retained. */
public interface OutputSink {
    void acceptRow(int tick, RowTable table, long vertexId, long[] values);

    /** Adds one delta per counter of {@code table} to the group with the attribute values {@code groupValues}. */
    void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas);

    /** Reports, possibly several times, a group that has a vertex; see {@link ModelDefinition#registersGroups}. */
    default void acceptGroup(int tick, CounterTable table, long[] groupValues) {}
}
