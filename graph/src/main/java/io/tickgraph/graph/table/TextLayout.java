package io.tickgraph.graph.table;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The structure of a delimited text file, inferred from its first lines.
 *
 * @param columnNames empty if the file has no header
 * @param firstDataLine the line number from which records are data
 * @param comments the comment lines above the data
 * @param titleLineCount the number of other lines above the header
 * @param sampleRows the first data rows
 */
public record TextLayout(
        Delimiter delimiter,
        List<String> columnNames,
        int columnCount,
        long firstDataLine,
        List<String> comments,
        int titleLineCount,
        List<Row> sampleRows) {
    private static final Pattern QUOTED_ROW_NUMBER = Pattern.compile("\"\\d+\"");
    private static final Pattern LGL_VERTEX = Pattern.compile("#\\s*\\d+");

    static TextLayout detectLayout(TextFile file, LayoutHints hints) throws IOException {
        TextSample lines = TextSample.readSample(file, hints.skippedLineCount(), Delimiter.WHITESPACE);
        Delimiter declaredDelimiter = hints.delimiter();
        Delimiter delimiter =
                declaredDelimiter != null ? declaredDelimiter : DelimiterDetector.detectDelimiter(lines, hints);
        // Only the delimiter tells which quotes enclose a line break.
        TextSample sample =
                lines.hasQuotes() ? TextSample.readSample(file, hints.skippedLineCount(), delimiter) : lines;
        List<String> comments =
                sample.comments().stream().map(TextLayout::stripCommentSign).toList();
        List<Row> rows = sample.splitRows(delimiter);
        if (rows.isEmpty()) {
            return new TextLayout(delimiter, List.of(), 0, hints.skippedLineCount() + 1, comments, 0, rows);
        }
        Row firstRow = rows.getFirst();
        int columnCount = Math.min(
                firstRow.fields().length,
                rows.stream().mapToInt(Row::countUsedFields).max().orElseThrow());
        List<String> commentHeader = findCommentHeader(comments, delimiter, columnCount, hints);
        boolean startsWithTextData = !commentHeader.isEmpty()
                && rows.stream()
                        .noneMatch(row ->
                                row.mayHaveNumericIds() || hints.isKnownHeader().test(List.of(row.fields())));
        int headerIndex = startsWithTextData ? -1 : HeaderDetector.findHeader(rows, hints);
        if (headerIndex >= 0) {
            Row header = rows.get(headerIndex);
            boolean mayFollowHeader = !commentHeader.isEmpty()
                    || (header.mayHaveNumericIds()
                            && !comments.isEmpty()
                            && TextSample.splitLine(comments.getLast(), delimiter).length == columnCount);
            if (Boolean.TRUE.equals(hints.hasHeader())
                    && mayFollowHeader
                    && !hints.isKnownHeader().test(List.of(header.fields()))) {
                throw header.createError("the row could be data below a header in a comment. If it is, omit --header;"
                        + " otherwise remove the comment.");
            }
            List<Row> dataRows = rows.subList(headerIndex + 1, rows.size());
            List<String> names = readColumnNames(header, dataRows, sample);
            return new TextLayout(
                    delimiter, names, names.size(), header.position() + 1, comments, headerIndex, dataRows);
        }
        if (isUncertainHeader(commentHeader, comments, delimiter, hints)) {
            if (!Boolean.FALSE.equals(hints.hasHeader())) {
                throw Row.createError(
                        sample.file(),
                        sample.comments().getLast().number(),
                        "the comment " + Row.quoteText(String.join(" ", commentHeader))
                                + " could be prose or a header. If it is the header, remove its comment sign. "
                                + "Otherwise remove it or, for edges, set --no-header.");
            }
            commentHeader = List.of();
        }
        var layout = new TextLayout(delimiter, commentHeader, columnCount, firstRow.position(), comments, 0, rows);
        if (commentHeader.isEmpty() && declaredDelimiter == null) {
            DelimiterDetector.checkUnambiguous(sample, delimiter, hints);
        }
        boolean acceptsSkipLines = hints.content() != LayoutHints.Content.PEOPLE && commentHeader.isEmpty();
        if (acceptsSkipLines) {
            layout.checkNotLgl(sample);
        }
        if (hints.hasTextIds()) {
            layout.checkLeadingComments(sample, List.of(), hints.hasLeadingComments(), acceptsSkipLines);
        }
        return layout;
    }

    static List<String> readColumnNames(Row header, List<Row> dataRows, TextSample sample) {
        if (HeaderDetector.hasPositionalNames(header, header.getField(0).isEmpty() ? 1 : 0)) {
            // These names count from 0, and would hide the positions that options count from 1.
            return Collections.nCopies(header.fields().length, "");
        }
        List<String> names = List.of(header.fields()).subList(0, header.countUsedFields());
        return omitsRowNameColumn(header, dataRows, sample)
                ? Stream.concat(Stream.of(""), names.stream()).toList()
                : names;
    }

    /** R's write.table starts each row with a distinct quoted row number, for which its header has no field. */
    private static boolean omitsRowNameColumn(Row header, List<Row> dataRows, TextSample sample) {
        return !dataRows.isEmpty()
                && dataRows.stream().allMatch(row -> row.countUsedFields() == header.fields().length + 1)
                && dataRows.stream().map(row -> row.getField(0)).distinct().count() == dataRows.size()
                && sample.lines().stream()
                        .filter(line -> line.number() > header.position())
                        .allMatch(line -> QUOTED_ROW_NUMBER.matcher(line.text()).lookingAt());
    }

    /** Returns the column names of a header that is written as a comment, as SNAP and NumPy do. */
    private static List<String> findCommentHeader(
            List<String> comments, Delimiter delimiter, int columnCount, LayoutHints hints) {
        return comments.reversed().stream()
                .flatMap(comment -> Stream.of(delimiter, Delimiter.WHITESPACE)
                        .map(candidate -> List.of(TextSample.splitLine(comment, candidate))))
                .filter(names ->
                        names.size() == columnCount && hints.isKnownHeader().test(names))
                .findFirst()
                .orElse(List.of());
    }

    /** Returns whether {@code names} are words of a comment that name the ids only by chance, as in "from May to June". */
    private static boolean isUncertainHeader(
            List<String> names, List<String> comments, Delimiter delimiter, LayoutHints hints) {
        int idCount = hints.content().idCount;
        return names.size() > idCount
                && !hints.isKnownHeader().test(names.subList(0, idCount))
                && (names.getFirst().startsWith("#")
                        || delimiter == Delimiter.WHITESPACE
                        || comments.stream()
                                .noneMatch(comment -> names.equals(List.of(TextSample.splitLine(comment, delimiter)))));
    }

    /** Rejects {@code part}, which has only comments, if one could be a row with text ids of this layout. */
    public void checkCommentsOfPart(TextFile part, long skippedLineCount) throws IOException {
        checkLeadingComments(
                TextSample.readSample(part, skippedLineCount, Delimiter.WHITESPACE), comments, false, false);
    }

    /** In the LGL format, a line "# VERTEX" precedes rows "NEIGHBOR WEIGHT", which look like edges. */
    private void checkNotLgl(TextSample sample) {
        if (columnCount != 2
                || (delimiter != Delimiter.WHITESPACE && delimiter != Delimiter.TAB)
                || sample.comments().isEmpty()) {
            return;
        }
        TextSample.Line line = sample.comments().getLast();
        if (LGL_VERTEX.matcher(line.text().strip()).matches()) {
            throw Row.createError(
                    sample.file(),
                    line.number(),
                    Row.quoteText(line.text())
                            + " could be a comment or a vertex of an LGL file. If it is a comment, set --skip-lines "
                            + line.number() + ". Convert an LGL file to an edge list, such as igraph's NCOL format.");
        }
    }

    private static String stripCommentSign(TextSample.Line line) {
        return line.text().strip().substring(1).strip();
    }

    /**
     * Rejects a comment that could be a row with text ids, unless it is above the header or among {@code knownComments}.
     *
     * @param hasLeadingComments see {@link LayoutHints}; a line such as "% bip positive" is then no row of three fields
     * @param acceptsSkipLines whether {@code --skip-lines} applies to the file and would skip no header
     */
    private void checkLeadingComments(
            TextSample sample, List<String> knownComments, boolean hasLeadingComments, boolean acceptsSkipLines) {
        for (TextSample.Line line : sample.comments().reversed()) {
            String comment = stripCommentSign(line);
            if (Stream.of(delimiter, Delimiter.WHITESPACE)
                    .anyMatch(candidate -> !columnNames.isEmpty()
                            && columnNames.equals(List.of(TextSample.splitLine(comment, candidate))))) {
                return;
            }
            boolean acceptsProse = hasLeadingComments && delimiter == Delimiter.WHITESPACE;
            if (!knownComments.contains(comment)
                    && (acceptsProse ? mayBeRow(line.text()) : hasFieldsOfRow(line.text()))) {
                throw Row.createError(
                        sample.file(),
                        line.number(),
                        Row.quoteText(line.text())
                                + " could be a comment or data. If it is a comment, "
                                + (acceptsSkipLines ? "set --skip-lines " + line.number() : "remove it")
                                + ". Otherwise quote its first field.");
            }
        }
    }

    /** Returns whether a line that starts with # or % has the form of a row whose first field does. */
    boolean mayBeRow(String line) {
        String[] fields = TextSample.splitLine(line, delimiter);
        return fields.length == columnCount && fields[0].length() > 1 && fields[0].charAt(1) != ' ';
    }

    /** Returns whether {@code line} has the number of fields of a row, apart from empty ones at its end. */
    boolean hasFieldsOfRow(String line) {
        var row = new Row("", 0, TextSample.splitLine(line, delimiter));
        return row.countUsedFields() <= columnCount && columnCount <= row.fields().length;
    }

    /** Returns false only if {@code line} cannot be a row, however its quotes are read. */
    boolean hasSeparatorsOfRow(String line) {
        return line.chars().filter(value -> value == delimiter.getCharacter()).count() >= columnCount - 1;
    }

    /**
     * Returns whether line 1 is read as data although it could be the default header of pandas: 0, 1, ... pandas seldom
     * separates with spaces, so there a 0 or 1 below suffices as evidence of data.
     */
    public boolean startsWithPositionalNames() {
        return firstDataLine == 1
                && sampleRows.size() > 1
                && HeaderDetector.hasPositionalNames(sampleRows.getFirst(), 0)
                && (delimiter != Delimiter.WHITESPACE
                        || sampleRows.stream()
                                .skip(1)
                                .flatMap(row -> Stream.of(row.getField(0), row.getField(1)))
                                .noneMatch(List.of("0", "1")::contains));
    }

    /** Returns whether the first column has no name and ascending integers, as R and pandas write row numbers. */
    public boolean hasRowNumbers() {
        double previous = -1;
        for (Row row : sampleRows) {
            double number = Numbers.parseNumber(row.getField(0));
            if (!(number > previous)) {
                return false;
            }
            previous = number;
        }
        return columnNames.indexOf("") == 0;
    }
}
