package io.tickgraph.engine.randommodel;

import static io.tickgraph.engine.randommodel.RandomModel.selectElement;
import static io.tickgraph.engine.randommodel.RandomModel.selectInt;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.Column;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Field;
import io.tickgraph.api.GroupColumn;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import java.util.List;
import java.util.SplittableRandom;

/** The output tables of a {@link RandomModel}. */
final class RandomTables {
    private static final List<String> LABELS = List.of("a", "b", "c");
    private static final List<Column> COLUMNS = List.of(
            Column.ofCategory("label", LABELS),
            Column.ofInteger("integer"),
            Column.ofReal("real"),
            Column.ofVertexId("vertex"));

    private final List<RowTable> rowTables;
    private final List<Counter> counters;

    RandomTables(ModelBuilder builder, RandomModel model, List<Counter> counters, Field hashField) {
        this.counters = counters;
        rowTables = RandomGlobals.declareSubset(model, "rows", 3, name -> {
            SplittableRandom random = model.createFixedRandom(name);
            return name.equals("rows0")
                    ? builder.addTransitionList(LABELS, new CaseDefinition(LABELS, List.of()))
                    : builder.addRowTable(name, random.nextBoolean() ? "id" : "", selectSubset(COLUMNS, random));
        });
        VertexAttribute age = builder.getGraph().findVertexAttribute("age").orElseThrow();
        List<GroupColumn> groupColumns = List.of(
                GroupColumn.ofAttribute(age),
                GroupColumn.ofInteger("key", vertex -> vertex.getLong(hashField) >> 60),
                GroupColumn.ofCategory("label", LABELS, vertex -> Math.floorMod(vertex.getId(), LABELS.size())));
        SplittableRandom random = model.createFixedRandom("counter tables");
        for (int count = random.nextInt(3); count > 0; count--) {
            List<Counter> tableCounters =
                    selectElement(random, List.of(counters, counters.reversed(), counters.subList(0, 1)));
            if (random.nextInt(3) == 0) {
                builder.addCounterTable("counts" + count, selectSubset(List.of(age), random), tableCounters);
            } else {
                var period = new CounterTable.Period(selectInt(random, 1, 7), random.nextInt(3));
                builder.addCounterTable("counts" + count, selectSubset(groupColumns, random), tableCounters, period);
            }
        }
    }

    private static <T> List<T> selectSubset(List<T> values, SplittableRandom random) {
        return values.stream().filter(_ -> random.nextInt(3) > 0).toList();
    }

    void emitRows(Vertex vertex, SplittableRandom random) {
        while (!rowTables.isEmpty() && random.nextInt(3) == 0) {
            RowTable table = selectElement(random, rowTables);
            vertex.emitRow(table, createRow(table, random));
        }
    }

    void writeColumns(RandomRows rows, SplittableRandom random) {
        if (!rowTables.isEmpty()) {
            RowTable table = selectElement(random, rowTables);
            rows.block()
                    .emitRows(table, rows.createColumns(table.columns().size(), values -> createRow(table, values)));
        }
        rows.block().addToCounter(selectElement(random, counters), rows.createColumn(values -> values.nextInt(3) - 1));
        // The last element is null.
        Counter[] choices = counters.toArray(new Counter[counters.size() + 1]);
        rows.block()
                .addToCounters(
                        choices, rows.createColumn(values -> values.nextInt(choices.length)), random.nextInt(4) - 1);
    }

    private static long[] createRow(RowTable table, SplittableRandom random) {
        return table.columns().stream()
                .mapToLong(column -> createValue(column, random))
                .toArray();
    }

    private static long createValue(Column column, SplittableRandom random) {
        if (random.nextInt(4) == 0) {
            return Column.NULL;
        }
        return column.labels().isEmpty()
                ? random.nextLong() >> random.nextInt(Long.SIZE)
                : random.nextInt(column.labels().size());
    }
}
