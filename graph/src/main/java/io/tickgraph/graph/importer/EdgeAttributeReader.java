package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TableScanner;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the columns that {@code --edge-attributes} lists. */
final class EdgeAttributeReader {
    static final EdgeAttributeReader EMPTY = new EdgeAttributeReader(List.of(), List.of(), List.of());

    /** Models give the first two a meaning, and {@code graph export} writes the others. */
    private static final Set<String> RESERVED_NAMES = Set.of(GraphSchema.WEIGHT, GraphSchema.LAYER, "source", "target");

    private final List<Table> tables;

    /** For each part, the column of each attribute. */
    private final List<List<Integer>> columnsByPart;

    private final List<AttributeColumn> attributes;

    private EdgeAttributeReader(
            List<Table> tables, List<List<Integer>> columnsByPart, List<AttributeColumn> attributes) {
        this.tables = tables;
        this.columnsByPart = columnsByPart;
        this.attributes = attributes;
    }

    /**
     * Returns the listed columns of {@code table}, ascending by name, so that the graph does not depend on their order.
     *
     * @param defaultNames those of the first columns of a table without a header
     */
    static List<Integer> resolveColumns(Table table, List<String> defaultNames, ImportOptions options) {
        return Stream.concat(
                        resolveSelections(table, defaultNames, options.edgeAttributeColumns, "--edge-attributes"),
                        resolveCategorical(table, defaultNames, options))
                .distinct()
                .sorted(Comparator.comparing(column -> AttributeColumn.deriveName(table, column, defaultNames)))
                .toList();
    }

    /** Scans {@code tables} to infer the types. {@code columnsByPart} has the result of {@link #resolveColumns} for each. */
    static EdgeAttributeReader inspectTables(
            List<Table> tables, List<EdgeColumns> columnsByPart, List<String> defaultNames, ImportOptions options)
            throws IOException {
        List<List<Integer>> columns =
                columnsByPart.stream().map(EdgeColumns::attributes).toList();
        if (columns.getFirst().isEmpty()) {
            return EMPTY;
        }
        Table first = tables.getFirst();
        List<String> names = columns.getFirst().stream()
                .map(column -> AttributeColumn.deriveName(first, column, defaultNames))
                .toList();
        for (String name : names) {
            checkInput(
                    !RESERVED_NAMES.contains(name) && names.indexOf(name) == names.lastIndexOf(name),
                    "%s: the edge attribute %s needs another column name, since that one is reserved or repeated.",
                    first.getFile(),
                    Row.quoteText(name));
        }
        List<Integer> categorical =
                resolveCategorical(first, defaultNames, options).toList();
        List<AttributeColumn> attributes = IntStream.range(0, names.size())
                .mapToObj(index -> new AttributeColumn(
                        names.get(index),
                        AttributeColumn.Owner.EDGE,
                        categorical.contains(columns.getFirst().get(index))
                                || IntStream.range(0, tables.size())
                                        .anyMatch(part -> tables.get(part)
                                                        .getColumnType(columns.get(part)
                                                                .get(index))
                                                == ColumnType.STRING),
                        options))
                .toList();
        TableScanner.scanRows(tables, part -> row -> {
            for (int index = 0; index < attributes.size(); index++) {
                int column = columns.get(part).get(index);
                attributes.get(index).inspectField(row, column, tables.get(part).getValueType(column));
            }
        });
        attributes.forEach(AttributeColumn::inferType);
        return new EdgeAttributeReader(tables, columns, attributes);
    }

    int getAttributeCount() {
        return attributes.size();
    }

    /** Appends the values of {@code row}, which belongs to {@code part}, to the current record of {@code sink}. */
    void addValues(RecordSink sink, Row row, int part) {
        for (int index = 0; index < attributes.size(); index++) {
            int column = columnsByPart.get(part).get(index);
            sink.addValue(attributes
                    .get(index)
                    .encodeField(row, column, tables.get(part).getColumnType(column)));
        }
    }

    void declareAttributes(AttributeRecords records) {
        attributes.forEach(attribute -> attribute.declareAttribute(records));
    }

    private static Stream<Integer> resolveCategorical(Table table, List<String> defaultNames, ImportOptions options) {
        return resolveSelections(table, defaultNames, options.edgeCategoricalColumns, "--edge-categorical");
    }

    private static Stream<Integer> resolveSelections(
            Table table, List<String> defaultNames, List<String> selections, String optionName) {
        List<String> names = table.hasHeader() ? table.getColumnNames() : defaultNames;
        return selections.stream().map(selection -> ColumnRole.resolveColumn(table, names, selection, optionName));
    }
}
