package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the people after each tick. */
record NaiveOutputs(JsonNode outputs, List<Person> people) {
    Map<String, Long> countPeople() {
        var counts = new TreeMap<String, Long>();
        for (Person person : people) {
            person.events.add(person.state);
            for (var derived : outputs.path("derived").properties()) {
                person.events.addAll(person.events.stream()
                        .filter(counter -> Keys.allowsName(derived.getValue(), counter))
                        .map(_ -> derived.getKey())
                        .toList());
            }
            for (String counter : person.events) {
                counts.merge(counter, 1L, Long::sum);
                for (JsonNode table : outputs.path("counts")) {
                    if (table.has("counters")
                            ? Keys.allowsName(table.get("counters"), counter)
                            : counter.matches("(new_)?" + person.state)) {
                        counts.merge(
                                counter
                                        + Keys.listElements(table.get("by")).stream()
                                                .map(by -> formatGroup(person, by))
                                                .toList(),
                                1L,
                                Long::sum);
                    }
                }
            }
        }
        return counts;
    }

    /** Supports bands with two breaks. */
    private static String formatGroup(Person person, JsonNode by) {
        if (by.isTextual()) {
            return person.getLabel(by.asText());
        }
        double value = person.getNumber(by.get("attribute").asText());
        int low = by.at("/breaks/0").asInt();
        int high = by.at("/breaks/1").asInt();
        return value < low ? "<" + low : value >= high ? high + "+" : low + "-" + (high - 1);
    }
}
