package io.tickgraph.models.epidemic;

import io.tickgraph.api.Attribute;
import io.tickgraph.api.Counter;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counters of {@code ticks.csv} and the optional output tables.
 *
 * @param occupancy by state, the number of people in it
 * @param entries by state, the number of entries in the tick
 */
record Outputs(
        Counter[] occupancy, Counter[] entries, @Nullable RowTable transitions) {
    static Outputs declareOutputs(ModelBuilder builder, Stage stage) {
        List<String> states = stage.disease().states();
        Parameter parameters = builder.getParameters().get("outputs");
        var outputs = new Outputs(
                states.stream().map(builder::addGauge).toArray(Counter[]::new),
                states.stream().map(state -> builder.addCounter("new_" + state)).toArray(Counter[]::new),
                parameters.get("transitions").asBooleanOr(false)
                        ? builder.addTransitionList(states, Cases.defineCases(stage))
                        : null);
        parameters.get("counts").asList().forEach(entry -> outputs.declareCounts(builder, entry));
        return outputs;
    }

    private void declareCounts(ModelBuilder builder, Parameter entry) {
        List<VertexAttribute> groupBy = Parameters.getElements(entry.get("by")).stream()
                .map(name -> Attributes.parseVertexAttribute(name, builder.getGraph()))
                .toList();
        String suffix = groupBy.stream().map(Attribute::name).collect(Collectors.joining("_"));
        String name = entry.get("name").asStringOr("counts_by_" + suffix.replaceAll("[^A-Za-z0-9_-]", "_"));
        List<Counter> counters =
                entry.get("counters").isPresent() ? parseCounters(entry.get("counters")) : listCounters();
        try {
            builder.addCounterTable(name, groupBy, counters);
        } catch (InvalidInputException exception) {
            throw entry.createError(String.valueOf(exception.getMessage()));
        }
    }

    /** Resolves one column name of {@code ticks.csv} or a list of them. */
    List<Counter> parseCounters(Parameter parameter) {
        List<Counter> counters = listCounters();
        return Parameters.parseNames(
                        parameter, counters.stream().map(Counter::name).toList())
                .stream()
                .mapToObj(counters::get)
                .toList();
    }

    private List<Counter> listCounters() {
        return Stream.concat(Stream.of(occupancy), Stream.of(entries)).toList();
    }

    void countTransition(Vertex person, int previousState, int state) {
        person.addToCounter(occupancy[previousState], -1);
        person.addToCounter(occupancy[state], 1);
        person.addToCounter(entries[state], 1);
    }
}
