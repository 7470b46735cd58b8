package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.Column;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.models.naive.TickOutput;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.reference.ReferenceEngine;
import io.tickgraph.reference.TickSummary;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.OutputSink;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Runs a lineage of scenarios on an engine, and records the outputs and digests of each tick. */
final class OutputRecorder implements OutputSink {
    final List<TickOutput> ticks = new ArrayList<>();
    final List<Long> digests = new ArrayList<>();
    private final Map<String, Long> groupedGauges = new TreeMap<>();
    private TickOutput current = new TickOutput(new TreeMap<>(), new TreeSet<>());

    /** Each scenario is a fork of the previous one, at that one's last tick. Returns the model of each tick. */
    static List<ModelDefinition> loadLineage(Graph graph, List<Scenario> scenarios) {
        return loadModels(graph, resolveLineage(scenarios));
    }

    /** Returns the scenarios as they are stored, with their ancestors. */
    static List<Scenario> resolveLineage(List<Scenario> scenarios) {
        var resolved = new ArrayList<>(scenarios.subList(0, 1));
        for (Scenario fork : scenarios.subList(1, scenarios.size())) {
            Scenario parent = resolved.getLast();
            resolved.add(Scenario.parseJson(
                    fork.asForkOf(parent, parent.getFinalTick()).toJson()));
        }
        return resolved;
    }

    /** Returns the model of each tick of a resolved lineage. */
    static List<ModelDefinition> loadModels(Graph graph, List<Scenario> scenarios) {
        var models = new ArrayList<ModelDefinition>();
        for (Scenario scenario : scenarios) {
            ModelDefinition model = ModelLoader.loadModel(scenario, graph.getManifest(), new byte[0]);
            if (!models.isEmpty()) {
                model.checkForkOf(models.getLast());
            }
            models.addAll(Collections.nCopies(scenario.getFinalTick() + 1 - models.size(), model));
        }
        return models;
    }

    static OutputRecorder runReference(Graph graph, List<ModelDefinition> models) {
        var recorder = new OutputRecorder();
        try (var engine = new ReferenceEngine(graph, models.getFirst(), 1)) {
            for (int tick = 0; tick < models.size(); tick++) {
                if (startsFork(models, tick)) {
                    engine.continueAsFork(models.get(tick));
                }
                TickSummary summary = engine.executeTick();
                engine.writeOutput(recorder);
                recorder.finishTick(models.get(tick), summary.digest(), summary.counters());
            }
        }
        return recorder;
    }

    /** Restores one shard from a capture after every fifth tick. */
    static OutputRecorder runSharded(Graph graph, Path graphDirectory, List<ModelDefinition> models)
            throws IOException {
        var recorder = new OutputRecorder();
        ShardProgram program = new ShardedEngine().createProgram(models.getFirst(), graph.getManifest());
        try (Arena arena = Arena.ofShared();
                var run =
                        new LocalRun(program, LocalRun.mapShardFiles(graphDirectory, graph.getManifest(), arena), 1)) {
            for (int tick = 0; tick < models.size(); tick++) {
                if (startsFork(models, tick)) {
                    program = new ShardedEngine().createProgram(models.get(tick), graph.getManifest());
                    run.continueAsFork(program);
                }
                TickTotals totals = run.executeNextTick();
                for (byte[] output : totals.outputs()) {
                    OutputDecoder.decodeOutput(models.get(tick), tick, output, recorder);
                }
                recorder.finishTick(models.get(tick), totals.digest(), totals.counters());
                if (tick % 5 == 0) {
                    run.reloadShard(tick % graph.getManifest().shardCount(), program);
                }
            }
        }
        return recorder;
    }

    @SuppressWarnings("ReferenceEquality")
    static boolean startsFork(List<ModelDefinition> models, int tick) {
        return tick > 0 && models.get(tick) != models.get(tick - 1);
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        var fields =
                new ArrayList<String>(table.idColumnName().isEmpty() ? List.of() : List.of(Long.toString(vertexId)));
        for (int index = 0; index < table.columns().size(); index++) {
            fields.add(formatValue(table.columns().get(index).labels(), convertToFileValues(table, values)[index]));
        }
        fields.removeIf(String::isEmpty);
        assertTrue(current.rows().add(table.name() + fields), "duplicate row " + fields);
    }

    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        List<String> group = IntStream.range(0, table.groupBy().size())
                .mapToObj(index -> formatValue(table.groupBy().get(index).labels(), groupValues[index]))
                .toList();
        for (int index = 0; index < table.counters().size(); index++) {
            Counter counter = table.counters().get(index);
            (counter.gauge() ? groupedGauges : current.counts())
                    .merge(counter.name() + group, deltas[index], Long::sum);
        }
    }

    /** Returns the {@code values} of a row as the file of {@code table} has them. */
    static long[] convertToFileValues(RowTable table, long[] values) {
        return table.cases() != null && values[1] == CaseDefinition.SEED_INFECTOR_ID
                ? new long[] {values[0], -1}
                : values;
    }

    private static String formatValue(List<String> labels, long value) {
        if (value == Column.NULL) {
            return "";
        }
        return labels.isEmpty() ? Long.toString(value) : labels.get((int) value);
    }

    private void finishTick(ModelDefinition model, long digest, long[] counters) {
        model.counters().forEach(counter -> current.counts().put(counter.name(), counters[counter.index()]));
        current.counts().putAll(groupedGauges);
        current.counts().values().removeIf(count -> count == 0);
        ticks.add(current);
        digests.add(digest);
        current = new TickOutput(new TreeMap<>(), new TreeSet<>());
    }
}
