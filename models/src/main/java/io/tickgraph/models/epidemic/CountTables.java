package io.tickgraph.models.epidemic;

import io.tickgraph.api.Attribute;
import io.tickgraph.api.Counter;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import java.util.List;
import java.util.stream.Collectors;

/** Declares the tables of {@code outputs.counts}. */
final class CountTables {
    private CountTables() {}

    static void declareTables(Configuration configuration) {
        configuration
                .stage()
                .model()
                .get("outputs")
                .get("counts")
                .asList()
                .forEach(entry -> declareTable(configuration, entry));
    }

    private static void declareTable(Configuration configuration, Parameter entry) {
        ModelBuilder builder = configuration.builder();
        List<VertexAttribute> groupBy = Parameters.getElements(entry.get("by")).stream()
                .map(name -> Attributes.parseVertexAttribute(name, builder.getGraph()))
                .toList();
        String suffix = groupBy.stream().map(Attribute::name).collect(Collectors.joining("_"));
        String name = entry.get("name").asStringOr("counts_by_" + suffix.replaceAll("[^A-Za-z0-9_-]", "_"));
        List<Counter> counters = configuration.counting().counters().parseCountersOrAll(entry.get("counters"));
        try {
            builder.addCounterTable(name, groupBy, counters);
        } catch (InvalidInputException exception) {
            throw entry.createError(String.valueOf(exception.getMessage()));
        }
    }
}
