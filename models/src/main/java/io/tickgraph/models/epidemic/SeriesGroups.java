package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Sample;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks the groups of each series by an integer attribute against the people. A series may cover more groups than the
 * graph or fewer, but a group without people beside people without a group indicates a wrong number.
 */
final class SeriesGroups {
    /** Each sample costs one pass over all people, so of a series with more groups, only the union is checked. */
    private static final int MAX_CHECKED_GROUP_COUNT = 16;

    private SeriesGroups() {}

    /** Omits the series that a fork's parent has too. */
    static List<FilterValues.Check> declareChecks(Configuration configuration) {
        Stage parent = configuration.stage().parent();
        Set<String> inheritedSeries = parent == null
                ? Set.of()
                : parent.model().get("schedules").asList().stream()
                        .map(SeriesGroups::describeSeries)
                        .collect(Collectors.toSet());
        List<Parameter> tables = configuration.stage().model().get("schedules").asList();
        var checks = new ArrayList<FilterValues.Check>();
        for (int index = 0; index < tables.size(); index++) {
            Parameter table = tables.get(index);
            Series series = Schedule.parseSchedule(configuration, table).series();
            VertexAttribute attribute = series == null ? null : series.groupBy();
            if (series != null
                    && attribute != null
                    && attribute.type() == ValueType.INTEGER
                    && !inheritedSeries.contains(describeSeries(table))) {
                checks.addAll(declareGroupChecks(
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

    private static List<FilterValues.Check> declareGroupChecks(
            ModelBuilder builder, String name, Parameter source, VertexAttribute attribute, long[] groups) {
        Sample coveredPeople = builder.addSample(
                name, Long.MAX_VALUE, person -> Arrays.binarySearch(groups, person.getLong(attribute)) >= 0);
        var checks = new ArrayList<FilterValues.Check>();
        checks.add(new FilterValues.Check(
                person -> person.getSampleSize(coveredPeople) > 0,
                source,
                "no person has any " + attribute.name() + " of the series, such as " + groups[0]));
        long personCount = builder.getGraph().vertexCount();
        for (long group : groups.length <= MAX_CHECKED_GROUP_COUNT ? groups : new long[0]) {
            Sample members =
                    builder.addSample(name + "." + group, Long.MAX_VALUE, person -> person.getLong(attribute) == group);
            checks.add(new FilterValues.Check(
                    person -> person.getSampleSize(members) > 0 || person.getSampleSize(coveredPeople) == personCount,
                    source,
                    "no person has " + attribute.name() + " = " + group
                            + ", and some people have no row. Correct or remove the rows of that group."));
        }
        return checks;
    }
}
