package io.tickgraph.engine.shard;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.randommodel.RandomModel;
import io.tickgraph.engine.testing.GraphRows;
import io.tickgraph.engine.testing.ScriptedModel;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A graph on disk that is open for both engines. Vertices have {@code age} and {@code score}; edges have {@code layer}
 * and {@code weight}.
 */
record TestGraph(Graph graph, List<MemorySegment> shardFiles, Arena arena) implements AutoCloseable {
    /** An edge between two indexes into the array of vertex ids. */
    record Row(int source, int target, int layer, double weight) {}

    /** Creates a graph with sparse ids, isolated vertices, self-loops, parallel edges and two hubs. */
    static TestGraph createRandom(Path parentDirectory, long seed, int vertexCount, int shardCount) throws IOException {
        var random = new SplittableRandom(seed);
        long[] ids = random.nextBoolean()
                ? LongStream.range(0, vertexCount).toArray()
                : random.longs(vertexCount, 0, Long.MAX_VALUE).sorted().toArray();
        var rows = new ArrayList<Row>();
        for (int index = 0; index < 2 * vertexCount; index++) {
            int source = random.nextInt(vertexCount);
            int target = random.nextInt(20) == 0 ? source : random.nextInt(vertexCount);
            for (int copy = random.nextInt(8) == 0 ? 3 : 1; copy > 0; copy--) {
                rows.add(new Row(source, target, random.nextInt(2), random.nextInt(3) / 2.0));
            }
        }
        for (int vertex = 0; vertex < vertexCount * 3 / 4; vertex++) {
            rows.add(new Row(vertex, vertexCount - 1, 0, 1));
            rows.add(new Row(vertexCount / 2, vertex, 1, 1));
        }
        IntUnaryOperator shardOf =
                random.nextBoolean() ? vertex -> vertex % shardCount : vertex -> vertex * shardCount / vertexCount;
        return createFromRows(parentDirectory, ids, rows, random.nextBoolean(), shardCount, shardOf);
    }

    /** Creates an undirected graph with uniformly random edges, in two shards. */
    static TestGraph createUniform(Path parentDirectory, int vertexCount, int meanDegree) throws IOException {
        var random = new SplittableRandom(vertexCount);
        List<Row> rows = IntStream.range(0, vertexCount * meanDegree / 2)
                .mapToObj(_ -> new Row(random.nextInt(vertexCount), random.nextInt(vertexCount), 0, 1))
                .toList();
        return createFromRows(
                parentDirectory, LongStream.range(0, vertexCount).toArray(), rows, false, 2, vertex -> vertex % 2);
    }

    /** Creates an undirected star around vertex 0. */
    static TestGraph createStar(Path parentDirectory, int vertexCount, int shardCount) throws IOException {
        List<Row> rows = IntStream.range(1, vertexCount)
                .mapToObj(vertex -> new Row(vertex, 0, 0, 1))
                .toList();
        return createFromRows(
                parentDirectory,
                LongStream.range(0, vertexCount).toArray(),
                rows,
                false,
                shardCount,
                vertex -> vertex % shardCount);
    }

    private static TestGraph createFromRows(
            Path parentDirectory,
            long[] ids,
            List<Row> rows,
            boolean directed,
            int shardCount,
            IntUnaryOperator shardOf)
            throws IOException {
        Path directory = Files.createTempDirectory(parentDirectory, "graph");
        var schema = new GraphSchema(
                directed,
                List.of(Attribute.ofInteger("age"), Attribute.ofFloat("score")),
                List.of(Attribute.ofCategories("layer", List.of("home", "work")), Attribute.ofFloat("weight")));
        var graphRows = new GraphRows();
        for (int vertex = 0; vertex < ids.length; vertex++) {
            graphRows.addVertex(
                    ids[vertex], shardOf.applyAsInt(vertex), vertex % 7 - 1L, Double.doubleToLongBits(vertex / 3.0));
        }
        for (Row row : rows) {
            graphRows.addEdge(ids[row.source], ids[row.target], row.layer, Double.doubleToLongBits(row.weight));
        }
        GraphManifest manifest = graphRows.writeGraph(directory, schema, shardCount);
        Arena arena = Arena.ofShared();
        return new TestGraph(Graph.open(directory), LocalRun.mapShardFiles(directory, manifest, arena), arena);
    }

    /** Loads a model from the lines of a scenario's {@code [model]} table. */
    ModelDefinition loadModel(long seed, String modelTable) {
        return ModelLoader.loadModel(
                Scenario.parseToml("seed = " + seed + "\nticks = 1000\n[model]\n" + modelTable),
                graph.getManifest(),
                new byte[0]);
    }

    ModelDefinition loadRandomModel(long seed) {
        return ScriptedModel.defineProgram(graph, seed, new RandomModel(seed, 0, 0));
    }

    ShardProgram createProgram(ModelDefinition model) {
        return new ShardedEngine().createProgram(model, graph.getManifest());
    }

    LocalRun startRun(ModelDefinition model) {
        return new LocalRun(createProgram(model), shardFiles, 2);
    }

    @Override
    public void close() {
        graph.close();
        arena.close();
    }
}
