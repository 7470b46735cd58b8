package io.tickgraph.engine.models.naive;

import io.tickgraph.api.Counter;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a run outputs in one tick.
 *
 * @param counts the counters that are not 0, by name; the name of a grouped counter ends in the list of its labels
 */
public record TickOutput(Map<String, Long> counts, Set<String> rows) {
    /** Returns the part that {@code model} declares. */
    public TickOutput selectOutputsOf(ModelDefinition model) {
        Set<String> names = Stream.concat(
                        model.counters().stream().map(Counter::name),
                        model.rowTables().stream().map(RowTable::name))
                .collect(Collectors.toSet());
        Predicate<String> isUndeclared = key -> !names.contains(key.replaceFirst("\\[.*", ""));
        var selected = new TickOutput(new TreeMap<>(counts), new TreeSet<>(rows));
        selected.counts.keySet().removeIf(isUndeclared);
        selected.rows.removeIf(isUndeclared);
        return selected;
    }
}
