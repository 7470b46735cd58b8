package io.tickgraph.graph.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A delimited text file, plain or gzipped. Blank rows and comments are not data. */
public final class TextTable implements Table {

    private final Path file;
    private final TextLayout layout;

    /** False if the first column is not an id: a value such as "#1" is then data. */
    private final boolean allowsCommentsInData;

    /**
     * Infers the layout of {@code file} below its first {@code skippedLineCount} lines.
     *
     * @param delimiter null to detect it
     * @param isKnownHeader tests whether fields are the column names that the caller expects
     */
    public TextTable(
            Path file, @Nullable Delimiter delimiter, long skippedLineCount, Predicate<List<String>> isKnownHeader)
            throws IOException {
        this.file = file;
        this.layout = TextLayout.detectLayout(file, delimiter, skippedLineCount, isKnownHeader);
        this.allowsCommentsInData =
                !isKnownHeader.test(layout.columnNames().stream().skip(1).toList())
                        && layout.sampleRows().stream().limit(1).allMatch(row -> Numbers.isNumber(row.getField(0)));
    }

    /** Declares the layout: every row below the first {@code skippedLineCount} lines is numeric data. */
    public TextTable(Path file, Delimiter delimiter, long skippedLineCount, int columnCount) {
        this.file = file;
        this.layout = new TextLayout(delimiter, List.of(), columnCount, skippedLineCount + 1, List.of(), 0, List.of());
        this.allowsCommentsInData = true;
    }

    public TextLayout getLayout() {
        return layout;
    }

    @Override
    public Path getFile() {
        return file;
    }

    @Override
    public List<String> getColumnNames() {
        return layout.columnNames();
    }

    @Override
    public int getColumnCount() {
        return layout.columnCount();
    }

    @Override
    public BatchReader openReader() throws IOException {
        var reader = new TextChunkReader(file, layout.delimiter());
        return new BatchReader() {
            @Override
            public @Nullable Batch readBatch() throws IOException {
                TextChunk chunk = reader.readChunk();
                return chunk == null ? null : consumer -> parseChunk(chunk, consumer);
            }

            @Override
            public void close() throws IOException {
                reader.close();
            }
        };
    }

    private void parseChunk(TextChunk chunk, Consumer<Row> consumer) {
        for (int index = 0; index < chunk.getRecordCount(); index++) {
            if (chunk.getLineNumber(index) < layout.firstDataLine()
                    || (allowsCommentsInData && chunk.isComment(index))) {
                continue;
            }
            Row row = chunk.parseRow(index, layout.delimiter());
            int usedFieldCount = row.countUsedFields();
            if (usedFieldCount == 0) {
                continue;
            }
            if (usedFieldCount > layout.columnCount() || row.fields().length < layout.columnCount()) {
                throw row.createError("expected %s %s-separated fields, found %s in %s."
                        .formatted(
                                layout.columnCount(),
                                layout.delimiter().name().toLowerCase(Locale.ROOT),
                                row.fields().length,
                                Row.quoteText(chunk.getText(index))));
            }
            consumer.accept(row);
        }
    }
}
