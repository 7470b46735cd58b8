package io.tickgraph.graph.table;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Infers the field separator of a text file from its first lines. */
final class DelimiterDetector {
    private static final long NUMERIC_ROW_SCORE = TextSample.MAX_LINE_COUNT;
    private static final long KNOWN_HEADER_SCORE = NUMERIC_ROW_SCORE * TextSample.MAX_LINE_COUNT;

    private DelimiterDetector() {}

    static Delimiter detectDelimiter(TextSample sample, LayoutHints hints) {
        if (sample.lines().isEmpty()) {
            return Delimiter.WHITESPACE;
        }
        if (hints.isKnownHeader().test(List.of(sample.lines().getFirst().text().strip()))) {
            return Delimiter.TAB; // A single column, whose values may contain spaces.
        }
        Delimiter best = Delimiter.WHITESPACE;
        long bestScore = 0;
        for (Delimiter candidate : Delimiter.values()) {
            long score = scoreDelimiter(sample, candidate, hints);
            if (score > bestScore) {
                best = candidate;
                bestScore = score;
            }
        }
        return best;
    }

    /** Ranks by a known header in line 1, then by the numeric rows of one field count, then by all such rows. */
    private static long scoreDelimiter(TextSample sample, Delimiter delimiter, LayoutHints hints) {
        Map<Integer, Long> scoreByFieldCount = new HashMap<>();
        for (Row row : sample.splitRows(delimiter)) {
            if (row.fields().length > 1 || (delimiter == Delimiter.WHITESPACE && row.mayHaveNumericIds())) {
                scoreByFieldCount.merge(
                        row.fields().length,
                        row.mayHaveNumericIds() && !containsTab(row) ? NUMERIC_ROW_SCORE : 1,
                        Long::sum);
            }
        }
        List<String> firstFields =
                List.of(TextSample.splitLine(sample.lines().getFirst().text(), delimiter));
        boolean splitsKnownHeader = delimiter != Delimiter.WHITESPACE
                && firstFields.size() > 1
                && hints.isKnownHeader().test(firstFields);
        return scoreByFieldCount.values().stream().max(Long::compare).orElse(0L)
                + (splitsKnownHeader ? KNOWN_HEADER_SCORE : 0);
    }

    /** A tab inside a field shows that a comma has split a number such as 31,220 instead of the row. */
    private static boolean containsTab(Row row) {
        return Arrays.stream(row.fields()).anyMatch(field -> field.indexOf('\t') >= 0);
    }

    /** Rejects a file without a header if another delimiter splits its text ids as consistently as {@code delimiter}. */
    static void checkUnambiguous(TextSample sample, Delimiter delimiter, LayoutHints hints) {
        Row firstRow = sample.splitRows(delimiter).getFirst();
        if (firstRow.mayHaveNumericIds()) {
            return;
        }
        for (Delimiter other : Delimiter.values()) {
            List<Row> rows = sample.splitRows(other);
            if (!rows.isEmpty()
                    && rows.getFirst().fields().length > 1
                    && rows.stream()
                            .allMatch(row ->
                                    row.fields().length == rows.getFirst().fields().length)
                    && !rows.getFirst().getField(0).equals(firstRow.getField(0) + delimiter.getCharacter())
                    && !Arrays.equals(rows.getFirst().fields(), firstRow.fields())) {
                throw firstRow.createError("the separator could be " + delimiter.getOptionValue() + " or "
                        + other.getOptionValue() + ". " + hints.content().delimiterAdvice);
            }
        }
    }
}
