package io.tickgraph.graph;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.api.InvalidInputException;

/** Strict JSON mapping of this module's records, with snake_case keys. */
public final class GraphJson {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private GraphJson() {}

    /** Parses {@code json}; {@code description} names the document in the {@link InvalidInputException}. */
    public static <T> T parseJson(String json, Class<T> type, String description) {
        try {
            T value = MAPPER.readValue(json, type);
            InputChecks.checkInput(value != null, "Invalid %s: expected a JSON object, found null", description);
            return value;
        } catch (JsonProcessingException exception) {
            JsonLocation location = exception.getLocation();
            String line = location == null ? "" : " at line " + location.getLineNr();
            String cause = exception.getCause() instanceof InvalidInputException invalid
                    ? invalid.getMessage()
                    : exception.getOriginalMessage();
            throw new InvalidInputException("Invalid " + description + line + ": " + cause, exception);
        }
    }

    static ObjectNode toTree(Record value) {
        return MAPPER.valueToTree(value);
    }

    public static String formatIndented(Object value) {
        return MAPPER.valueToTree(value).toPrettyString();
    }

    public static String formatCompact(Object value) {
        return MAPPER.valueToTree(value).toString();
    }
}
