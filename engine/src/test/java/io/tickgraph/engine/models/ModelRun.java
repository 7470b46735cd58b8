package io.tickgraph.engine.models;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.graph.Graph;
import io.tickgraph.reference.ReferenceEngine;
import io.tickgraph.reference.TickSummary;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.OutputSink;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StateView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The complete result of a run on the reference engine. */
final class ModelRun implements OutputSink {
    record Transition(int tick, long personId, String state, long infectorId) {}

    private final ModelDefinition model;
    private final List<TickSummary> ticks = new ArrayList<>();
    private final List<Transition> transitions = new ArrayList<>();
    private final Map<List<Long>, Long> groupedTotals = new HashMap<>();
    private final Map<Long, Long> firstFieldById = new HashMap<>();

    private ModelRun(ModelDefinition model) {
        this.model = model;
    }

    /** Returns a scenario with seed 1. {@code model} and {@code overrides} are relative to the model table. */
    static Scenario createScenario(int tickCount, String model, String... overrides) {
        return Scenario.parseToml("seed = 1\nticks = " + tickCount + "\n[model]\n" + model)
                .withOverrides(Stream.of(overrides)
                        .filter(override -> !override.isEmpty())
                        .map(override -> "model." + override.strip())
                        .toList());
    }

    /** Returns {@code scenario} as a release with the format {@code version} stored it, which named no method. */
    static Scenario convertToVersion(Scenario scenario, int version) {
        return Scenario.parseJson(scenario.toJson()
                .replaceFirst("\"format_version\":[0-9]+", "\"format_version\":" + version)
                .replaceAll(",\"transmission_method\":\"[a-z_]+\"", ""));
    }

    static ModelRun runModel(Graph graph, int tickCount, String model, String... overrides) {
        return runScenario(graph, createScenario(tickCount, model, overrides));
    }

    static ModelRun runScenario(Graph graph, Scenario scenario) {
        var run = new ModelRun(ModelLoader.loadModel(scenario, graph.getManifest(), scenario.getModelJar()));
        try (var engine = new ReferenceEngine(graph, run.model, 2)) {
            for (int tick = 0; tick <= scenario.getFinalTick(); tick++) {
                run.ticks.add(engine.executeTick());
                engine.writeOutput(run);
            }
            for (StateView view : engine.listStateViews()) {
                for (int index = 0; index < view.getVertexCount(); index++) {
                    run.firstFieldById.put(view.getVertexId(index), view.getFieldBits(index, 0));
                }
            }
        }
        return run;
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        if (table.cases() != null) {
            transitions.add(new Transition(
                    tick, vertexId, table.columns().getFirst().labels().get((int) values[0]), values[1]));
        }
    }

    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        groupedTotals.merge(Arrays.stream(groupValues).boxed().toList(), deltas[0], Long::sum);
    }

    List<Long> listDigests() {
        return ticks.stream().map(TickSummary::digest).toList();
    }

    long[] getSeries(String counterName) {
        int index = model.counters().stream().map(Counter::name).toList().indexOf(counterName);
        return ticks.stream().mapToLong(tick -> tick.counters()[index]).toArray();
    }

    long getFinalCount(String counterName) {
        return getSeries(counterName)[ticks.size() - 1];
    }

    /** Returns the ticks in which a counter is positive. */
    List<Integer> listPositiveTicks(String counterName) {
        long[] series = getSeries(counterName);
        return IntStream.range(0, series.length)
                .filter(tick -> series[tick] > 0)
                .boxed()
                .toList();
    }

    List<Transition> getTransitions() {
        return transitions;
    }

    /** Returns, by group, the sum over all ticks of the changes of the first grouped counter. */
    Map<List<Long>, Long> getGroupedTotals() {
        return groupedTotals;
    }

    /** Returns the final bits of field 0. */
    long getFinalBits(long vertexId) {
        return Objects.requireNonNull(firstFieldById.get(vertexId));
    }

    double getFinalDouble(long vertexId) {
        return Double.longBitsToDouble(getFinalBits(vertexId));
    }

    /** Returns the ascending ids of the people whose final state is {@code state}. */
    long[] listIdsInState(String state) {
        long stateIndex = model.fields().getFirst().labels().indexOf(state);
        return firstFieldById.entrySet().stream()
                .filter(entry -> entry.getValue() == stateIndex)
                .mapToLong(Map.Entry::getKey)
                .sorted()
                .toArray();
    }
}
