package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** Variants and immunity, for diseases whose infected states are E, A and I. */
record NaiveVariants(JsonNode model) {
    static boolean isInfected(String state) {
        return List.of("E", "A", "I").contains(state);
    }

    boolean isSusceptible(String state) {
        return Keys.listElements(model.path("transmissions")).stream()
                .anyMatch(entry -> Keys.allowsName(entry.get("from"), state));
    }

    /** {@code variant} is empty unless the change begins an infection or the seed names one. */
    void enterState(Person person, String state, String variant, int tick) {
        if (!variant.isEmpty()) {
            person.immunityTicks.put(person.variant, tick);
            person.variant = variant;
            if (isInfected(state)) {
                person.events.add("infections_" + variant);
            }
        }
        if (isSusceptible(state)) {
            person.immunityTicks.put(person.variant, tick);
            person.variant = "";
        }
    }

    double getProperty(String variant, String key) {
        return Keys.listElements(model.path("variants")).stream()
                .filter(entry -> entry.get("name").asText().equals(variant))
                .mapToDouble(entry -> entry.path(key).asDouble(1))
                .findFirst()
                .orElse(1);
    }

    double computeProtection(Person person, String key, String variant, int tick) {
        double protection = 0;
        for (JsonNode entry : model.path("immunity")) {
            for (var acquisition : person.immunityTicks.entrySet()) {
                if (Keys.allowsName(entry.get("source"), acquisition.getKey())) {
                    double initial =
                            (entry.path(key).isObject() ? entry.path(key).path(variant) : entry.path(key)).asDouble();
                    protection = Math.max(
                            protection,
                            initial
                                    / Math.pow(
                                            2,
                                            (tick - acquisition.getValue())
                                                    / entry.path("half_life").asDouble(Double.POSITIVE_INFINITY)));
                }
            }
        }
        return protection;
    }
}
