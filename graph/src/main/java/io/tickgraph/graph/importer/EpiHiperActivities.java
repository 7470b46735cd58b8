package io.tickgraph.graph.importer;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.graph.table.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Collectors;

/** Names the activities of one part of an EpiHiper network. Thread-safe. */
final class EpiHiperActivities {
    private record FeatureValue(int featureIndex, String name) {}

    private final Map<String, FeatureValue> valuesByCode = new HashMap<>();
    private final List<String> defaultValues = new ArrayList<>();
    private final ConcurrentMap<String, String> namesByField = new ConcurrentHashMap<>();
    private final ConcurrentMap<List<String>, String> namesByValues;
    private final boolean requiresOneName;

    /**
     * Reads the {@code features} of {@code activityEncoding}.
     *
     * @param namesByValues shared by all parts: the name of each activity, by the values of all its features
     * @param requiresOneName whether to reject an activity with two names
     */
    EpiHiperActivities(JsonNode features, ConcurrentMap<List<String>, String> namesByValues, boolean requiresOneName) {
        this.namesByValues = namesByValues;
        this.requiresOneName = requiresOneName;
        for (int feature = 0; feature < Math.max(1, features.size()); feature++) {
            defaultValues.add(features.path(feature).path("default").asText());
            JsonNode values = features.path(feature).path("enums");
            for (int value = 0; value < values.size(); value++) {
                valuesByCode.put(
                        (feature + 1) + ":" + (value + 1),
                        new FeatureValue(feature, values.path(value).path("id").asText()));
            }
        }
        valuesByCode.put("", new FeatureValue(0, defaultValues.getFirst()));
    }

    /** Decodes {@code feature:value} pairs, which are counted from 1 and separated by {@code |}. */
    String decodeActivity(Row row, int column) {
        String name = namesByField.get(row.getField(column));
        if (name == null) {
            name = parseActivity(row, column);
            namesByField.put(row.getField(column), name);
        }
        return name;
    }

    private String parseActivity(Row row, int column) {
        List<FeatureValue> statedValues = new ArrayList<>();
        List<String> allValues = new ArrayList<>(defaultValues);
        for (String code : row.getField(column).split("\\|", -1)) {
            FeatureValue value = valuesByCode.get(code);
            if (value == null) {
                throw row.createFieldError(column, "the activity", "is not defined by activityEncoding in line 1.");
            }
            statedValues.add(value);
            allValues.set(value.featureIndex(), value.name());
        }
        String name = statedValues.stream().map(FeatureValue::name).collect(Collectors.joining("."));
        String firstName = namesByValues.computeIfAbsent(allValues, _ -> name);
        if (requiresOneName && !firstName.equals(name)) {
            throw row.createFieldError(
                    column,
                    "the activity",
                    "would be the layer " + Row.quoteText(name) + ", but the same activity is also written as "
                            + Row.quoteText(firstName) + ". List the same features in the same order in all its rows.");
        }
        return name;
    }
}
