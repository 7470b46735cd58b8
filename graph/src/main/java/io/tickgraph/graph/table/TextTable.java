package io.tickgraph.graph.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A delimited text file, plain or gzipped. Blank rows and comments are not data. */
public final class TextTable implements Table {
    /** The meaning of a line below the header that starts with # or %. */
    private enum CommentRule {
        /** The first column holds integer ids. */
        COMMENT,
        /** The first column holds no id, so a value such as "#1" is data. */
        DATA,
        /** The first column holds no id, and other rows start without # or %. */
        AMBIGUOUS_IF_WELL_FORMED,
        /** The first column holds no id, which the header does not show. */
        AMBIGUOUS_IF_LIKE_ROW,
        /** The first column may hold text ids. */
        DATA_IF_WELL_FORMED,
        /** The first column holds text ids, so a line such as "#a,b" is ambiguous, unless all rows start so. */
        TEXT_IDS
    }

    private final TextFile file;
    private final TextLayout layout;
    private final List<String> columnNames;
    private final Delimiter delimiter;
    private final CommentRule commentRule;

    /** Whether this file or another part of its table has a row that starts without # or %. */
    private final boolean hasUncommentedRows;

    private TextTable(TextFile file, TextLayout layout, Delimiter delimiter, CommentRule commentRule) {
        this(file, layout, delimiter, commentRule, !layout.sampleRows().isEmpty());
    }

    private TextTable(
            TextFile file,
            TextLayout layout,
            Delimiter delimiter,
            CommentRule commentRule,
            boolean hasUncommentedRows) {
        this.hasUncommentedRows = hasUncommentedRows;
        this.file = file;
        this.layout = layout;
        columnNames = file.hasEscapedFormulas()
                ? layout.columnNames().stream().map(FormulaEscape::unescapeText).toList()
                : layout.columnNames();
        this.delimiter = delimiter;
        this.commentRule = commentRule;
    }

    /** Infers the layout of {@code file}. */
    public static TextTable open(TextFile file, LayoutHints hints) throws IOException {
        TextLayout layout = TextLayout.detectLayout(file, hints);
        return createTable(file, layout, hints.isKnownHeader(), hints.hasTextIds())
                .refuseCommentedRows();
    }

    /** Infers the layout of {@code file} from its header, which is required; see {@link DataTables#parseTable}. */
    static TextTable openWithHeader(TextFile file, Predicate<List<String>> isKnownHeader, String headerDescription)
            throws IOException {
        TextLayout layout = new HeaderSearch(TextSample.readSample(file, 0, Delimiter.WHITESPACE), isKnownHeader)
                .findLayout(headerDescription);
        return createTable(file, layout, isKnownHeader, false);
    }

    /** Returns a table that takes no line with # or % for data if other rows start without them. */
    TextTable refuseCommentedRows() {
        return commentRule != CommentRule.DATA || !hasUncommentedRows
                ? this
                : new TextTable(file, layout, delimiter, CommentRule.AMBIGUOUS_IF_WELL_FORMED, true);
    }

    @Override
    public Table withUncommentedRowsInOtherPart() {
        return new TextTable(file, layout, delimiter, commentRule, true).refuseCommentedRows();
    }

    private static TextTable createTable(
            TextFile file, TextLayout layout, Predicate<List<String>> isKnownHeader, boolean hasTextIds) {
        CommentRule commentRule = hasTextIds ? CommentRule.TEXT_IDS : CommentRule.DATA_IF_WELL_FORMED;
        if (isKnownHeader.test(layout.columnNames().stream().skip(1).toList())) {
            commentRule = CommentRule.DATA;
        } else if (!hasTextIds
                && !layout.sampleRows().isEmpty()
                && Numbers.isNumber(layout.sampleRows().getFirst().getField(0))) {
            commentRule = CommentRule.COMMENT;
        }
        return new TextTable(file, layout, layout.delimiter(), commentRule);
    }

    /** Declares the layout: every row below the first {@code skippedLineCount} lines is whitespace-separated numbers. */
    public static TextTable ofNumbers(TextFile file, long skippedLineCount, int columnCount) {
        var layout = new TextLayout(
                Delimiter.WHITESPACE, List.of(), columnCount, skippedLineCount + 1, List.of(), 0, List.of());
        return new TextTable(file, layout, layout.delimiter(), CommentRule.COMMENT);
    }

    /** Returns a table in which spaces also separate fields, if tabs do and the sampled fields are all numbers. */
    public TextTable withMixedWhitespace() {
        boolean isNumeric = layout.sampleRows().stream().allMatch(row -> row.countNumbers() == layout.columnCount());
        return delimiter == Delimiter.TAB && isNumeric
                ? new TextTable(file, layout, Delimiter.WHITESPACE, commentRule, hasUncommentedRows)
                : this;
    }

    @Override
    public Table withoutIdsInFirstColumn() {
        return commentRule == CommentRule.DATA_IF_WELL_FORMED || commentRule == CommentRule.TEXT_IDS
                ? new TextTable(file, layout, delimiter, CommentRule.AMBIGUOUS_IF_LIKE_ROW, hasUncommentedRows)
                : this;
    }

    @Override
    public Optional<TextLayout> findLayout() {
        return Optional.of(layout);
    }

    @Override
    public Path getFile() {
        return file.path();
    }

    @Override
    public List<String> getColumnNames() {
        return columnNames;
    }

    @Override
    public int getColumnCount() {
        return layout.columnCount();
    }

    @Override
    public ColumnType getColumnType(int column) {
        return delimiter == Delimiter.COMMA || delimiter == Delimiter.WHITESPACE
                ? ColumnType.UNTYPED
                : ColumnType.UNTYPED_LOCALIZED;
    }

    @Override
    public BatchReader openReader() {
        return new TextChunkReader(file, delimiter).toBatchReader(this::parseChunk);
    }

    private void parseChunk(TextChunk chunk, Consumer<Row> consumer) {
        for (int index = 0; index < chunk.getRecordCount(); index++) {
            if (!file.hasMultilineFields() && chunk.mayHaveLineBreak(index)) {
                checkSingleLine(chunk, index);
            }
            if (chunk.getLineNumber(index) < layout.firstDataLine() || isComment(chunk, index)) {
                continue;
            }
            Row row = chunk.parseRow(index, delimiter);
            int usedFieldCount = row.countUsedFields();
            if (usedFieldCount == 0) {
                continue;
            }
            if (usedFieldCount > layout.columnCount() || row.fields().length < layout.columnCount()) {
                throw row.createError("expected %s %s-separated fields, found %s in %s."
                        .formatted(
                                layout.columnCount(),
                                delimiter.getOptionValue(),
                                row.fields().length,
                                Row.quoteText(chunk.getText(index))));
            }
            if (!repeatsHeader(row)) {
                if (file.hasEscapedFormulas()) {
                    Arrays.asList(row.fields()).replaceAll(FormulaEscape::unescapeText);
                }
                consumer.accept(row);
            } else if (layout.sampleRows().stream().noneMatch(Row::mayHaveNumericIds)) {
                throw row.createError("the row could be data or a repeated header. Remove it, or rename the columns.");
            }
        }
    }

    /**
     * Rejects a record of several lines, since two stray quotes around rows form one too. Above the data, as in a header
     * with a wrapped cell, it is accepted if each further line has too few separators to be one of the rows below. That
     * holds in every line of a table in memory, for which no option declares such fields.
     */
    private void checkSingleLine(TextChunk chunk, int index) {
        long lineNumber = chunk.getLineNumber(index);
        boolean isInMemory = file.text() != null;
        boolean mayWrap = isInMemory
                || (lineNumber < layout.firstDataLine() && !layout.sampleRows().isEmpty());
        if (chunk.getText(index).lines().skip(1).anyMatch(line -> !mayWrap || layout.hasSeparatorsOfRow(line))) {
            throw Row.createError(
                    file.path(),
                    lineNumber,
                    "the quoted field spans lines that could be rows between two stray quotes. Remove the quotes, or "
                            + (isInMemory ? "the line breaks" : "set --multiline-fields") + " if it is one value.");
        }
    }

    private boolean isComment(TextChunk chunk, int index) {
        if (commentRule == CommentRule.DATA || !chunk.isComment(index)) {
            return false;
        }
        if (commentRule == CommentRule.COMMENT) {
            return true;
        }
        String line = chunk.getText(index);
        boolean isAmbiguous;
        if (commentRule == CommentRule.AMBIGUOUS_IF_WELL_FORMED) {
            isAmbiguous = TextSample.splitLine(line, delimiter).length == layout.columnCount();
        } else if (commentRule == CommentRule.AMBIGUOUS_IF_LIKE_ROW) {
            isAmbiguous = layout.mayBeRow(line);
        } else if (layout.mayBeRow(line)) {
            // Escaped formulas mark an export, which has no comments.
            if (commentRule != CommentRule.TEXT_IDS || !hasUncommentedRows || file.hasEscapedFormulas()) {
                return false;
            }
            isAmbiguous = true;
        } else {
            isAmbiguous = commentRule == CommentRule.TEXT_IDS && layout.hasFieldsOfRow(line);
        }
        if (isAmbiguous) {
            throw chunk.createAmbiguousCommentError(index);
        }
        return true;
    }

    /** Concatenated files repeat their header, which would otherwise be read as text ids. */
    private boolean repeatsHeader(Row row) {
        List<String> names = layout.columnNames();
        for (int column = 0; column < names.size(); column++) {
            if (!names.get(column).equals(row.getField(column))) {
                return false;
            }
        }
        return !names.isEmpty() && !row.mayHaveNumericIds();
    }
}
