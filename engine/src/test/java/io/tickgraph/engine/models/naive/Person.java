package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The attributes and the mutable state of one person. */
public final class Person {
    final long id;
    final Map<String, Object> attributes;
    String state = "";
    String nextState = "";
    int stateIndex = -1;
    int episode;
    int entryTick;
    int exitTick;
    int isolatedUntil;
    double efficacy;
    int resultTick = -1;
    boolean isDiagnosed;
    int birthTick;
    int deathTick;
    String variant = "";
    final Map<String, Integer> immunityTicks = new HashMap<>();

    /** The names of the counters to which the person adds 1 in the current tick. */
    final List<String> events = new ArrayList<>();

    /** An attribute is a {@link Number} or a label. */
    public Person(long id, Map<String, Object> attributes) {
        this.id = id;
        this.attributes = new HashMap<>(attributes);
    }

    boolean isDead() {
        return state.equals("D");
    }

    String getLabel(String attribute) {
        return String.valueOf(attributes.get(attribute));
    }

    double getNumber(String attribute) {
        return Double.parseDouble(getLabel(attribute));
    }

    boolean matchesFilter(JsonNode where) {
        return where.properties().stream()
                .allMatch(condition -> condition.getValue().isObject()
                        ? getNumber(condition.getKey())
                                        >= condition.getValue().path("min").asDouble(Double.NEGATIVE_INFINITY)
                                && getNumber(condition.getKey())
                                        <= condition.getValue().path("max").asDouble(Double.POSITIVE_INFINITY)
                        : Keys.allowsName(condition.getValue(), getLabel(condition.getKey())));
    }

    /** Resolves a value by attribute, and returns any other node as it is. */
    JsonNode selectValue(JsonNode value) {
        if (!value.has("by")) {
            return value;
        }
        String attribute = value.get("by").asText();
        if (!value.has("breaks")) {
            return value.get("values").has(getLabel(attribute))
                    ? value.get("values").get(getLabel(attribute))
                    : value.get("default");
        }
        return value.get("values").get((int) Keys.listElements(value.get("breaks")).stream()
                .filter(bound -> getNumber(attribute) >= bound.asDouble())
                .count());
    }
}
