package io.tickgraph.graph.table;

import io.tickgraph.api.InvalidInputException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Finds the layout of a file that must have a known header. The header then determines the delimiter too. */
record HeaderSearch(TextSample sample, Predicate<List<String>> isKnownHeader) {
    /** A title can contain the column names as words, so whitespace comes last. */
    private static final List<Delimiter> DELIMITERS =
            List.of(Delimiter.COMMA, Delimiter.SEMICOLON, Delimiter.TAB, Delimiter.PIPE, Delimiter.WHITESPACE);

    TextLayout findLayout(String headerDescription) {
        for (Delimiter delimiter : DELIMITERS) {
            List<Row> rows = sample.splitRows(delimiter);
            Optional<Row> header =
                    rows.stream().filter(this::isHeader).findFirst().or(() -> findCommentHeader(delimiter));
            if (header.isPresent()) {
                return createLayout(delimiter, header.get(), rows);
            }
        }
        throw new InvalidInputException("expected a header with " + headerDescription + ", found "
                + (sample.lines().isEmpty()
                        ? "no text"
                        : Row.quoteText(sample.lines().getFirst().text())));
    }

    private boolean isHeader(Row row) {
        return isKnownHeader.test(List.of(row.fields()));
    }

    /** NumPy writes the header as a comment. */
    private Optional<Row> findCommentHeader(Delimiter delimiter) {
        return sample.comments().reversed().stream()
                .map(line -> new Row(
                        Row.formatLinePrefix(sample.file()),
                        line.number(),
                        TextSample.splitLine(line.text().strip().substring(1), delimiter)))
                .filter(this::isHeader)
                .findFirst();
    }

    private TextLayout createLayout(Delimiter delimiter, Row header, List<Row> rows) {
        List<Row> titles =
                rows.stream().filter(row -> row.position() < header.position()).toList();
        for (Row title : titles) {
            if (title.countUsedFields() == header.countUsedFields() && title.countNumbers() > 0) {
                throw title.createError("the row could be data, or a title above the header in line "
                        + header.position() + ". Remove it, or move it below the header.");
            }
        }
        List<Row> dataRows =
                rows.stream().filter(row -> row.position() > header.position()).toList();
        // Where the rows have a field for them, the last columns may have values without having a name.
        List<String> names = dataRows.stream().allMatch(row -> row.fields().length == header.fields().length)
                ? List.of(header.fields())
                : TextLayout.readColumnNames(header, dataRows, sample);
        return new TextLayout(
                delimiter, names, names.size(), header.position() + 1, List.of(), titles.size(), dataRows);
    }
}
