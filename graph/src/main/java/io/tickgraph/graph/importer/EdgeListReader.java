package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TableScanner;
import io.tickgraph.graph.table.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the formats with one edge per row: CSV and other delimited text, Parquet, SNAP and Graphalytics. */
final class EdgeListReader {
    private static final Pattern SNAP_EDGE_COUNT = Pattern.compile("Nodes: *\\d+,? +Edges: *(\\d{1,18})");

    private EdgeListReader() {}

    static EdgeCollector readEdges(List<Path> files, ImportFormat format, boolean directed, ImportContext context)
            throws IOException {
        List<Table> tables = openTables(files, context);
        checkInput(!tables.isEmpty(), "%s is empty: it has neither a header nor an edge.", files.getFirst());

        List<String> comments =
                tables.getFirst() instanceof TextTable text ? text.getLayout().comments() : List.of();
        checkInput(
                context.options().directed != null
                        || comments.stream()
                                .noneMatch(comment ->
                                        comment.toLowerCase(Locale.ROOT).startsWith("directed")),
                "%s: a comment calls the graph directed, which SNAP also writes for undirected graphs that list each edge in both directions. "
                        + "Set --directed if a row is one direction, or --undirected if a row is a contact in both directions.",
                files.getFirst());
        List<EdgeColumns> columnsByPart = resolvePartColumns(tables, format, context);
        var collector = new EdgeCollector(
                context,
                directed,
                columnsByPart.getFirst().weight() >= 0,
                columnsByPart.getFirst().layer() >= 0);
        TableScanner.scanRows(tables, part -> {
            EdgeColumns columns = columnsByPart.get(part);
            RecordSink sink = collector.createSink();
            return sink.createHandler(row -> collector.addEdge(
                    sink,
                    row,
                    row.parseId(columns.source(), "the source id"),
                    row.parseId(columns.target(), "the target id"),
                    collector.parseWeight(row, columns.weight()),
                    columns.layer() < 0 ? "" : row.getField(columns.layer())));
        });
        noteEdgeCountMismatch(comments, collector.countEdges(), context.notes());
        return collector;
    }

    private static void noteEdgeCountMismatch(List<String> comments, long rowCount, Set<String> notes) {
        for (String comment : comments) {
            Matcher matcher = SNAP_EDGE_COUNT.matcher(comment);
            if (matcher.matches() && Long.parseLong(matcher.group(1)) != rowCount) {
                notes.add("A comment declares " + matcher.group(1) + " edges, but there are " + rowCount
                        + " rows. Check that the file is complete.");
            }
        }
    }

    private static List<Table> openTables(List<Path> files, ImportContext context) throws IOException {
        ImportOptions options = context.options();
        List<Table> tables = new ArrayList<>();
        for (Path file : files) {
            Table table = context.openEdgeTable(
                    file,
                    names -> ColumnRole.SOURCE.occursIn(names, options.sourceColumn)
                            && ColumnRole.TARGET.occursIn(names, options.targetColumn));
            if (table.getColumnCount() > 0) {
                tables.add(table);
            } else {
                context.notes().add(InputFiles.getFileName(file) + " is empty.");
            }
        }
        return tables;
    }

    /** A part without a header, as {@code split} produces, has the columns of the first part. */
    private static List<EdgeColumns> resolvePartColumns(
            List<Table> tables, ImportFormat format, ImportContext context) {
        Table firstTable = tables.getFirst();
        EdgeColumns first = EdgeColumns.resolveColumns(firstTable, format, context);
        List<EdgeColumns> columnsByPart = new ArrayList<>();
        for (Table table : tables) {
            boolean hasHeader = !table.getColumnNames().isEmpty();

            checkInput(
                    table.getColumnCount() == firstTable.getColumnCount()
                            && (!hasHeader || collectNames(table).equals(collectNames(firstTable))),
                    "%s has other columns than the first part, %s. %s",
                    table.getFile(),
                    firstTable.getFile(),
                    ColumnRole.describeColumns(table));
            columnsByPart.add(hasHeader ? EdgeColumns.resolveColumns(table, format, context) : first);
        }
        return columnsByPart;
    }

    private static Set<String> collectNames(Table table) {
        return table.getColumnNames().stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }
}
