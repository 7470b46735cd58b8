package io.tickgraph.graph.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.tickgraph.api.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;

/** The field separator of a text file, in order of precedence when several fit equally well. */
public enum Delimiter {
    TAB('\t'),
    SEMICOLON(';'),
    COMMA(','),
    PIPE('|'),
    /** Any sequence of spaces and tabs. */
    WHITESPACE(' ');

    private static final Pattern WHITESPACE_FIELD = Pattern.compile("\"([^\"]*+)\"(?!\\S)|\\S+");

    private final char character;

    Delimiter(char character) {
        this.character = character;
    }

    char getCharacter() {
        return character;
    }

    String getOptionValue() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the delimiter that {@code text} names or consists of. */
    public static Delimiter parseDelimiter(String text) {
        for (Delimiter delimiter : values()) {
            if (delimiter.name().equalsIgnoreCase(text)
                    || text.replace("\\t", "\t").equals(String.valueOf(delimiter.character))) {
                return delimiter;
            }
        }
        throw new InvalidInputException(
                "--delimiter " + Row.quoteText(text) + " is not one of comma, semicolon, tab, pipe, whitespace.");
    }

    /**
     * Splits one record into fields without surrounding whitespace.
     *
     * @throws CsvParseException if text follows a closing quote
     */
    String[] splitFields(String record) {
        if (record.indexOf('"') >= 0) {
            return splitQuotedFields(record).stream().map(String::strip).toArray(String[]::new);
        }
        String text = this == WHITESPACE ? record.replace('\t', ' ') : record;
        List<String> fields = new ArrayList<>(4);
        for (int start = 0; start <= text.length(); ) {
            int end = text.indexOf(character, start);
            if (end < 0) {
                end = text.length();
            }
            if (end > start || this != WHITESPACE) {
                fields.add(text.substring(start, end).strip());
            }
            start = end + 1;
        }
        return fields.toArray(new String[0]);
    }

    private List<String> splitQuotedFields(String record) {
        if (this == WHITESPACE) {
            return WHITESPACE_FIELD
                    .matcher(record)
                    .results()
                    .map(match -> Objects.requireNonNullElse(match.group(1), match.group()))
                    .toList();
        }
        return CsvReader.builder()
                .fieldSeparator(character)
                .trimWhitespacesAroundQuotes(true)
                .ofSingleCsvRecord(record)
                .getFields();
    }
}
