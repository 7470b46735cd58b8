package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TableScanner;
import io.tickgraph.graph.table.TextLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the formats with one edge per row: CSV and other delimited text, Parquet, SNAP, KONECT and Graphalytics. */
final class EdgeListReader {
    private static final Pattern SNAP_EDGE_COUNT = Pattern.compile("Nodes: *\\d+,? +Edges: *(\\d{1,18})");
    private static final Pattern KONECT_EDGE_COUNT = Pattern.compile("(\\d{1,18})\\s+\\d+\\s+\\d+");

    private EdgeListReader() {}

    static EdgeCollector readEdges(
            List<Path> files, ImportFormat detectedFormat, boolean directed, ImportContext context) throws IOException {
        KonectHeader konectHeader = KonectHeader.readHeader(context.options().toTextFile(files.getFirst()));
        konectHeader.checkOptions(files.getFirst(), context);
        ImportFormat format = konectHeader == KonectHeader.ABSENT ? detectedFormat : ImportFormat.SNAP;
        List<Table> tables = openTables(files, format, context);
        checkInput(!tables.isEmpty(), "%s is empty: it has neither a header nor an edge.", files.getFirst());

        List<String> comments =
                tables.getFirst().findLayout().map(TextLayout::comments).orElse(List.of());
        checkInput(
                context.options().directed != null
                        || comments.stream()
                                .noneMatch(comment ->
                                        comment.toLowerCase(Locale.ROOT).startsWith("directed")),
                "%s: a comment calls the graph directed, which SNAP also writes for undirected graphs that list each edge in both directions. "
                        + "Set --directed if a row is one direction, or --undirected if a row is a contact in both directions.",
                files.getFirst());
        List<EdgeColumns> columnsByPart = resolvePartColumns(tables, format, konectHeader, context);
        var collector = new EdgeCollector(
                context,
                context.options().isDirected(directed || konectHeader == KonectHeader.ASYM),
                columnsByPart.getFirst().weight() >= 0,
                columnsByPart.getFirst().layer() >= 0);
        TableScanner.scanRows(tables, part -> {
            Table table = tables.get(part);
            EdgeColumns columns = columnsByPart.get(part);
            boolean isBipartite = konectHeader == KonectHeader.BIP;
            IdColumn source =
                    IdColumn.of(table, columns.source(), "the source id").withPrefix(isBipartite ? "left:" : "");
            IdColumn target =
                    IdColumn.of(table, columns.target(), "the target id").withPrefix(isBipartite ? "right:" : "");
            ColumnType weightType = table.getColumnType(Math.max(0, columns.weight()));
            int typeColumn = context.options().directed == null ? findTypeColumn(table) : -1;
            RecordSink sink = collector.createSink();
            return sink.createHandler(row -> {
                if (typeColumn >= 0 && row.getField(typeColumn).equalsIgnoreCase("directed")) {
                    throw row.createFieldError(
                            typeColumn,
                            "the edge type",
                            "contradicts the default of undirected edges. Set --directed or --undirected for all rows.");
                }
                collector.addEdge(
                        sink,
                        row,
                        context.idParser().parseId(row, source),
                        context.idParser().parseId(row, target),
                        collector.parseWeight(row, columns.weight(), weightType),
                        columns.layer() < 0 ? "" : row.getField(columns.layer()));
            });
        });
        checkEdgeCount(files.getFirst(), comments, konectHeader, collector.countEdges());
        return collector;
    }

    /** Returns the index of the column in which Gephi declares each edge's direction, or -1. */
    private static int findTypeColumn(Table table) {
        return table.getColumnNames().stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .toList()
                .indexOf("type");
    }

    /** More rows than declared are valid, because some files count both directions of an edge once. */
    private static void checkEdgeCount(Path file, List<String> comments, KonectHeader konectHeader, long rowCount) {
        for (String comment : comments) {
            Matcher matcher =
                    (konectHeader == KonectHeader.ABSENT ? SNAP_EDGE_COUNT : KONECT_EDGE_COUNT).matcher(comment);
            if (matcher.matches()) {
                checkInput(
                        Long.parseLong(matcher.group(1)) <= rowCount,
                        "%s: a comment declares %s edges, but there are %d rows. Check that the file is complete, or skip the comment with --skip-lines.",
                        file,
                        matcher.group(1),
                        rowCount);
            }
        }
    }

    private static List<Table> openTables(List<Path> files, ImportFormat format, ImportContext context)
            throws IOException {
        ImportOptions options = context.options();
        List<Table> tables = new ArrayList<>();
        Predicate<List<String>> isKnownHeader = names -> (ColumnRole.SOURCE.occursIn(names, options.sourceColumn)
                        && ColumnRole.TARGET.occursIn(names, options.targetColumn))
                || (!tables.isEmpty()
                        && !names.isEmpty()
                        && names.equals(tables.getFirst().getColumnNames()));
        for (Path file : files) {
            Table table = new TableOpener(context).openEdgeTable(file, format, isKnownHeader);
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
            List<Table> tables, ImportFormat format, KonectHeader konectHeader, ImportContext context) {
        Table firstTable = tables.getFirst();
        EdgeColumns first = EdgeColumns.resolveColumns(firstTable, format, konectHeader, context);
        List<EdgeColumns> columnsByPart = new ArrayList<>();
        for (Table table : tables) {
            boolean hasHeader = table.hasHeader();
            checkInput(
                    table.getColumnCount() == firstTable.getColumnCount()
                            && (hasHeader
                                    ? collectNames(table).equals(collectNames(firstTable))
                                    : listPartitionNames(table).equals(listPartitionNames(firstTable))),
                    "%s has other columns than the first part, %s. %s",
                    table.getFile(),
                    firstTable.getFile(),
                    ColumnRole.describeColumns(table));
            columnsByPart.add(hasHeader ? EdgeColumns.resolveColumns(table, format, konectHeader, context) : first);
        }
        return columnsByPart;
    }

    private static List<String> listPartitionNames(Table table) {
        return table.getColumnNames().stream()
                .skip(table.getStoredColumnCount())
                .toList();
    }

    private static Set<String> collectNames(Table table) {
        return table.getColumnNames().stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }
}
