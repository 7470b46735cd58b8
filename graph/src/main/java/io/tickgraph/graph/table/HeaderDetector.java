package io.tickgraph.graph.table;

import io.tickgraph.api.InvalidInputException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Decides whether a row is a header by comparing it with the rows below it. Since any text can be an id, a row without
 * evidence either way is an error.
 */
final class HeaderDetector {
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern HEXADECIMAL = Pattern.compile("[0-9a-fA-F-]{8,}");
    private static final Pattern DEFAULT_R_NAME = Pattern.compile("(V|X|Var)\\d");

    private final Row candidate;
    private final List<Row> rowsBelow;
    private final LayoutHints.Content content;

    private HeaderDetector(List<Row> rows, int index, LayoutHints.Content content) {
        Row row = rows.get(index);
        candidate = row;
        rowsBelow = rows.stream()
                .skip(index + 1L)
                .filter(other -> !Arrays.equals(other.fields(), row.fields()))
                .toList();
        this.content = content;
    }

    /** Returns the index of the header in {@code rows}, or -1. A row that could be data is never skipped as a title. */
    static int findHeader(List<Row> rows, LayoutHints hints) {
        int knownIndex = findKnownHeader(rows, hints.isKnownHeader());
        Boolean hasHeader = hints.hasHeader();
        if (hasHeader != null && !hasHeader) {
            boolean isRecognizedInPart = hints.content() == LayoutHints.Content.EDGE_PART
                    && knownIndex == 0
                    && !new HeaderDetector(rows, 0, hints.content()).hasNamesLikeIds();
            return isRecognizedInPart ? 0 : -1;
        }
        if (knownIndex < 0) {
            var detector = new HeaderDetector(rows, 0, hints.content());
            return hasHeader != null || detector.classifyUnknownRow().orElseThrow(detector::createAmbiguityError)
                    ? 0
                    : -1;
        }
        var detector = new HeaderDetector(rows, knownIndex, hints.content());
        if (detector.rowsBelow.stream().noneMatch(Row::mayHaveNumericIds)) {
            rows.subList(0, knownIndex).forEach(detector::checkTitle);
        }
        if (hasHeader == null && detector.hasNamesLikeIds()) {
            throw detector.createAmbiguityError();
        }
        return knownIndex;
    }

    private static int findKnownHeader(List<Row> rows, Predicate<List<String>> isKnownHeader) {
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            if (!Numbers.isNumber(row.getField(0)) && isKnownHeader.test(List.of(row.fields()))) {
                return index;
            }
            if (row.mayHaveNumericIds()) {
                break;
            }
        }
        return -1;
    }

    /** Returns whether the fields from {@code firstColumn} are 0, 1, ..., the default column names of pandas. */
    static boolean hasPositionalNames(Row row, int firstColumn) {
        return row.fields().length >= firstColumn + 2
                && IntStream.range(firstColumn, row.fields().length)
                        .allMatch(column -> row.getField(column).equals(Integer.toString(column - firstColumn)));
    }

    private void checkTitle(Row title) {
        if (title.countUsedFields() > 1 && title.countUsedFields() == candidate.countUsedFields()) {
            throw title.createError("the row could be data, or a title above a header in line " + candidate.position()
                    + ". Remove the title or, for edges, set --skip-lines or --no-header.");
        }
    }

    /** Returns whether the names occur as ids, or all have the pattern of ids, as node1 has that of node17. */
    private boolean hasNamesLikeIds() {
        return streamIdColumns().anyMatch(column -> occursBelow(column, UnaryOperator.identity()))
                || streamIdColumns().allMatch(column -> occursBelow(column, HeaderDetector::computePattern));
    }

    /** Returns whether the row is a header, or nothing if the evidence does not decide. */
    private Optional<Boolean> classifyUnknownRow() {
        String firstField = candidate.getField(0);
        if (candidate.fields().length < content.idCount) {
            return Optional.of(false); // The caller reports the column count.
        }
        if (firstField.isEmpty()) { // R and pandas do not name the column of row numbers.
            return Optional.of(candidate.countNumbers() == 0 || hasPositionalNames(candidate, 1));
        }
        if (Numbers.isNumber(firstField)) {
            return Optional.of(hasPositionalNames(candidate, 0)
                    && streamIdColumns().allMatch(column -> allBelowMatch(column, field -> !Numbers.isNumber(field))));
        }
        // A column's name can be a number: pandas calls a count 0, and a pivoted table has years.
        boolean hasWordsAsIds = !Character.isDigit(firstField.charAt(0))
                && streamIdColumns().mapToObj(candidate::getField).noneMatch(Numbers::isNumber);
        boolean hasOnlyWords = hasWordsAsIds && candidate.countNumbers() == 0;
        int[] numericColumns = IntStream.range(0, candidate.fields().length)
                .filter(this::isTextAboveNumbers)
                .toArray();
        if (hasOnlyWords && numericColumns.length >= content.idCount) {
            return Optional.of(true);
        }
        if (streamIdColumns().anyMatch(column -> occursBelow(column, HeaderDetector::computePattern))) {
            return Optional.of(false);
        }
        boolean differsFromData = streamIdColumns().allMatch(this::isWordAboveCodes)
                || Arrays.stream(candidate.fields()).allMatch(DEFAULT_R_NAME.asMatchPredicate())
                || Arrays.stream(numericColumns).anyMatch(column -> column >= content.idCount);
        if (hasOnlyWords && differsFromData) {
            return Optional.of(true);
        }
        boolean isUndecided =
                hasOnlyWords || (hasWordsAsIds && !rowsBelow.isEmpty()) || differsFromData || numericColumns.length > 0;
        return isUndecided ? Optional.empty() : Optional.of(false);
    }

    private boolean isTextAboveNumbers(int column) {
        String field = candidate.getField(column);
        return !Numbers.isNumber(field) && !Numbers.isMissing(field) && allBelowMatch(column, Numbers::isNumber);
    }

    private boolean isWordAboveCodes(int column) {
        return !DIGITS.matcher(candidate.getField(column)).find() && allBelowMatch(column, DIGITS.asPredicate());
    }

    private boolean allBelowMatch(int column, Predicate<String> predicate) {
        return !rowsBelow.isEmpty() && rowsBelow.stream().allMatch(row -> predicate.test(row.getField(column)));
    }

    /** Returns whether the text in {@code column} has the same key as an id in the rows below. */
    private boolean occursBelow(int column, UnaryOperator<String> computeKey) {
        String field = candidate.getField(column);
        return !field.isEmpty()
                && !Numbers.isNumber(field)
                && rowsBelow.stream()
                        .flatMap(row -> streamIdColumns().mapToObj(row::getField))
                        .map(computeKey)
                        .anyMatch(computeKey.apply(field)::equals);
    }

    /** Returns the same value for all ids of one series, such as P001 and P17, and for all hashes of one length. */
    private static String computePattern(String field) {
        return HEXADECIMAL.matcher(field).matches()
                ? "f".repeat(field.length())
                : DIGITS.matcher(field).replaceAll("0").toLowerCase(Locale.ROOT);
    }

    /** Returns the columns that conventionally hold the ids. */
    private IntStream streamIdColumns() {
        return IntStream.range(0, content.idCount);
    }

    private InvalidInputException createAmbiguityError() {
        return candidate.createError("the row that starts with " + Row.quoteText(candidate.getField(0))
                + " could be a header or data. " + content.headerAdvice);
    }
}
