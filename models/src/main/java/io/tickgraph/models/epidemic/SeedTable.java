package io.tickgraph.models.epidemic;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code seeds_file}.
 *
 * @param rowsByKind the rows with a positive count
 */
record SeedTable(StratumColumns columns, SortedMap<Kind, List<Row>> rowsByKind) {
    private static final List<String> OWN_COLUMN_NAMES = List.of("tick", "date", "state", "variant", "count");

    /** Precedes the name of an attribute that is one of {@link #OWN_COLUMN_NAMES}. */
    private static final String ATTRIBUTE_PREFIX = "person_";

    /**
     * What rows must have in common to share a selection.
     *
     * @param isInitial whether their tick is 0
     * @param variant empty for the default
     */
    record Kind(boolean isInitial, int state, String variant) {
        private static final Comparator<Kind> ORDER = Comparator.comparing(Kind::isInitial)
                .thenComparingInt(Kind::state)
                .thenComparing(Kind::variant);
    }

    record Row(int tick, List<Long> stratum, Kind kind, long count, long lineNumber) {
        Cell getCell() {
            return new Cell(tick, stratum);
        }
    }

    /** The rows of one cell compete for the same people. */
    record Cell(int tick, List<Long> stratum) {
        /** The default would give thousands of cells of small numbers one hash code. */
        @Override
        public int hashCode() {
            return Long.hashCode(Hashing.mix64(tick)) + stratum.hashCode();
        }
    }

    /** Returns null if {@code seeds} is a list. */
    static @Nullable SeedTable parseTable(ModelBuilder builder, Stage stage) {
        Parameter source = stage.model().get("seeds");
        if (source.getKind() != Parameter.Kind.STRING) {
            return null;
        }
        InputTable table = InputTable.parseTable(builder, stage, source, "count");
        TickColumn tickColumn = TickColumn.findColumn(table);
        int stateColumn = table.findColumn("state");
        int countColumn = table.findColumn("count");
        int variantColumn = table.findOptionalColumn("variant");
        StratumColumns columns = inferColumns(table);
        checkHeader(
                table,
                Stream.concat(
                                Stream.of(tickColumn.index(), stateColumn, countColumn, variantColumn),
                                columns.indexes().stream())
                        .toList());

        List<String> variants = Variants.parseNames(stage);
        var ticksByText = new HashMap<String, Integer>();
        var rowKeys = new HashSet<List<Object>>();
        var rowsByKind = new TreeMap<Kind, List<Row>>(Kind.ORDER);
        for (InputTable.Row row : table.rows()) {
            int tick = ticksByText.computeIfAbsent(row.getText(tickColumn.index()), _ -> parseTick(tickColumn, row));
            var kind = new Kind(
                    tick == 0,
                    row.parseName(stateColumn, "states", stage.disease().states()),
                    variantColumn < 0 || row.getText(variantColumn).isEmpty()
                            ? ""
                            : variants.get(row.parseName(variantColumn, "variants", variants)));
            var parsed = new Row(
                    tick,
                    columns.parseStratum(row),
                    kind,
                    row.parseCount(countColumn),
                    row.data().lineNumber());
            if (!rowKeys.add(List.of(parsed.getCell(), kind))) {
                throw row.createError("an earlier row has the same tick, state, variant and stratum");
            }
            if (parsed.count > 0) {
                rowsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(parsed);
            }
        }
        return new SeedTable(columns, rowsByKind);
    }

    private static int parseTick(TickColumn column, InputTable.Row row) {
        long tick = column.parseTick(row);
        if (tick < 0 || tick >= Integer.MAX_VALUE) {
            throw row.createError("expected a tick in 0.." + (Integer.MAX_VALUE - 1) + ", found " + tick + " for '"
                    + row.getText(column.index()) + "'");
        }
        return (int) tick;
    }

    private static StratumColumns inferColumns(InputTable table) {
        var columns = new ArrayList<StratumColumn>();
        var indexes = new ArrayList<Integer>();
        for (VertexAttribute attribute : table.stage().attributes()) {
            int index = table.findOptionalColumn(getColumnName(attribute));
            if (index >= 0) {
                indexes.add(index);
                columns.add(StratumColumn.inferColumn(
                        attribute,
                        table.rows().stream().map(row -> row.getText(index)).toList()));
            }
        }
        return new StratumColumns(table.source(), columns, indexes);
    }

    private static String getColumnName(VertexAttribute attribute) {
        boolean isReserved = OWN_COLUMN_NAMES.stream().anyMatch(attribute.name()::equalsIgnoreCase);
        return (isReserved ? ATTRIBUTE_PREFIX : "") + attribute.name();
    }

    /** An ignored column could be a misspelled attribute. One without a name is the index that pandas or R writes. */
    private static void checkHeader(InputTable table, List<Integer> usedColumns) {
        for (int index = 0; index < table.header().size(); index++) {
            String name = table.header().get(index);
            if (!usedColumns.contains(index) && !name.isEmpty()) {
                throw table.source()
                        .createError("the column '" + name + "' is unknown or repeated; expected " + OWN_COLUMN_NAMES
                                + " and the attributes "
                                + Parameters.formatNames(table.stage().attributes().stream()
                                        .map(SeedTable::getColumnName)
                                        .toList()));
            }
        }
    }

    /** Refuses a row up to {@code forkTick} that {@code parent} lacks. */
    void checkSharedRows(@Nullable SeedTable parent, int forkTick) {
        Set<List<Object>> parentRows = parent == null
                ? Set.of()
                : parent.streamRows(forkTick).map(parent::describeRow).collect(Collectors.toSet());
        streamRows(forkTick)
                .filter(row -> !parentRows.contains(describeRow(row)))
                .min(Comparator.comparingLong(Row::lineNumber))
                .ifPresent(row -> {
                    throw columns.source()
                            .createError("line " + row.lineNumber + ": a fork cannot add or change a seed of tick "
                                    + row.tick + ", because it shares the ticks up to " + forkTick
                                    + " with its parent");
                });
    }

    Stream<Row> streamRows(int lastTick) {
        return rowsByKind.values().stream().flatMap(List::stream).filter(row -> row.tick <= lastTick);
    }

    private List<Object> describeRow(Row row) {
        return List.of(row.tick + " " + columns.formatStratum(row.stratum), row.kind, row.count);
    }
}
