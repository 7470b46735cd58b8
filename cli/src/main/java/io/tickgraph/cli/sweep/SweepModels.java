package io.tickgraph.cli.sweep;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.scenario.AncestorChecks;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.OutputFormat;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.Sweep;
import io.tickgraph.server.api.ApiJson;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The configured models of a sweep's first replicate. Loading them finds invalid input before any run starts. */
final class SweepModels {
    private static final int DEFAULT_REPORT_COUNTER_COUNT = 24;

    /** Bounds the search for a tick at which a fork at a threshold is valid. */
    private static final int MAX_VALIDATED_TICK_COUNT = 1024;

    private final GraphManifest graph;
    private final Map<String, ModelDefinition> modelsByScenarioJson = new LinkedHashMap<>();
    private final Map<VariantKey, ModelDefinition> modelsByVariant = new HashMap<>();
    private final Set<String> counterNames = new LinkedHashSet<>();
    private List<String> reportCounterNames = List.of();
    private Optional<HubTable> hubTable = Optional.empty();
    private Optional<BreakdownTable> breakdownTable = Optional.empty();

    private record VariantKey(String parentJson, String variantJson, String earlierJson) {
        VariantKey(Sweep.Group group, Sweep.Variant variant) {
            this(
                    group.parent().toJson(),
                    variant.scenario().toJson(),
                    variant.findEarlierRun(0)
                            .map(run -> run.getParent().toJson())
                            .orElse(""));
        }
    }

    private SweepModels(GraphManifest graph) {
        this.graph = graph;
    }

    static SweepModels validateSweep(Sweep sweep, GraphManifest graph) {
        var models = new SweepModels(graph);
        for (Sweep.Group group : sweep.groups()) {
            if (sweep.forkRule().isPresent()) {
                ModelDefinition parent = models.loadModel(group.parent());
                if (sweep.forkRule().get() instanceof Sweep.ForkAtThreshold rule) {
                    checkCounterNames(rule.counters(), listNames(parent.counters()));
                }
            }
            group.variants().forEach(variant -> models.validateVariant(sweep, group, variant));
        }
        checkCounterNames(sweep.reportCounters(), models.counterNames);
        SweepColumns.checkCounterNames(sweep, models);
        models.reportCounterNames = sweep.reportCounters().isEmpty()
                ? Stream.concat(
                                Stream.of(findInfectionCounter(sweep)).filter(models.counterNames::contains),
                                models.counterNames.stream())
                        .distinct()
                        .limit(DEFAULT_REPORT_COUNTER_COUNT)
                        .toList()
                : sweep.reportCounters().stream()
                        .map(Parameter::asString)
                        .distinct()
                        .toList();
        RunPool.listPools(sweep).forEach(pool -> pool.checkComparable(sweep, models));
        models.hubTable = sweep.outputs().hub().map(settings -> new HubTable(settings, sweep, models));
        if (!sweep.outputs().reportBy().isEmpty()) {
            models.breakdownTable = Optional.of(new BreakdownTable(sweep, models));
        }
        return models;
    }

    Optional<HubTable> getHubTable() {
        return hubTable;
    }

    Optional<BreakdownTable> getBreakdownTable() {
        return breakdownTable;
    }

    static List<String> listNames(List<Counter> counters) {
        return counters.stream().map(Counter::name).toList();
    }

    GraphManifest getGraph() {
        return graph;
    }

    /** The sweep names its results by the graph that it read first, so it must not compute them on another. */
    void checkSameGraph(Path directory, GraphManifest current) {
        if (!current.contentHash().equals(graph.contentHash())) {
            throw new InvalidInputException("The graph " + directory + " was replaced while the sweep was starting");
        }
    }

    Collection<ModelDefinition> getModels() {
        return modelsByScenarioJson.values();
    }

    long getMaxScenarioLength() {
        return modelsByScenarioJson.keySet().stream()
                .mapToLong(String::length)
                .max()
                .orElse(0);
    }

    /** Returns the names that the output tables of any run have, in any format. */
    Set<String> listTableFileNames() {
        var allFiles = ResultSelection.selectAll(List.of(OutputFormat.values()));
        return getModels().stream()
                .flatMap(model -> OutputTables.listFileNames(List.of(model), allFiles).stream())
                .collect(Collectors.toSet());
    }

    /** Returns the counters of a variant. Those of a fork include, and are ordered by, the events of its parent. */
    List<Counter> getCounters(Sweep.Group group, Sweep.Variant variant) {
        return getModel(group, variant).counters();
    }

    List<CounterTable> getCounterTables(Sweep.Group group, Sweep.Variant variant) {
        return getModel(group, variant).counterTables();
    }

    /** Omits a table that a fork adds, which lacks the earlier ticks. */
    CounterSeries.Source describeCounters(Sweep sweep, Sweep.Group group, Sweep.Variant variant) {
        return new CounterSeries.Source(
                getCounters(group, variant),
                getCounterTables(group, variant).stream()
                        .filter(table -> sweep.forkRule().isEmpty()
                                || listCounterTableNames(group.parent()).contains(table.name()))
                        .toList(),
                variant.scenario().getFinalTick());
    }

    /** Returns the names of the counter tables of a forked parent's scenario. */
    Set<String> listCounterTableNames(Scenario scenario) {
        return loadModel(scenario).counterTables().stream()
                .map(CounterTable::name)
                .collect(Collectors.toSet());
    }

    @Nullable
    TickCalendar getCalendar(Sweep.Group group, Sweep.Variant variant) {
        return getModel(group, variant).calendar();
    }

    long countVariantsWithDates() {
        return modelsByVariant.values().stream()
                .filter(model -> model.calendar() != null)
                .count();
    }

    int countVariants() {
        return modelsByVariant.size();
    }

    /** Returns the counters of a forked parent's scenario. */
    List<Counter> getCounters(Scenario scenario) {
        return Objects.requireNonNull(modelsByScenarioJson.get(scenario.toJson()))
                .counters();
    }

    /** Returns the union of the counters of all variants, in order of first appearance. */
    List<String> getCounterNames() {
        return List.copyOf(counterNames);
    }

    List<String> getReportCounterNames() {
        return reportCounterNames;
    }

    private ModelDefinition getModel(Sweep.Group group, Sweep.Variant variant) {
        return Objects.requireNonNull(modelsByVariant.get(new VariantKey(group, variant)));
    }

    private void validateVariant(Sweep sweep, Sweep.Group group, Sweep.Variant variant) {
        try {
            ModelDefinition model = sweep.forkRule()
                    .map(rule -> switch (rule) {
                        case Sweep.ForkAtTick _ -> loadFork(group, variant, group.forkTick());
                        case Sweep.ForkAtThreshold _ -> loadForkAtThreshold(group, variant);
                    })
                    .or(() -> variant.findEarlierRun(0).map(earlier -> loadContinuation(variant.scenario(), earlier)))
                    .orElseGet(() -> loadModel(variant.scenario()));
            if (sweep.forkRule().orElse(null) instanceof Sweep.ForkAtThreshold
                    && (sweep.replicateCount() > 1 || sweep.groups().size() > 1)) {
                checkNoCounterTableAdded(group, model);
            }
            modelsByVariant.put(new VariantKey(group, variant), model);
            counterNames.addAll(listNames(model.counters()));
        } catch (InvalidInputException exception) {
            throw new InvalidInputException("Scenario '" + variant.name() + "': " + exception.getMessage(), exception);
        }
    }

    /** The counts of a run before its fork would be unknown, so a mean would cover only the runs that forked earlier. */
    private void checkNoCounterTableAdded(Sweep.Group group, ModelDefinition fork) {
        Set<String> parentTableNames = listCounterTableNames(group.parent());
        for (CounterTable table : fork.counterTables()) {
            if (!parentTableNames.contains(table.name())) {
                throw new InvalidInputException("it adds the counter table '" + table.name()
                        + "' at a threshold, so each run would record other ticks, and a mean over the runs would be biased."
                        + " Define the table in the base scenario or the top-level 'set', or fork at a 'tick'.");
            }
        }
    }

    /**
     * The tick is not known yet, and each fork is checked again at its own. A fork that is refused at tick 0 may be valid
     * later, such as after the end of a vaccination and before a seed that it moves.
     */
    private ModelDefinition loadForkAtThreshold(Sweep.Group group, Sweep.Variant variant) {
        InvalidInputException firstRefusal;
        try {
            return loadFork(group, variant, 0);
        } catch (InvalidInputException refusal) {
            firstRefusal = refusal;
        }
        int finalTick =
                Math.min(group.parent().getFinalTick(), variant.scenario().getFinalTick());
        int tickStep = Math.ceilDiv(finalTick, MAX_VALIDATED_TICK_COUNT);
        for (int tick = finalTick - 1; tick > 0; tick -= tickStep) {
            try {
                return loadFork(group, variant, tick);
            } catch (InvalidInputException refusal) {
                if (Objects.equals(refusal.getMessage(), firstRefusal.getMessage())) {
                    break; // The cause at tick 0 lasts until this tick.
                }
            }
        }
        throw firstRefusal;
    }

    /** Keeps the model only if the fork is valid. */
    private ModelDefinition loadFork(Sweep.Group group, Sweep.Variant variant, int tick) {
        Scenario fork = variant.scenario().asForkOf(group.parent(), tick);
        ModelDefinition model = loadModel(fork);
        try {
            model.checkForkOf(loadModel(group.parent()));
        } catch (InvalidInputException refusal) {
            modelsByScenarioJson.remove(fork.toJson());
            throw refusal;
        }
        return model;
    }

    private ModelDefinition loadContinuation(Scenario scenario, Sweep.EarlierRun earlier) {
        ModelDefinition model = loadModel(earlier.createFork(scenario));
        ModelDefinition parent = configureModel(earlier.getParent());
        model.checkForkOf(parent);
        if (AncestorChecks.isRequired(model, parent)) {
            earlier.lineage()
                    .values()
                    .forEach(ancestor -> AncestorChecks.checkAncestor(model, parent, configureModel(ancestor)));
        }
        if (!model.counterTables().isEmpty()) {
            List<CounterTable> firstTables =
                    configureModel(earlier.lineage().firstEntry().getValue()).counterTables();
            for (CounterTable table : model.counterTables()) {
                if (firstTables.stream().noneMatch(first -> first.name().equals(table.name()))) {
                    throw new InvalidInputException(
                            "with 'continue_from', the counter table '" + table.name()
                                    + "' must exist from tick 0. Define it in the base scenario of the first sweep, or remove it in [set]");
                }
            }
        }
        return model;
    }

    private ModelDefinition loadModel(Scenario scenario) {
        return modelsByScenarioJson.computeIfAbsent(scenario.toJson(), _ -> configureModel(scenario));
    }

    private ModelDefinition configureModel(Scenario scenario) {
        return ModelLoader.loadModel(scenario, graph, scenario.getModelJar());
    }

    /** Returns the name of the entries into the target of the first transmission, which only an epidemic model has. */
    private static String findInfectionCounter(Sweep sweep) {
        try {
            JsonNode scenario =
                    ApiJson.MAPPER.readTree(sweep.groups().getFirst().parent().toJson());
            return "new_"
                    + scenario.at("/model/transmissions/0/to")
                            .asText(scenario.at("/model/epihiper/transmissions/0/exitState")
                                    .asText());
        } catch (JsonProcessingException exception) {
            throw new IllegalStateException("A resolved scenario is not valid JSON", exception);
        }
    }

    private static void checkCounterNames(List<Parameter> names, Collection<String> validNames) {
        for (Parameter name : names) {
            if (!validNames.contains(name.asString())) {
                throw name.createError(
                        "unknown counter '" + name.asString() + "'; expected one of: " + String.join(", ", validNames));
            }
        }
    }
}
