package io.tickgraph.graph.importer;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.table.Row;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The treatment of labels that differ only in letter case, character width, a final period or a fraction of 0. */
public enum SimilarLabels {
    /** The default: they may be misspellings, which a filter on one spelling would miss, or case-sensitive codes. */
    REFUSE,
    MERGE,
    KEEP;

    /** pandas writes the code 1 as 1.0 in a part that has a missing value. */
    private static final Pattern ZERO_FRACTION = Pattern.compile("(-?\\d++)\\.0");

    /** Returns the category of each of {@code labels}. Merged labels get their lower-case form. */
    List<String> resolveLabels(String attributeName, List<String> labels) {
        if (this == KEEP) {
            return labels;
        }
        var labelsByKey = new HashMap<String, String>();
        var mergedKeys = new HashSet<String>();
        for (String label : new TreeSet<>(labels)) {
            String similarLabel = labelsByKey.put(computeKey(label), label);
            if (similarLabel != null && this == REFUSE) {
                throw new InvalidInputException(
                        attributeName + " has the similar labels " + Row.quoteText(similarLabel)
                                + " and " + Row.quoteText(label)
                                + ". Set --similar-labels merge if they are one category, or --similar-labels keep if they are two.");
            }
            if (similarLabel != null) {
                mergedKeys.add(computeKey(label));
            }
        }
        return mergedKeys.isEmpty()
                ? labels
                : labels.stream()
                        .map(label -> mergedKeys.contains(computeKey(label)) ? computeKey(label) : label)
                        .toList();
    }

    private static String computeKey(String label) {
        String key = Normalizer.normalize(label, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
        Matcher wholeNumber = ZERO_FRACTION.matcher(key);
        if (wholeNumber.matches()) {
            return wholeNumber.group(1);
        }
        return key.endsWith(".") ? key.substring(0, key.length() - 1) : key;
    }
}
