package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.LineReader;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.TableScanner;
import io.tickgraph.graph.table.TextFile;
import io.tickgraph.graph.table.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a square Matrix Market coordinate matrix. The entry in row i and column j is an edge from i to j. */
final class MatrixMarketReader {
    private static final Pattern BANNER = Pattern.compile(
            "%+ ?matrixmarket\\s+matrix\\s+coordinate\\s+(real|double|integer|pattern)\\s+(general|symmetric)");

    private MatrixMarketReader() {}

    static EdgeCollector readEdges(Path file, ImportContext context) throws IOException {
        TextFile input = context.options().toTextFile(file);
        Matcher banner = readBanner(input);
        boolean hasWeights = !banner.group(1).equals("pattern");
        boolean isSymmetric = banner.group(2).equals("symmetric");
        boolean directed = context.options().isDirected(!isSymmetric);
        checkInput(
                !(isSymmetric && directed),
                "%s is a symmetric matrix, which stores one entry for both directions. Omit --directed.",
                file);
        Row sizeRow = readSizeRow(input);
        long vertexCount = sizeRow.parseId(0, "the row count");
        long entryCount = sizeRow.parseId(2, "the entry count");
        if (sizeRow.parseId(1, "the column count") != vertexCount) {
            throw sizeRow.createError("the matrix has " + vertexCount + " rows and " + sizeRow.getField(1)
                    + " columns, but an adjacency matrix is square.");
        }
        context.addNumberedVertices(sizeRow, vertexCount);

        var table = TextTable.ofNumbers(input, sizeRow.position(), hasWeights ? 3 : 2);
        var collector = new EdgeCollector(context, directed, hasWeights, false);
        TableScanner.scanRows(List.of(table), _ -> {
            RecordSink sink = collector.createSink();
            return sink.createHandler(row -> collector.addEdge(
                    sink,
                    row,
                    VertexId.ofInteger(row.parseIndex(0, "the row index", vertexCount)),
                    VertexId.ofInteger(row.parseIndex(1, "the column index", vertexCount)),
                    collector.parseWeight(row, 2, ColumnType.UNTYPED),
                    ""));
        });
        if (collector.countEdges() != entryCount) {
            throw sizeRow.createError("the size line declares " + entryCount + " entries, but the file has "
                    + collector.countEdges() + ". Check that the file is complete.");
        }
        return collector;
    }

    private static Matcher readBanner(TextFile file) throws IOException {
        String firstLine = LineReader.readFirstLine(file);
        Matcher banner = BANNER.matcher(firstLine.toLowerCase(Locale.ROOT));
        if (!banner.matches()) {
            throw Row.createError(
                    file.path(),
                    1,
                    "expected \"%%MatrixMarket matrix coordinate\", then real, integer or pattern, then general or symmetric, found "
                            + Row.quoteText(firstLine) + ".");
        }
        return banner;
    }

    private static Row readSizeRow(TextFile file) throws IOException {
        try (var reader = new LineReader(file)) {
            return reader.readHeaderRow("rows columns entries", 3, 3);
        }
    }
}
