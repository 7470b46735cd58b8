package io.tickgraph.engine.shard;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.RowTable;
import io.tickgraph.scenario.OutputSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The output of one tick, independent of how it is split over shards. */
record RecordedOutput(Map<String, List<String>> rowsByVertex, Map<String, Long> deltasByCell, Set<String> groups)
        implements OutputSink {
    RecordedOutput() {
        this(new TreeMap<>(), new TreeMap<>(), new TreeSet<>());
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        rowsByVertex
                .computeIfAbsent(tick + table.name() + vertexId, _ -> new ArrayList<>())
                .add(Arrays.toString(values));
    }

    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        for (int index = 0; index < deltas.length; index++) {
            String cell = tick + table.name() + Arrays.toString(groupValues) + index;
            deltasByCell.merge(cell, deltas[index], Long::sum);
            deltasByCell.remove(cell, 0L);
        }
    }

    @Override
    public void acceptGroup(int tick, CounterTable table, long[] groupValues) {
        groups.add(tick + table.name() + Arrays.toString(groupValues));
    }
}
