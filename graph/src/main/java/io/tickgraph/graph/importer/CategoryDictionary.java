package io.tickgraph.graph.importer;

import io.tickgraph.graph.table.Row;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Assigns provisional codes to the labels of a categorical attribute. Thread-safe. */
final class CategoryDictionary {
    private static final int MAX_CATEGORY_COUNT = 1_000_000;
    private static final int MAX_LABEL_LENGTH = 1000;

    private final String attributeName;
    private final String omissionAdvice;
    private final Map<String, Integer> codes = new ConcurrentHashMap<>();
    private final List<String> labels = new ArrayList<>();

    /** {@code omissionAdvice} tells the user how to import without this attribute. */
    CategoryDictionary(String attributeName, String omissionAdvice) {
        this.attributeName = attributeName;
        this.omissionAdvice = omissionAdvice;
    }

    /** Validates a label from {@code row} and returns its provisional code. */
    int encodeField(Row row, String label) {
        Integer code = codes.get(label);
        if (code != null) {
            return code;
        }
        row.checkDecoded(attributeName, label);
        // Binary integers would otherwise be trimmed to one label. Only NUL padding may remain of an empty label.
        if (label.chars().anyMatch(character -> character != 0) && label.charAt(0) < ' ') {
            throw row.createError(
                    "%s %s starts with a control character, as binary data does. Export it as numbers or text. %s"
                            .formatted(attributeName, Row.quoteText(label), omissionAdvice));
        }
        if (label.length() > MAX_LABEL_LENGTH || codes.size() >= MAX_CATEGORY_COUNT) {
            throw row.createError("%s exceeds the limit of %s distinct labels of at most %s characters. %s"
                    .formatted(Row.quoteText(attributeName), MAX_CATEGORY_COUNT, MAX_LABEL_LENGTH, omissionAdvice));
        }
        return encodeLabel(label);
    }

    /** Labels that differ only in Unicode normalization or in NUL padding become one category. */
    synchronized int encodeLabel(String label) {
        return codes.computeIfAbsent(label, _ -> {
            labels.add(Normalizer.normalize(label.trim(), Normalizer.Form.NFC));
            return labels.size() - 1;
        });
    }

    String getAttributeName() {
        return attributeName;
    }

    /** Returns the labels, indexed by provisional code. */
    synchronized List<String> listLabels() {
        return List.copyOf(labels);
    }
}
