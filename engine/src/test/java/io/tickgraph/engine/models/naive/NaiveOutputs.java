package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the people after each tick. */
record NaiveOutputs(JsonNode outputs, List<Person> people) {
    /** {@code events} has the names of the counters of each person's events in the tick. */
    Map<String, Long> countPeople(Map<Person, List<String>> events) {
        var counts = new TreeMap<String, Long>();
        for (Person person : people) {
            var counters = new ArrayList<>(events.getOrDefault(person, List.of()));
            counters.add(person.state);
            for (String counter : counters) {
                counts.merge(counter, 1L, Long::sum);
                for (JsonNode table : outputs.path("counts")) {
                    if (Keys.allowsName(table.path("counters"), counter)) {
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
