package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.LayoutHints.Content;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TableScanner;
import io.tickgraph.graph.table.TextLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Reads the formats with one edge per row: CSV and other delimited text, Parquet, SNAP, KONECT and Graphalytics. */
final class EdgeListReader {
    private EdgeListReader() {}

    static EdgeCollector readEdges(
            List<Path> files, ImportFormat detectedFormat, boolean directed, ImportContext context) throws IOException {
        KonectHeader konectHeader = KonectHeader.readCommonHeader(files, context.options());
        konectHeader.checkOptions(files.getFirst(), context);
        ImportFormat format = konectHeader == KonectHeader.ABSENT ? detectedFormat : ImportFormat.SNAP;
        List<Table> parts = openTables(files, format, context);
        List<Table> tables =
                parts.stream().filter(part -> part.getColumnCount() > 0).toList();
        checkInput(!tables.isEmpty(), "%s is empty: it has neither a header nor an edge.", files.getFirst());

        if (context.options().directed == null) {
            parts.forEach(EdgeListReader::checkNotCalledDirected);
        }
        if (format == ImportFormat.CSV && context.options().hasHeader == null) {
            TableOpener.checkNoPandasHeader(
                    tables.getFirst(),
                    "Set --header or --skip-lines 1 if it is the header, and otherwise --no-header.");
        }
        var declaredCounts = new DeclaredEdgeCounts(parts, konectHeader);
        List<EdgeColumns> columnsByPart = resolvePartColumns(tables, format, konectHeader, context);
        List<Table> edgeTables = EdgeColumns.applyCommentRules(tables, columnsByPart);
        var attributes = EdgeAttributeReader.inspectTables(edgeTables, columnsByPart, List.of(), context.options());
        var collector = new EdgeCollector(
                context,
                context.options().isDirected(directed || konectHeader == KonectHeader.ASYM),
                columnsByPart.getFirst().weight() >= 0,
                columnsByPart.getFirst().layer() >= 0,
                attributes);
        TableScanner.scanRows(edgeTables, part -> {
            Table table = tables.get(part);
            EdgeColumns columns = columnsByPart.get(part);
            boolean isBipartite = konectHeader == KonectHeader.BIP;
            IdColumn source =
                    IdColumn.of(table, columns.source(), "the source id").withPrefix(isBipartite ? "left:" : "");
            IdColumn target =
                    IdColumn.of(table, columns.target(), "the target id").withPrefix(isBipartite ? "right:" : "");
            ColumnType weightType = columns.weight() < 0 ? ColumnType.OTHER : table.getValueType(columns.weight());
            if (columns.layer() >= 0) {
                table.checkLabelColumn(columns.layer());
            }
            int[] typeColumns = context.options().directed == null
                    ? findTypeColumns(table.hasHeader() ? table : tables.getFirst())
                    : new int[0];
            LongAdder rowCount = declaredCounts.getRowCount(table);
            RecordSink sink = collector.createSink();
            return sink.createHandler(row -> {
                checkNoDirectedType(row, typeColumns);
                rowCount.increment();
                collector.addEdge(
                        sink,
                        row,
                        context.idParser().parseId(row, source),
                        context.idParser().parseId(row, target),
                        collector.parseWeight(row, columns.weight(), weightType),
                        columns.layer() < 0 ? "" : row.getField(columns.layer()));
                attributes.addValues(sink, row, part);
            });
        });
        declaredCounts.checkCounts();
        return collector;
    }

    /** Returns the indexes of the columns in which Gephi could declare each edge's direction. */
    private static int[] findTypeColumns(Table table) {
        return IntStream.range(0, table.getColumnCount())
                .filter(column -> table.getColumnName(column).equalsIgnoreCase("type"))
                .toArray();
    }

    private static void checkNoDirectedType(Row row, int[] typeColumns) {
        for (int column : typeColumns) {
            if (row.getField(column).equalsIgnoreCase("directed")) {
                throw row.createFieldError(
                        column,
                        "the edge type",
                        "contradicts the default of undirected edges. Set --directed or --undirected for all rows.");
            }
        }
    }

    private static void checkNotCalledDirected(Table table) {
        checkInput(
                table.findLayout().map(TextLayout::comments).orElse(List.of()).stream()
                        .noneMatch(comment -> comment.toLowerCase(Locale.ROOT).startsWith("directed")),
                "%s: a comment calls the graph directed, which SNAP also writes for undirected graphs that list each edge in both directions. "
                        + "Set --directed if a row is one direction, or --undirected if a row is a contact in both directions.",
                table.getFile());
    }

    /** Returns a table for each file, which has no columns if it has no rows. */
    private static List<Table> openTables(List<Path> files, ImportFormat format, ImportContext context)
            throws IOException {
        ImportOptions options = context.options();
        List<Table> parts = new ArrayList<>();
        List<Table> tables = new ArrayList<>();
        Predicate<List<String>> isKnownHeader = names -> (ColumnRole.SOURCE.occursIn(names, options.sourceColumn)
                        && ColumnRole.TARGET.occursIn(names, options.targetColumn))
                || (!tables.isEmpty()
                        && !names.isEmpty()
                        && sortNames(names).equals(sortNames(listStoredNames(tables.getFirst()))));
        for (Path file : files) {
            Table table = new TableOpener(context)
                    .openEdgeTable(file, format, files.size() > 1 ? Content.EDGE_PART : Content.EDGES, isKnownHeader);
            parts.add(table);
            if (table.getColumnCount() > 0) {
                tables.add(table);
            } else {
                context.notes().add(InputFiles.getFileName(file) + " is empty.");
            }
        }
        return new TableOpener(context).reconcileEdgeParts(parts, format);
    }

    /** A part without a header, as {@code split} produces, has the columns of the first part. */
    private static List<EdgeColumns> resolvePartColumns(
            List<Table> tables, ImportFormat format, KonectHeader konectHeader, ImportContext context) {
        Table firstTable = tables.getFirst();
        EdgeColumns first = EdgeColumns.resolveColumns(firstTable, format, konectHeader, context);
        List<EdgeColumns> columnsByPart = new ArrayList<>();
        for (Table table : tables) {
            boolean hasHeader = table.hasHeader();
            ColumnRole.checkPartColumns(
                    table.getColumnCount() == firstTable.getColumnCount()
                            && (hasHeader
                                    ? haveMatchingNames(table, firstTable)
                                    : listPartitionNames(table).equals(listPartitionNames(firstTable))),
                    table,
                    firstTable);
            List<String> firstNames = normalizeNames(firstTable.getColumnNames());
            List<String> names = hasHeader ? normalizeNames(table.getColumnNames()) : firstNames;
            columnsByPart.add(names.equals(firstNames) ? first : first.reorderColumns(firstNames, names));
        }
        return columnsByPart;
    }

    private static List<String> listPartitionNames(Table table) {
        return table.getColumnNames().stream()
                .skip(table.getStoredColumnCount())
                .toList();
    }

    private static List<String> listStoredNames(Table table) {
        return table.getColumnNames().stream()
                .limit(table.getStoredColumnCount())
                .toList();
    }

    /** Another order of the columns requires that each name occurs once. */
    private static boolean haveMatchingNames(Table table, Table firstTable) {
        List<String> names = normalizeNames(table.getColumnNames());
        return names.equals(normalizeNames(firstTable.getColumnNames()))
                || (sortNames(table.getColumnNames()).equals(sortNames(firstTable.getColumnNames()))
                        && Set.copyOf(names).size() == names.size());
    }

    private static List<String> sortNames(List<String> names) {
        return normalizeNames(names).stream().sorted().toList();
    }

    /** Converts each name to lower case, unless only its letter case distinguishes it from another. */
    private static List<String> normalizeNames(List<String> names) {
        return names.stream()
                .map(name -> names.stream().anyMatch(other -> other.equalsIgnoreCase(name) && !other.equals(name))
                        ? name
                        : name.toLowerCase(Locale.ROOT))
                .toList();
    }
}
