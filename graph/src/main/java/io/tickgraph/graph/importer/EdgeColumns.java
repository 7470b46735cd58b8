package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.table.PartitionedTable;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TextLayout;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The column indexes of an edge list. {@code weight} and {@code layer} are -1 if absent. */
record EdgeColumns(int source, int target, int weight, int layer, List<Integer> attributes) {
    private static final String PANDAS_INDEX_NAME = "__index_level_0__";

    /** Resolves the columns from the options, the header and the conventions of the format, in that order. */
    static EdgeColumns resolveColumns(
            Table table, ImportFormat format, KonectHeader konectHeader, ImportContext context) {
        ImportOptions options = context.options();
        checkInput(
                table.getColumnCount() >= 2,
                "%s: an edge list needs a source and a target column. %s Set --delimiter, or --skip-lines if a title precedes the table.",
                describeFirstRow(table),
                ColumnRole.describeColumns(table));
        int source = ColumnRole.SOURCE.findColumn(table, options.sourceColumn, options.edgePaths);
        int target = ColumnRole.TARGET.findColumn(table, options.targetColumn, options.edgePaths);
        int weight = ColumnRole.WEIGHT.findColumn(table, options.weightColumn, options.edgePaths);
        int layer = ColumnRole.LAYER.findColumn(table, options.layerColumn, options.edgePaths);
        List<Integer> attributes = EdgeAttributeReader.resolveColumns(table, List.of(), options);
        boolean hasWeightInColumn3 = konectHeader == KonectHeader.ABSENT
                ? format == ImportFormat.GRAPHALYTICS && table.getStoredColumnCount() == 3
                : table.getStoredColumnCount() >= 3;
        if (hasWeightInColumn3 && options.weightColumn == null && layer != 2 && !attributes.contains(2)) {
            weight = 2;
        }
        Deque<Integer> unused = new EdgeColumns(source, target, weight, layer, attributes)
                .findUnusedColumns(table).stream()
                        .sorted(Comparator.comparing(column -> !table.isIndexColumn(column)))
                        .collect(Collectors.toCollection(ArrayDeque::new));
        unused.removeIf(column -> PartitionedTable.isEnclosingColumn(table, column, options.edgePaths));
        int unresolvedCount = (source < 0 ? 1 : 0) + (target < 0 ? 1 : 0);
        if (unresolvedCount > 0) {
            table.checkIndexIsStored();
        }
        if (unused.size() > unresolvedCount) {
            unused.removeIf(column -> column >= table.getStoredColumnCount() || hasRowNumbers(table, column));
        }
        boolean startsWithIds = format == ImportFormat.SNAP || format == ImportFormat.GRAPHALYTICS;
        checkInput(
                unresolvedCount == 0
                        || unused.size() == unresolvedCount
                        || (startsWithIds && unused.size() > unresolvedCount),
                "%s: cannot tell which columns hold the ids. %s Set --source-column and --target-column, and --weight-column for weights. "
                        + "For rows of the form \"time i j\", set --format sociopatterns; for a title above the table, --skip-lines.",
                describeFirstRow(table),
                ColumnRole.describeColumns(table));
        source = source < 0 ? unused.removeFirst() : source;
        target = target < 0 ? unused.removeFirst() : target;
        var columns = new EdgeColumns(source, target, weight, layer, attributes);
        columns.validateColumns(table);
        columns.addNotes(table, context.notes());
        return columns;
    }

    /** Returns the same columns of a part that has the names {@code firstNames} in the order {@code partNames}. */
    EdgeColumns reorderColumns(List<String> firstNames, List<String> partNames) {
        IntUnaryOperator findIndex = column -> column < 0 ? column : partNames.indexOf(firstNames.get(column));
        return new EdgeColumns(
                findIndex.applyAsInt(source),
                findIndex.applyAsInt(target),
                findIndex.applyAsInt(weight),
                findIndex.applyAsInt(layer),
                attributes.stream().map(findIndex::applyAsInt).toList());
    }

    /** Returns each of {@code parts} with the rule for comments that suits the positions of its id columns. */
    static List<Table> applyCommentRules(List<Table> parts, List<EdgeColumns> columnsByPart) {
        return IntStream.range(0, parts.size())
                .mapToObj(part -> columnsByPart.get(part).source == 0 || columnsByPart.get(part).target == 0
                        ? parts.get(part)
                        : parts.get(part).withoutIdsInFirstColumn())
                .toList();
    }

    private static boolean hasRowNumbers(Table table, int column) {
        return table.getColumnName(column).equals(PANDAS_INDEX_NAME)
                || (column == 0
                        && table.findLayout().filter(TextLayout::hasRowNumbers).isPresent());
    }

    void validateColumns(Table table) {
        for (int column : attributes) {
            checkInput(
                    streamUsedColumns().filter(used -> used == column).count() == 1,
                    "%s: the edge attribute %s is also the source, the target, the weight or the layer. Set --source-column,"
                            + " --target-column, --weight-column or --layer-column to another column.",
                    table.getFile(),
                    describeColumn(table, column));
        }
        checkInput(
                streamUsedColumns().distinct().count() == streamUsedColumns().count(),
                "%s: --source-column, --target-column, --weight-column and --layer-column must be different columns. %s",
                table.getFile(),
                ColumnRole.describeColumns(table));
    }

    private void addNotes(Table table, Set<String> notes) {
        notes.add("The source is column " + describeColumn(table, source) + " and the target is column "
                + describeColumn(table, target) + ".");
        List<Integer> unused = findUnusedColumns(table);
        if (!unused.isEmpty()) {
            notes.add("Ignored edge columns: "
                    + unused.stream()
                            .map(column -> describeColumn(table, column))
                            .collect(Collectors.joining(", "))
                    + ". To use one, set --weight-column, --layer-column or --edge-attributes.");
        }
    }

    private static String describeFirstRow(Table table) {
        return table.getFile()
                + table.findLayout()
                        .map(layout -> ", line " + (layout.firstDataLine() - (table.hasHeader() ? 1 : 0)))
                        .orElse("");
    }

    private static String describeColumn(Table table, int column) {
        String name = table.getColumnName(column);
        return name.isEmpty() ? Integer.toString(column + 1) : Row.quoteText(name);
    }

    private IntStream streamUsedColumns() {
        return IntStream.concat(
                        IntStream.of(source, target, weight, layer),
                        attributes.stream().mapToInt(column -> column))
                .filter(column -> column >= 0);
    }

    private List<Integer> findUnusedColumns(Table table) {
        return IntStream.range(0, table.getColumnCount())
                .filter(column -> streamUsedColumns().noneMatch(used -> used == column))
                .boxed()
                .toList();
    }
}
