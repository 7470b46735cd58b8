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
            for (String counter : person.events) {
                counts.merge(counter, 1L, Long::sum);
                for (JsonNode table : outputs.path("counts")) {
                    if (table.has("counters")
                            ? Keys.allowsName(table.get("counters"), counter)
                            : counter.matches("(new_)?" + person.state)) {
                        counts.merge(
                                counter
                                        + Keys.listElements(table.get("by")).stream()
                                                .map(by -> person.getLabel(by.asText()))
                                                .toList(),
                                1L,
                                Long::sum);
                    }
                }
            }
        }
        return counts;
    }
}
