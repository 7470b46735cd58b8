package io.tickgraph.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A configured model, as an engine executes it. In each list, an element's {@code index()} is its position.
 *
 * @param scenarioVersion the {@link ScenarioHistory#version} of its scenario
 * @param firstJarVersion the version of the scenario since which its lineage has had the present jar, or none
 */
public record ModelDefinition(
        VertexProgram program,
        List<Field> fields,
        List<Timer> timers,
        List<SignalType> signalTypes,
        List<Counter> counters,
        List<Aggregate> aggregates,
        List<Trigger> triggers,
        List<GroupTrigger> groupTriggers,
        List<Sample> samples,
        List<Census> censuses,
        List<Selection> selections,
        List<RandomStream> randomStreams,
        List<RowTable> rowTables,
        List<CounterTable> counterTables,
        @Nullable TickCalendar calendar,
        List<String> correctedRules,
        List<RequiredVertex> requiredVertices,
        int scenarioVersion,
        int firstJarVersion,
        Traffic expectedTraffic)
        implements ResultSchema {
    /** See {@link ModelBuilder#setExpectedTraffic}. */
    public record Traffic(double bytesPerEdge, int tickCount) {}

    /** Configures {@code model}. {@code parameters} is the scenario's {@code [model]} table. */
    public static ModelDefinition configure(Model model, Parameter parameters, GraphSchema graph, long seed) {
        var builder = new ModelBuilder(parameters, graph, seed);
        return builder.buildDefinition(model.configure(builder));
    }

    /** Returns this model with other options for its signal types, to test that an option changes no result. */
    public ModelDefinition withSignalTypes(List<SignalType> types) {
        return new ModelDefinition(
                program,
                fields,
                timers,
                types,
                counters,
                aggregates,
                triggers,
                groupTriggers,
                samples,
                censuses,
                selections,
                randomStreams,
                rowTables,
                counterTables,
                calendar,
                correctedRules,
                requiredVertices,
                scenarioVersion,
                firstJarVersion,
                expectedTraffic);
    }

    /** Throws {@link InvalidInputException} for a stored run that {@link ModelBuilder#requireCorrectedRule} marked. */
    public void checkExecutable() {
        if (!correctedRules.isEmpty()) {
            throw new InvalidInputException(
                    "An earlier release computed this run with a rule that has since been corrected: "
                            + String.join("; ", correctedRules)
                            + ". The run cannot be continued, recomputed, forked or verified. "
                            + "'tickgraph results' still writes its stored results. To upgrade, submit its scenario as a new run, "
                            + "or for a fork, fork the parent again. CHANGELOG.md lists the corrections.");
        }
    }

    /**
     * Returns whether an engine reports the group of each vertex in each counter table, after {@link
     * VertexProgram#initialize} and {@link VertexProgram#adaptToFork}, so that the group has rows while its counters are 0.
     * A vertex for which a group function throws a {@link RuntimeException} has no group.
     */
    public boolean registersGroups() {
        return scenarioVersion > ScenarioHistory.FOURTH_VERSION && !counterTables.isEmpty();
    }

    /** A vertex that {@code parameter} names; {@code description} is its id for an error message. */
    public record RequiredVertex(long id, String description, Parameter parameter) {}

    /** Returns the parameters that name vertices. */
    public List<Parameter> requiredVertexIds() {
        return requiredVertices.stream().map(RequiredVertex::parameter).toList();
    }

    /** Throws {@link InvalidInputException} unless the graph has each id of {@link ModelBuilder#requireVertexId}. */
    public void checkVertexIds(LongPredicate isInGraph) {
        for (RequiredVertex vertex : requiredVertices) {
            if (!isInGraph.test(vertex.id())) {
                throw vertex.parameter().createError("the graph has no vertex with id " + vertex.description());
            }
        }
    }

    /**
     * Checks that this model can continue from a tick T of {@code parent}.
     *
     * <p>Fields, timers, wake flags, {@link Vertex#stayActive} requests, repeating broadcasts and the signals sent in T
     * carry over. The fork may append fields, timers and signal types, which start in their initial state. Counters,
     * aggregates, threshold latches and each trigger's activity in T carry over by name; a new trigger was inactive in
     * T. Everything else follows the fork's scenario, including the edge function that is applied to the broadcasts
     * of T, and the samples and random values that are not {@linkplain ModelBuilder#addPersistentStream persistent}.
     *
     * @throws InvalidInputException if the declarations are incompatible
     */
    public void checkForkOf(ModelDefinition parent) {
        checkTablesOf(parent);
        if (scenarioVersion > ScenarioHistory.THIRD_VERSION) {
            checkColumnMeanings(parent);
            if (parent.scenarioVersion <= ScenarioHistory.THIRD_VERSION) {
                checkGroupFunctions(parent);
            }
        }
        checkPrefix("state fields", parent.fields, fields);
        checkPrefix("timers", parent.timers, timers);
        checkPrefix("signal types", parent.describeSignalFormats(), describeSignalFormats());

        List<String> parentGauges = parent.describeGauges();
        for (String gauge : describeGauges()) {
            if (!parentGauges.contains(gauge)) {
                throw new InvalidInputException(
                        "A fork cannot add the gauge " + gauge + ": the parent run did not record its value");
            }
        }
    }

    /** Checks that the results can include those of {@code parent}, which may be any ancestor of a fork. */
    public void checkTablesOf(ModelDefinition parent) {
        parent.checkExecutable();
        Map<String, Object> parentTables = parent.describeTables();
        describeTables().forEach((name, columns) -> {
            if (!columns.equals(parentTables.getOrDefault(name, columns))) {
                throw new InvalidInputException(
                        "A fork must keep the columns of the output table '" + name + "', or give it another name");
            }
        });
        // A stored fork may differ from its own ancestors, and must remain forkable.
        if (parent.scenarioVersion > ScenarioHistory.THIRD_VERSION) {
            checkColumnMeanings(parent);
        }
    }

    /** Refuses the changes under which the values of the shared ticks would give other rows. */
    private void checkColumnMeanings(ModelDefinition ancestor) {
        Set<String> gaugeNames = ancestor.counters.stream()
                .filter(Counter::gauge)
                .map(Counter::name)
                .collect(Collectors.toSet());
        for (Counter counter : counters) {
            if (!counter.gauge() && gaugeNames.contains(counter.name())) {
                throw new InvalidInputException("A fork cannot redefine the gauge '" + counter.name()
                        + "' as a count of events. Give the new column another name");
            }
        }
        for (CounterTable table : counterTables) {
            if (ancestor.counterTables.stream()
                    .anyMatch(other ->
                            other.name().equals(table.name()) && !other.period().equals(table.period()))) {
                throw new InvalidInputException("A fork must keep the period of the output table '" + table.name()
                        + "', or give it another name");
            }
        }
        if (!Objects.equals(calendar, ancestor.calendar)) {
            throw new InvalidInputException(
                    "A fork must keep the calendar of its parent, which gives the column 'date': expected "
                            + ancestor.calendar + ", found " + calendar);
        }
    }

    /** Up to scenario version 3, a table ignored the functions of its columns if all were named by attributes. */
    private void checkGroupFunctions(ModelDefinition parent) {
        for (CounterTable table : counterTables) {
            if (!table.groupFunctions().isEmpty()
                    && parent.counterTables.stream()
                            .anyMatch(other -> other.name().equals(table.name())
                                    && other.groupFunctions().isEmpty())) {
                throw new InvalidInputException("An earlier release grouped the parent's output table '" + table.name()
                        + "' by the graph's attributes instead of its columns' functions, so a fork cannot continue it."
                        + " Submit the parent's scenario as a new run, and fork that");
            }
        }
    }

    /** Describes what determines the encoding of signals in transit. */
    private List<String> describeSignalFormats() {
        return signalTypes.stream()
                .map(type -> type.name() + "(payloadBytes=" + type.payloadBytes() + ", perEdge=" + type.perEdge()
                        + (type.edgeFunction() != null
                                ? ", edge function)"
                                : ", combined=" + type.combined() + ", combiners=" + type.combiners() + ")"))
                .toList();
    }

    private Map<String, Object> describeTables() {
        var columnsByName = new TreeMap<String, Object>();
        rowTables.forEach(table -> columnsByName.put(table.name(), List.of(table.idColumnName(), table.columns())));
        counterTables.forEach(table -> columnsByName.put(
                table.name(),
                List.of(
                        table.groupBy(),
                        table.counters().stream().map(Counter::name).toList())));
        return columnsByName;
    }

    private List<String> describeGauges() {
        var gauges = new ArrayList<String>();
        counters.stream().filter(Counter::gauge).forEach(gauge -> gauges.add(gauge.name()));
        for (CounterTable table : counterTables) {
            String suffix =
                    " by " + table.groupBy().stream().map(Attribute::name).toList() + " in table " + table.name();
            table.counters().stream().filter(Counter::gauge).forEach(gauge -> gauges.add(gauge.name() + suffix));
        }
        return gauges;
    }

    private static <T> void checkPrefix(String kind, List<T> inParent, List<T> inFork) {
        for (int index = 0; index < inParent.size(); index++) {
            if (index == inFork.size() || !inFork.get(index).equals(inParent.get(index))) {
                throw new InvalidInputException("A fork must keep the " + kind + " of its parent: expected "
                        + inParent.get(index) + ", found " + (index == inFork.size() ? "none" : inFork.get(index)));
            }
        }
    }
}
