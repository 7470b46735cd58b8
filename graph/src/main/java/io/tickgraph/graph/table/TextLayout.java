package io.tickgraph.graph.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    private static final int SAMPLE_LINE_COUNT = 200;

    private record Line(long number, String text) {}

    /**
     * Infers the layout of {@code file} below its first {@code skippedLineCount} lines.
     *
     * @param isKnownHeader tests whether fields are the column names that the caller expects
     */
    static TextLayout detectLayout(
            Path file,
            @Nullable Delimiter declaredDelimiter,
            long skippedLineCount,
            Predicate<List<String>> isKnownHeader)
            throws IOException {
        List<String> comments = new ArrayList<>();
        List<Line> lines = readSample(file, skippedLineCount, comments);
        Delimiter delimiter = declaredDelimiter != null ? declaredDelimiter : detectDelimiter(lines);
        List<Row> rows = lines.stream()
                .map(line -> new Row(Row.formatLinePrefix(file), line.number(), splitSample(line.text(), delimiter)))
                .filter(row -> row.countUsedFields() > 0)
                .toList();
        if (rows.isEmpty()) {
            return new TextLayout(delimiter, List.of(), 0, skippedLineCount + 1, comments, 0, rows);
        }
        int headerIndex = findHeader(rows, isKnownHeader);
        if (headerIndex >= 0) {
            Row header = rows.get(headerIndex);
            List<String> names = List.of(header.fields()).subList(0, header.countUsedFields());
            return new TextLayout(
                    delimiter,
                    names,
                    names.size(),
                    header.position() + 1,
                    comments,
                    headerIndex,
                    rows.subList(headerIndex + 1, rows.size()));
        }
        Row firstRow = rows.getFirst();
        int columnCount = Math.min(
                firstRow.fields().length,
                rows.stream().mapToInt(Row::countUsedFields).max().orElseThrow());
        List<String> names = findCommentHeader(comments, delimiter, columnCount, isKnownHeader);
        return new TextLayout(delimiter, names, columnCount, firstRow.position(), comments, 0, rows);
    }

    private static List<Line> readSample(Path file, long skippedLineCount, List<String> comments) throws IOException {
        List<Line> lines = new ArrayList<>();
        try (var reader = new TextChunkReader(file, Delimiter.WHITESPACE)) {
            for (TextChunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
                for (int index = 0; index < chunk.getRecordCount(); index++) {
                    String text = chunk.getText(index);
                    if (chunk.getLineNumber(index) <= skippedLineCount || text.isBlank()) {
                        continue;
                    }
                    if (!chunk.isComment(index)) {
                        lines.add(new Line(chunk.getLineNumber(index), text));
                    } else if (lines.isEmpty() && comments.size() < SAMPLE_LINE_COUNT) {
                        comments.add(text.strip().substring(1).strip());
                    }
                    if (lines.size() == SAMPLE_LINE_COUNT) {
                        return lines;
                    }
                }
            }
        }
        return lines;
    }

    private static Delimiter detectDelimiter(List<Line> lines) {
        Delimiter best = Delimiter.WHITESPACE;
        long bestScore = 0;
        for (Delimiter candidate : Delimiter.values()) {
            long score = scoreDelimiter(lines, candidate);
            if (score > bestScore) {
                best = candidate;
                bestScore = score;
            }
        }
        return best;
    }

    /** Ranks by the lines that have a numeric field and the same field count, then by all lines with that count. */
    private static long scoreDelimiter(List<Line> lines, Delimiter delimiter) {
        Map<Integer, Long> scoreByFieldCount = new HashMap<>();
        for (Line line : lines) {
            String[] fields = splitSample(line.text(), delimiter);
            if (fields.length > 1 || (delimiter == Delimiter.WHITESPACE && countNumbers(fields) > 0)) {
                scoreByFieldCount.merge(fields.length, countNumbers(fields) > 0 ? SAMPLE_LINE_COUNT : 1L, Long::sum);
            }
        }
        return scoreByFieldCount.values().stream().max(Long::compare).orElse(0L);
    }

    private static String[] splitSample(String text, Delimiter delimiter) {
        try {
            return delimiter.splitFields(text);
        } catch (CsvParseException exception) {
            return new String[] {text}; // Another delimiter fits, or the full read reports the line.
        }
    }

    /** Returns the index of the header in {@code rows}, or -1. A row that could be data is never skipped as a title. */
    private static int findHeader(List<Row> rows, Predicate<List<String>> isKnownHeader) {
        for (int index = 0; index < rows.size(); index++) {
            String[] fields = rows.get(index).fields();
            if (Numbers.isNumber(fields[0])) {
                break;
            }
            if (isKnownHeader.test(List.of(fields))) {
                return index;
            }
            if (countNumbers(fields) > 1) {
                break;
            }
        }
        return countNumbers(rows.getFirst().fields()) == 0
                        && !startsWithDigit(rows.getFirst().getField(0))
                ? 0
                : -1;
    }

    private static boolean startsWithDigit(String field) {
        return !field.isEmpty() && Character.isDigit(field.charAt(0));
    }

    /** Returns the column names of a header that is written as a comment, as SNAP and NumPy do. */
    private static List<String> findCommentHeader(
            List<String> comments, Delimiter delimiter, int columnCount, Predicate<List<String>> isKnownHeader) {
        return comments.reversed().stream()
                .flatMap(comment -> Stream.of(delimiter, Delimiter.WHITESPACE)
                        .map(candidate -> List.of(splitSample(comment, candidate))))
                .filter(names -> names.size() == columnCount && isKnownHeader.test(names))
                .findFirst()
                .orElse(List.of());
    }

    private static long countNumbers(String[] fields) {
        return Arrays.stream(fields).filter(Numbers::isNumber).count();
    }
}
