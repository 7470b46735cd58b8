package io.tickgraph.reference;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Column;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexState;
import io.tickgraph.scenario.OutputSink;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The digest change, counter deltas, aggregate contributions and output rows of one task in one tick. */
final class TickEffects {
    private record Row(RowTable table, long vertexId, long[] values) {}

    /** A LongBuffer compares by content. */
    private record Group(int tableIndex, LongBuffer values) {}

    private final List<CounterTable> counterTables;
    private final long[] counterDeltas;
    private final long[] contributions;
    private final List<Row> rows = new ArrayList<>();
    private final Map<Group, long[]> groupDeltas = new HashMap<>();
    private final Set<Group> registeredGroups = new HashSet<>();
    private long digestDelta;

    TickEffects(ModelDefinition model) {
        counterTables = model.counterTables();
        counterDeltas = new long[model.counters().size()];
        contributions = model.aggregates().stream()
                .mapToLong(aggregate -> aggregate.reduction().getIdentity())
                .toArray();
    }

    void addToDigest(long delta) {
        digestDelta += delta;
    }

    long getDigestDelta() {
        return digestDelta;
    }

    void addToCounter(VertexState vertex, Counter counter, long delta) {
        counterDeltas[counter.index()] += delta;
        for (CounterTable table : counterTables) {
            if (!table.counters().contains(counter)) {
                continue;
            }
            Group group = findGroup(vertex, table);
            groupDeltas.computeIfAbsent(group, _ -> new long[counterDeltas.length])[counter.index()] += delta;
        }
    }

    /** See {@link ModelDefinition#registersGroups}. */
    void registerGroups(VertexState vertex) {
        for (CounterTable table : counterTables) {
            try {
                registeredGroups.add(findGroup(vertex, table));
            } catch (RuntimeException _) {
                // A group function need be defined only for the vertices that add to a counter.
            }
        }
    }

    private static Group findGroup(VertexState vertex, CounterTable table) {
        long[] values = new long[table.groupBy().size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = table.groupFunctions().isEmpty()
                    ? vertex.getLong(table.groupBy().get(index))
                    : table.groupFunctions().get(index).applyAsLong(vertex);
        }
        return new Group(table.index(), LongBuffer.wrap(values));
    }

    void addContribution(Aggregate aggregate, long value) {
        contributions[aggregate.index()] = aggregate.reduction().apply(contributions[aggregate.index()], value);
    }

    void addRow(RowTable table, long vertexId, long[] values) {
        if (values.length != table.columns().size()) {
            throw new IllegalArgumentException("Table '" + table.name() + "' requires "
                    + table.columns().size() + " values per row, found " + values.length);
        }
        for (int index = 0; index < values.length; index++) {
            Column column = table.columns().get(index);
            long value = values[index];
            if (column.type() == ValueType.CATEGORY
                    && value != Column.NULL
                    && (value < 0 || value >= column.labels().size())) {
                throw new IllegalArgumentException("Column '" + column.name() + "' has no label with index " + value);
            }
        }
        rows.add(new Row(table, vertexId, values.clone()));
    }

    long getCounterDelta(Counter counter) {
        return counterDeltas[counter.index()];
    }

    long getContribution(Aggregate aggregate) {
        return contributions[aggregate.index()];
    }

    void writeOutput(int tick, OutputSink sink) {
        rows.forEach(row -> sink.acceptRow(tick, row.table(), row.vertexId(), row.values()));
        registeredGroups.forEach(group -> sink.acceptGroup(
                tick, counterTables.get(group.tableIndex()), group.values().array()));
        groupDeltas.forEach((group, deltas) -> {
            CounterTable table = counterTables.get(group.tableIndex());
            long[] tableDeltas = table.counters().stream()
                    .mapToLong(counter -> deltas[counter.index()])
                    .toArray();
            sink.acceptCounterDeltas(tick, table, group.values().array(), tableDeltas);
        });
    }
}
