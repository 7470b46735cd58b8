package io.tickgraph.testing;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.graph.Graph;
import io.tickgraph.reference.ReferenceEngine;
import io.tickgraph.reference.TickSummary;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/**
 * Runs a model on the reference engine inside a unit test. It executes the model's classes as they are, without the
 * rewriting that a jar gets, so breakpoints work. Not thread-safe.
 */
public final class ModelHarness implements AutoCloseable {
    private final Graph graph;
    private final ReferenceEngine engine;
    private final RecordedOutput output = new RecordedOutput();
    private Scenario scenario;
    private ModelDefinition model;
    private TickSummary summary;

    /** A row of an output table, with the values as {@link io.tickgraph.api.Vertex#emitRow} received them. */
    public record Row(int tick, long vertexId, List<Long> values) {}

    private ModelHarness(Graph graph, Scenario scenario) {
        this.graph = graph;
        this.scenario = scenario;
        model = ModelLoader.loadModel(scenario, graph.getManifest(), new byte[0]);
        engine = new ReferenceEngine(graph, model, 1);
        summary = new TickSummary(-1, 0, new long[0], 0);
    }

    /**
     * Configures a model and executes tick 0.
     *
     * @param parameters the keys of the scenario's {@code [model]} table other than {@code name}, in TOML
     * @throws io.tickgraph.api.InvalidInputException if the model refuses them, or does not read one
     */
    public static ModelHarness startRun(
            Class<? extends Model> modelClass, LiteralGraph literalGraph, long seed, String parameters)
            throws IOException {
        if (!Object.class.getModule().isExported("jdk.internal.misc", ModelHarness.class.getModule())) {
            throw new IllegalStateException(
                    "ModelHarness requires the JVM option --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED");
        }
        Scenario scenario = Scenario.parseToml(
                "[model]\n" + parameters,
                "parameters",
                null,
                List.of(
                        "seed=" + seed,
                        "ticks=" + Scenario.MAX_TICK_COUNT,
                        "model.name='" + modelClass.getName() + "'"));
        Graph graph = literalGraph.loadGraph();
        ModelHarness harness = null;
        try {
            harness = new ModelHarness(graph, scenario);
            harness.runUntil(0);
            return harness;
        } catch (RuntimeException failure) {
            if (harness != null) {
                harness.engine.close();
            }
            graph.close();
            throw failure;
        }
    }

    /** Executes the ticks up to {@code tick}. An exception of the model is thrown with its tick and vertex id. */
    public void runUntil(int tick) {
        if (tick < getTick()) {
            throw new IllegalArgumentException("Cannot return to tick=" + tick + " from tick=" + getTick());
        }
        while (getTick() < tick) {
            summary = engine.executeTick();
            output.beginTick();
            engine.writeOutput(output);
        }
    }

    /** Continues as a fork of the current tick. An override is {@code KEY=VALUE}, as for {@code --set}. */
    public void continueAsFork(String... overrides) {
        Scenario fork = scenario.withOverrides(List.of(overrides)).asForkOf(scenario, getTick());
        ModelDefinition forkModel = ModelLoader.loadModel(fork, graph.getManifest(), new byte[0]);
        engine.continueAsFork(forkModel);
        scenario = fork;
        model = forkModel;
    }

    public int getTick() {
        return summary.tick();
    }

    public long getDigest() {
        return summary.digest();
    }

    public long getCounter(String name) {
        return summary.counters()[
                findDeclaration(model.counters(), Counter::name, name).index()];
    }

    /** Returns a counter of one group in a counter table. A category in {@code groupValues} is the index of its label. */
    public long getGroupCounter(String tableName, String counterName, long... groupValues) {
        CounterTable table = findDeclaration(model.counterTables(), CounterTable::name, tableName);
        if (groupValues.length != table.groupBy().size()) {
            throw new IllegalArgumentException("Table '" + tableName + "' requires "
                    + table.groupBy().size() + " group values, found " + groupValues.length);
        }
        return output.getCount(table, findDeclaration(table.counters(), Counter::name, counterName), groupValues);
    }

    /** Returns an integer field, the index of an enumeration, or a timer. */
    public long getLong(long vertexId, String fieldName) {
        Field field = findField(fieldName, false);
        int shift =
                field.type().isSigned() ? Long.SIZE - Byte.SIZE * field.type().getSizeBytes() : 0;
        return (readBits(vertexId, field) << shift) >> shift;
    }

    public double getDouble(long vertexId, String fieldName) {
        return Double.longBitsToDouble(readBits(vertexId, findField(fieldName, true)));
    }

    /** Returns the label of an enumeration field. */
    public String getLabel(long vertexId, String fieldName) {
        List<Field> enumerations = model.fields().stream()
                .filter(field -> !field.labels().isEmpty())
                .toList();
        return findDeclaration(enumerations, Field::name, fieldName).labels().get((int) getLong(vertexId, fieldName));
    }

    /** Returns the rows of all ticks so far, in the order of the result file. */
    public List<Row> listRows(String tableName) {
        return output.listRows(findDeclaration(model.rowTables(), RowTable::name, tableName));
    }

    @Override
    public void close() {
        engine.close();
        graph.close();
    }

    private Field findField(String name, boolean isReal) {
        return findDeclaration(
                model.fields().stream()
                        .filter(field -> (field.type() == FieldType.DOUBLE) == isReal)
                        .toList(),
                Field::name,
                name);
    }

    private long readBits(long vertexId, Field field) {
        int index = graph.getShard(0).findVertex(vertexId);
        if (index < 0) {
            throw new IllegalArgumentException("The graph has no vertex with id=" + vertexId);
        }
        return engine.listStateViews().getFirst().getFieldBits(index, field.index());
    }

    private static <T> T findDeclaration(List<T> declarations, Function<T, String> getName, String name) {
        List<String> names = declarations.stream().map(getName).toList();
        if (!names.contains(name)) {
            throw new IllegalArgumentException("Expected one of " + names + ", found '" + name + "'");
        }
        return declarations.get(names.indexOf(name));
    }
}
