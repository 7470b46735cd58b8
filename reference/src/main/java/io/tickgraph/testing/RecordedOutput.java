package io.tickgraph.testing;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.RowTable;
import io.tickgraph.scenario.OutputSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows of all ticks, and the grouped counters of the last. */
final class RecordedOutput implements OutputSink {
    private record Cell(String tableName, String counterName, boolean isGauge, List<Long> group) {
        Cell(CounterTable table, Counter counter, long[] group) {
            this(
                    table.name(),
                    counter.name(),
                    counter.gauge(),
                    Arrays.stream(group).boxed().toList());
        }
    }

    private final Map<String, List<ModelHarness.Row>> rowsByTable = new HashMap<>();
    private final Map<Cell, Long> counts = new HashMap<>();

    void beginTick() {
        counts.keySet().removeIf(cell -> !cell.isGauge);
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        rowsByTable
                .computeIfAbsent(table.name(), _ -> new ArrayList<>())
                .add(new ModelHarness.Row(
                        tick, vertexId, Arrays.stream(values).boxed().toList()));
    }

    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        for (int index = 0; index < table.counters().size(); index++) {
            counts.merge(new Cell(table, table.counters().get(index), groupValues), deltas[index], Long::sum);
        }
    }

    List<ModelHarness.Row> listRows(RowTable table) {
        return rowsByTable.getOrDefault(table.name(), List.of()).stream()
                .sorted(Comparator.comparingInt(ModelHarness.Row::tick).thenComparingLong(ModelHarness.Row::vertexId))
                .toList();
    }

    long getCount(CounterTable table, Counter counter, long[] groupValues) {
        return counts.getOrDefault(new Cell(table, counter, groupValues), 0L);
    }
}
