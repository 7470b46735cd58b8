package io.tickgraph.graph.table;

import java.util.regex.Pattern;

/** The apostrophe that keeps a spreadsheet from evaluating a CSV field. */
public final class FormulaEscape {
    /**
     * Matches text that a spreadsheet would evaluate. Leading apostrophes are ignored, so the same pattern recognises
     * the result of {@link #escapeText}. The syntax is valid in both Java and RE2.
     */
    public static final Pattern FORMULA = Pattern.compile("(?s)^'*(?:[=@\\t\\r]|[+-].*[^0-9.])");

    private FormulaEscape() {}

    public static String escapeText(String text) {
        return FORMULA.matcher(text).find() ? "'" + text : text;
    }

    public static String unescapeText(String text) {
        return text.startsWith("'") && FORMULA.matcher(text).find() ? text.substring(1) : text;
    }
}
