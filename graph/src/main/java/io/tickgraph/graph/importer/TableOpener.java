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
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TextLayout;
import io.tickgraph.graph.table.TextTable;
import java.io.IOException;
import java.nio.file.Path;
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

    /** {@code isKnownHeader} tests whether fields are the column names that {@code format} expects. */
    Table openEdgeTable(Path file, ImportFormat format, Predicate<List<String>> isKnownHeader) throws IOException {
        return openEdgeTable(file, format, Content.EDGES, isKnownHeader);
    }

    Table openEdgeTable(Path file, ImportFormat format, Content content, Predicate<List<String>> isKnownHeader)
            throws IOException {
        if (InputFiles.isParquet(file)) {
            return openParquet(file);
        }
        int skippedLineCount =
                format == ImportFormat.EPIHIPER ? Math.max(1, options.skippedLineCount) : options.skippedLineCount;
        Optional<Table> networkXTable = NetworkXTable.tryOpen(options.toTextFile(file), skippedLineCount);
        if (networkXTable.isPresent()) {
            return PartitionedTable.addPartitionColumns(networkXTable.get());
        }
        TextTable table = openText(
                file,
                new LayoutHints(
                        content, options.delimiter, skippedLineCount, options.hasHeader, isKnownHeader, hasTextIds));
        boolean mayMixWhitespace =
                options.delimiter == null && (format != ImportFormat.CSV || table.getColumnCount() == 2);
        return PartitionedTable.addPartitionColumns(mayMixWhitespace ? table.withMixedWhitespace() : table);
    }

    Table openPeopleTable(Path file) throws IOException {
        if (InputFiles.isParquet(file)) {
            return openParquet(file);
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
                hasTextIds);
        return PartitionedTable.addPartitionColumns(openText(file, hints));
    }

    /**
     * Returns a table for each of {@code parts}, in which the rows of all parts decide what a line with # or % means.
     *
     * @param skippedLineCount the number of lines that are ignored at the start of each part
     */
    List<Table> reconcileComments(List<Table> parts, int skippedLineCount) throws IOException {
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

    private Table openParquet(Path file) {
        return PartitionedTable.addPartitionColumns(new ParquetTable(file, options.encoding));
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
