package io.tickgraph.graph.importer;

import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.LayoutHints;
import io.tickgraph.graph.table.LayoutHints.Content;
import io.tickgraph.graph.table.LineReader;
import io.tickgraph.graph.table.NetworkXTable;
import io.tickgraph.graph.table.Numbers;
import io.tickgraph.graph.table.ParquetTable;
import io.tickgraph.graph.table.PartitionedTable;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.SkippedLines;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TextLayout;
import io.tickgraph.graph.table.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Opens the files of an import as tables, and notes how their first lines were read. */
final class TableOpener {
    private final ImportContext context;
    private final ImportOptions options;
    private final boolean hasTextIds;

    TableOpener(ImportContext context) {
        this.context = context;
        options = context.options();
        hasTextIds = context.idParser().getScheme().isText();
    }

    /** Returns a table for each part of a format whose header is recognized by its source column. */
    List<Table> openContactTables(List<Path> files, ImportFormat format) throws IOException {
        List<Table> parts = new ArrayList<>();
        for (Path file : files) {
            parts.add(openEdgeTable(
                    file, format, Content.EDGES, names -> ColumnRole.SOURCE.occursIn(names, options.sourceColumn)));
        }
        return reconcileEdgeParts(parts, format);
    }

    /** Rejects {@code parts} if {@code --skip-lines} drops a row of one, and then calls {@link #reconcileComments}. */
    List<Table> reconcileEdgeParts(List<Table> parts, ImportFormat format) throws IOException {
        if (options.skippedLineCount > 0) {
            SkippedLines.checkNoRowIsSkipped(parts, options::toTextFile, options.skippedLineCount);
        }
        return reconcileComments(parts, countSkippedLines(format));
    }

    /**
     * Opens one part; pass all of them to {@link #reconcileEdgeParts}.
     *
     * @param isKnownHeader tests whether fields are the column names that {@code format} expects
     */
    Table openEdgeTable(Path file, ImportFormat format, Content content, Predicate<List<String>> isKnownHeader)
            throws IOException {
        if (InputFiles.isParquet(file)) {
            return openParquet(file, options.edgePaths);
        }
        int skippedLineCount = countSkippedLines(format);
        Optional<Table> networkXTable = NetworkXTable.tryOpen(options.toTextFile(file), skippedLineCount);
        if (networkXTable.isPresent()) {
            return PartitionedTable.addPartitionColumns(networkXTable.get(), options.edgePaths);
        }
        TextTable table = openText(
                file,
                new LayoutHints(
                        content,
                        options.delimiter,
                        skippedLineCount,
                        options.hasHeader,
                        isKnownHeader,
                        hasTextIds,
                        format == ImportFormat.SNAP));
        boolean mayMixWhitespace =
                options.delimiter == null && (format != ImportFormat.CSV || table.getColumnCount() == 2);
        return PartitionedTable.addPartitionColumns(
                mayMixWhitespace ? table.withMixedWhitespace() : table, options.edgePaths);
    }

    private int countSkippedLines(ImportFormat format) {
        return format == ImportFormat.EPIHIPER ? Math.max(1, options.skippedLineCount) : options.skippedLineCount;
    }

    /** Returns a table for each of {@code files} that has a header or a row. */
    List<Table> openPeopleTables(List<Path> files) throws IOException {
        List<Table> parts = new ArrayList<>();
        for (Path file : files) {
            parts.add(openPeopleTable(file));
        }
        return reconcileComments(parts, 0).stream()
                .filter(part -> part.getColumnCount() > 0)
                .toList();
    }

    private Table openPeopleTable(Path file) throws IOException {
        // Without --people, this is the vertex list beside a Graphalytics edge file.
        List<Path> givenPaths = options.peoplePaths.isEmpty() ? options.edgePaths : options.peoplePaths;
        if (InputFiles.isParquet(file)) {
            return openParquet(file, givenPaths);
        }
        String firstLine = LineReader.readFirstLine(options.toTextFile(file));
        int jsonLineCount = firstLine.startsWith("{") ? 1 : 0;
        // The name of an export's id column may also be an id.
        boolean hasExportedHeader = options.hasEscapedFormulas
                && options.idColumn != null
                && !Numbers.isNumber(options.idColumn)
                && firstLine.startsWith(options.idColumn + ",");
        var hints = new LayoutHints(
                Content.PEOPLE,
                null,
                jsonLineCount,
                hasExportedHeader ? Boolean.TRUE : null,
                names -> ColumnRole.ID.occursIn(names, options.idColumn),
                hasTextIds,
                false);
        return PartitionedTable.addPartitionColumns(openText(file, hints), givenPaths);
    }

    /**
     * Returns a table for each of {@code parts}, in which the rows of all parts decide what a line with # or % means.
     *
     * @param skippedLineCount the number of lines that are ignored at the start of each part
     */
    private List<Table> reconcileComments(List<Table> parts, int skippedLineCount) throws IOException {
        Optional<TextLayout> firstLayout = parts.stream()
                .filter(part -> part.getColumnCount() > 0)
                .findFirst()
                .flatMap(Table::findLayout);
        for (Table part : parts) {
            if (hasTextIds
                    && firstLayout.isPresent()
                    && part.getColumnCount() == 0
                    && part.findLayout().isPresent()) {
                firstLayout.get().checkCommentsOfPart(options.toTextFile(part.getFile()), skippedLineCount);
            }
        }
        boolean hasUncommentedRows = parts.stream()
                .flatMap(part -> part.findLayout().stream())
                .anyMatch(layout -> !layout.sampleRows().isEmpty());
        return hasUncommentedRows
                ? parts.stream().map(Table::withUncommentedRowsInOtherPart).toList()
                : parts;
    }

    /** Rejects the first part of a table if its line 1 is 0, 1, ..., which is also a common first row. */
    static void checkNoPandasHeader(Table firstPart, String advice) {
        if (firstPart.findLayout().filter(TextLayout::startsWithPositionalNames).isPresent()) {
            throw Row.createError(
                    firstPart.getFile(), 1, "the row could be data or the default header of pandas. " + advice);
        }
    }

    private Table openParquet(Path file, List<Path> givenPaths) {
        return PartitionedTable.addPartitionColumns(new ParquetTable(file, options.encoding), givenPaths);
    }

    private TextTable openText(Path file, LayoutHints hints) throws IOException {
        TextTable table = TextTable.open(options.toTextFile(file), hints);
        TextLayout layout = table.findLayout().orElseThrow();
        String fileName = InputFiles.getFileName(file);
        if (layout.titleLineCount() > 0) {
            context.notes()
                    .add("Ignored the text above the header in line " + (layout.firstDataLine() - 1) + " of " + fileName
                            + ".");
        }
        return table;
    }
}
