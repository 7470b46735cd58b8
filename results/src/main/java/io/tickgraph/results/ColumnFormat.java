package io.tickgraph.results;

import io.tickgraph.api.Column;
import io.tickgraph.api.ValueType;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.results.TableColumn.SqlType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column of a {@link TableWriter}, and the meaning of its 64-bit values: an integer, 0 or 1 for a boolean, the bits
 * of a double, or an argument of {@code texts}. Except for doubles, {@link Column#NULL} is the missing value of a
 * nullable column.
 *
 * @param texts used only for a VARCHAR column
 * @param quotesComments whether CSV quotes a text that starts with {@code %}, which the importer could take for a comment
 */
public record ColumnFormat(TableColumn column, TextSource texts, boolean quotesComments) {
    private static final Pattern UPPER_CASE_LETTER = Pattern.compile("[A-Z]");

    public ColumnFormat(TableColumn column, TextSource texts) {
        this(column, texts, false);
    }

    ColumnFormat withQuotedComments() {
        return new ColumnFormat(column, texts, true);
    }

    /** A thread-safe pure function. */
    public interface TextSource {
        /** Returns the UTF-8 bytes of the text of each of {@code values}, or null where it is missing. */
        byte[][] findTexts(long[] values);
    }

    public static ColumnFormat ofNumbers(TableColumn column) {
        return ofTexts(column, Long::toString);
    }

    /** {@code texts} must be a thread-safe pure function. It returns null for a missing value. */
    static ColumnFormat ofTexts(TableColumn column, LongFunction<@Nullable String> texts) {
        return new ColumnFormat(column, values -> {
            byte[][] bytes = new byte[values.length][];
            for (int index = 0; index < values.length; index++) {
                String text = texts.apply(values[index]);
                bytes[index] = text == null ? null : text.getBytes(StandardCharsets.UTF_8);
            }
            return bytes;
        });
    }

    /** The values are the numbers of vertices. */
    static ColumnFormat ofVertexIds(String name, IdDictionary ids) {
        return new ColumnFormat(TableColumn.ofVertexId(name, ids), ids::getTexts);
    }

    /** With text ids, a value that is not the number of a vertex is missing. */
    static ColumnFormat ofOptionalVertexIds(String name, IdDictionary ids) {
        return new ColumnFormat(TableColumn.ofVertexId(name, ids).toNullable(), ids::findTexts);
    }

    /** The values are indexes into {@code labels}. */
    public static ColumnFormat ofLabels(TableColumn column, List<String> labels) {
        return ofTexts(column, index -> labels.get(Math.toIntExact(index)));
    }

    static ColumnFormat of(TableColumn column, ValueType type, List<String> labels) {
        return type == ValueType.CATEGORY ? ofLabels(column, labels) : ofNumbers(column);
    }

    /** Appends {@code _1}, {@code _2}, ... to a name that equals an earlier one but for the case of ASCII letters. */
    static List<ColumnFormat> deduplicateNames(List<ColumnFormat> formats) {
        var usedNames = new HashSet<String>();
        var renamed = new ArrayList<ColumnFormat>();
        for (ColumnFormat format : formats) {
            TableColumn column = format.column();
            String name = column.name();
            for (int suffix = 1; !usedNames.add(foldCase(name)); suffix++) {
                name = column.name() + "_" + suffix;
            }
            renamed.add(new ColumnFormat(new TableColumn(name, column.type(), column.nullable()), format.texts()));
        }
        return renamed;
    }

    private static String foldCase(String name) {
        return UPPER_CASE_LETTER.matcher(name).replaceAll(match -> match.group().toLowerCase(Locale.ROOT));
    }

    /** Returns the UTF-8 bytes of a VARCHAR column's {@code value}, or null if it is missing. */
    byte @Nullable [] findText(long value) {
        return isNullValue(value) ? null : texts.findTexts(new long[] {value})[0];
    }

    boolean isNullValue(long value) {
        return value == Column.NULL && column.nullable() && column.type() != SqlType.DOUBLE;
    }
}
