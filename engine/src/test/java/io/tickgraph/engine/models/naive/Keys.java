package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.StreamSupport;

/** Access to the JSON form of a scenario. */
final class Keys {
    private Keys() {}

    static List<JsonNode> listElements(JsonNode node) {
        return node.isArray() || node.isMissingNode()
                ? StreamSupport.stream(node.spliterator(), false).toList()
                : List.of(node);
    }

    /** Returns whether {@code names} is absent, equals {@code name} or contains it. */
    static boolean allowsName(JsonNode names, String name) {
        return names.isMissingNode()
                || listElements(names).stream()
                        .anyMatch(element -> element.asText().equals(name));
    }
}
