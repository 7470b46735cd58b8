package io.tickgraph.models.epidemic;

import io.tickgraph.api.Census;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Sample;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks the groups of each series by an integer attribute against the people. A series may cover more groups than the
 * graph or fewer, but a group without people beside people without a group indicates a wrong number.
 */
final class SeriesGroups {
    private SeriesGroups() {}

    /** Omits the series that a fork's parent has too. */
    static List<Consumer<Vertex>> declareChecks(Configuration configuration) {
        Stage parent = configuration.stage().parent();
        Set<String> inheritedSeries = parent == null
                ? Set.of()
                : parent.model().get("schedules").asList().stream()
                        .map(SeriesGroups::describeSeries)
                        .collect(Collectors.toSet());
        List<Parameter> tables = configuration.stage().model().get("schedules").asList();
        var checks = new ArrayList<Consumer<Vertex>>();
        for (int index = 0; index < tables.size(); index++) {
            Parameter table = tables.get(index);
            Series series = Schedule.parseSchedule(configuration, table).series();
            VertexAttribute attribute = series == null ? null : series.groupBy();
            if (series != null
                    && attribute != null
                    && attribute.type() == ValueType.INTEGER
                    && !inheritedSeries.contains(describeSeries(table))) {
                checks.add(declareGroupCheck(
                        configuration.builder(),
                        "schedules." + index,
                        table.get("series"),
                        attribute,
                        series.groups()));
            }
        }
        return checks;
    }

    private static String describeSeries(Parameter table) {
        return table.getKeys().contains("series") ? Parameters.describeKeys(table, "series", "by") : "";
    }

    private static Consumer<Vertex> declareGroupCheck(
            ModelBuilder builder, String name, Parameter source, VertexAttribute attribute, long[] groups) {
        Sample coveredPeople = builder.addSample(
                name, Long.MAX_VALUE, person -> Arrays.binarySearch(groups, person.getLong(attribute)) >= 0);
        Census census = builder.addCensus(name, groups.length, (person, consumer) -> {
            int index = Arrays.binarySearch(groups, person.getLong(attribute));
            if (index >= 0) {
                consumer.accept(index);
            }
        });
        long personCount = builder.getGraph().vertexCount();
        return person -> {
            long coveredCount = person.getSampleSize(coveredPeople);
            if (coveredCount == 0) {
                throw source.createError(
                        "no person has any " + attribute.name() + " of the series, such as " + groups[0]);
            }
            int index = person.findEmptyGroup(census);
            if (index >= 0 && coveredCount < personCount) {
                throw source.createError("no person has " + attribute.name() + " = " + groups[index]
                        + ", and some people have no row. Correct or remove the rows of that group.");
            }
        };
    }
}
