package io.tickgraph.graph.importer;

import io.tickgraph.api.TextIdNumbering;
import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.Numbers;
import io.tickgraph.graph.table.Row;
import org.jspecify.annotations.Nullable;

/** Converts id fields to numbers under one {@link IdScheme}. Thread-safe. */
final class IdParser {
    private static final int MAX_TEXT_LENGTH = 1000;

    private final IdScheme scheme;
    private final @Nullable IdType declaredType;
    private final TextIdNumbering numbering;
    private final IdPlausibility plausibility = new IdPlausibility();
    private volatile boolean hasNonNumericId;
    private volatile boolean hasSpelledInteger;

    IdParser(IdScheme scheme, @Nullable IdType declaredType) {
        this.scheme = scheme;
        this.declaredType = declaredType;
        numbering = new TextIdNumbering(scheme.reassignedNumbers());
    }

    IdScheme getScheme() {
        return scheme;
    }

    /** Throws {@link IdScheme.ChangeException} if the id is valid under another scheme only. */
    VertexId parseId(Row row, IdColumn column) {
        String field = declaredType == null ? column.readChecked(row) : column.readVerbatim(row);
        if (scheme.isText()) {
            return parseText(row, column, column.prefix().isEmpty() ? field : column.prefix() + field);
        }
        long number;
        try {
            number = Numbers.parseId(field);
        } catch (NumberFormatException exception) {
            throw declaredType == null
                    ? requestText(row, field)
                    : column.createError(row, String.valueOf(exception.getMessage()));
        }
        if (declaredType == null) {
            plausibility.recordInteger(row, column, number);
        }
        if (declaredType != null || isCanonical(field)) {
            return VertexId.ofInteger(number);
        }
        if (column.type() == ColumnType.STRING) {
            throw requestText(row, field);
        }
        if (scheme.kind() == IdScheme.Kind.INTEGER) {
            throw new IdScheme.ChangeException(new IdScheme(IdScheme.Kind.SPELLED_INTEGER, ""));
        }
        long fingerprint = ((long) field.length() << Integer.SIZE) | Integer.toUnsignedLong(field.hashCode());
        return new VertexId(number, fingerprint, "");
    }

    /** Rejects ids that the others show to be probably damaged. Call it after the last id. */
    void checkPlausibility() {
        plausibility.checkIds();
    }

    /** Returns whether the ids are text only because of spellings such as 007, without the user having said so. */
    boolean separatesSpellings() {
        return declaredType == null && hasSpelledInteger && !hasNonNumericId;
    }

    private VertexId parseText(Row row, IdColumn column, String field) {
        if (field.length() > MAX_TEXT_LENGTH) {
            throw column.createError(row, "has more than " + MAX_TEXT_LENGTH + " characters.");
        }
        row.checkDecoded(column.description(), field);
        if (declaredType == null) {
            plausibility.recordText(row, column, field);
        }
        if (!hasNonNumericId && !isCanonical(field.startsWith("-") ? field.substring(1) : field)) {
            if (!Numbers.isNumber(field)) {
                hasNonNumericId = true;
            } else if (!hasSpelledInteger) {
                hasSpelledInteger = true;
            }
        }
        TextIdNumbering.NumberedId id = numbering.numberId(field);
        return new VertexId(id.number(), id.fingerprint() | 1, id.text());
    }

    private static boolean isCanonical(String field) {
        return Numbers.isDigits(field) && (field.charAt(0) != '0' || field.length() == 1);
    }

    private static RuntimeException requestText(Row row, String field) {
        return new IdScheme.ChangeException(new IdScheme(
                IdScheme.Kind.TEXT, row.positionPrefix() + row.position() + " has the id " + Row.quoteText(field)));
    }
}
