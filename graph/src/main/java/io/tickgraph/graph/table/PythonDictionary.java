package io.tickgraph.graph.table;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the text that Python prints for a dictionary. */
final class PythonDictionary {
    private static final String STRING = "'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"";
    private static final Pattern STRING_LITERAL = Pattern.compile(STRING);
    private static final Pattern TOKEN = Pattern.compile(STRING + "|[\\[\\](){},:'\"]");
    private static final Pattern NUMPY_SCALAR = Pattern.compile("np\\.\\w++\\((.*)\\)");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(x\\p{XDigit}{2}|u\\p{XDigit}{4}|U000\\p{XDigit}{5}|.)");

    private PythonDictionary() {}

    /**
     * Returns strings without quotes, {@code None} as an empty string, and other values as they are printed.
     *
     * @throws IllegalArgumentException if {@code text}, which starts with a brace, is not one dictionary
     */
    static Map<String, String> parseEntries(String text) {
        Map<String, String> entries = new HashMap<>();
        int depth = 0;
        int entryStart = 1;
        int colonOffset = -1;
        for (Matcher token = TOKEN.matcher(text); token.find(); ) {
            char character = token.end() - token.start() == 1 ? text.charAt(token.start()) : ' ';
            if (depth == 1 && character == ':') {
                colonOffset = token.start();
            } else if (depth == 1 && (character == ',' || character == '}') && colonOffset >= entryStart) {
                entries.put(
                        parseValue(text.substring(entryStart, colonOffset)),
                        parseValue(text.substring(colonOffset + 1, token.start())));
                entryStart = token.end();
            }
            depth += ("[({".indexOf(character) >= 0 ? 1 : 0) - ("])}".indexOf(character) >= 0 ? 1 : 0);
            if (depth == 0 || character == '\'' || character == '"') {
                break;
            }
        }
        if (depth != 0 || (entryStart != text.length() && !text.equals("{}"))) {
            throw new IllegalArgumentException("Not a dictionary: " + text);
        }
        return entries;
    }

    private static String parseValue(String text) {
        Matcher scalar = NUMPY_SCALAR.matcher(text.strip());
        String value = scalar.matches() ? scalar.group(1) : text.strip();
        if (STRING_LITERAL.matcher(value).matches()) {
            return ESCAPE.matcher(value.substring(1, value.length() - 1))
                    .replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape)))
                    .strip();
        }
        return value.equals("None") ? "" : value;
    }

    private static String decodeEscape(MatchResult escape) {
        String code = escape.group(1);
        return switch (code) {
            case "n" -> "\n";
            case "r" -> "\r";
            case "t" -> "\t";
            default -> code.length() > 2 ? Character.toString(Integer.parseInt(code.substring(1), 16)) : code;
        };
    }
}
