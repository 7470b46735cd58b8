package io.tickgraph.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.results.reference.ReferenceRun;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardedResultFilesTest {
    private static final int SHARD_COUNT = 7;
    private static final int LAST_TICK = 40;
    private static final Scenario SCENARIO = Scenario.parseToml("""
            ticks = 40
            [model]
            name = "epidemic"
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.02 }]
            transitions = [{ from = "I", to = "S", dwell = { distribution = "geometric", mean = 3 } }]
            seeds = [{ tick = 3, state = "I", count = 10 }]
            [model.outputs]
            transitions = true
            counts = [
              { name = "counts", by = ["region", "age"] },
              { name = "events", by = ["region", { attribute = "age", breaks = [18, 140] }], counters = "new_I" },
            ]
            """);

    private final List<byte[]> parts = new ArrayList<>();
    private final List<Path> captureFiles = new ArrayList<>();

    @TempDir
    Path directory;

    /** The lower limit spills about every 15 rows, in both tables. */
    @ParameterizedTest
    @ValueSource(longs = {1000, Long.MAX_VALUE})
    void filesFromShardsEqualThoseOfTheReference(long maxTickHeapBytes) throws IOException {
        new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, 10_000, SHARD_COUNT, 1))
                .writeGraph(directory.resolve("graph"));
        Path expected = directory.resolve("expected");
        Path actual = directory.resolve("actual");
        ModelDefinition model;
        try (Graph graph = Graph.open(directory.resolve("graph"))) {
            ReferenceRun.writeResults(
                    SCENARIO,
                    graph,
                    Set.of(LAST_TICK),
                    RunDetails.describeLocalRun("", "", "", List.of()),
                    expected,
                    _ -> {});
            model = ModelLoader.loadModel(SCENARIO, graph.getManifest(), new byte[0]);
            runShards(graph.getManifest());
        }

        Collections.shuffle(parts, new Random(1));
        StateFile.mergeCaptures(
                actual.resolve("state-40.csv"),
                model,
                captureFiles.reversed(),
                IdDictionary.EMPTY,
                ProgressListener.NONE);
        var files = new ArrayList<OutputParts.Part>();
        for (byte[] part : parts) {
            files.add(writePart(part));
        }
        var selection = ResultSelection.selectAll(SCENARIO.getOutputFormats());
        try (var tables = new OutputTables(
                        actual, new TreeMap<>(Map.of(0, model)), selection, IdDictionary.EMPTY, 10_000);
                var content = new OutputParts(files)) {
            tables.setMaxTickHeapBytes(maxTickHeapBytes);
            for (int tick : content.listTicks()) {
                tables.appendMappedTick(tick, model, content.readOutputs(tick));
            }
            tables.commitFiles(LAST_TICK);
            long sortFileBytes = tables.estimateSortFileBytes(1);
            if (maxTickHeapBytes == Long.MAX_VALUE) {
                assertEquals(0, sortFileBytes);
            } else {
                // Each row has at least a vertex id and two states.
                long rowCount =
                        Files.readAllLines(actual.resolve("transitions.csv")).size() - 1L;
                assertTrue(sortFileBytes >= rowCount * 3 * Long.BYTES, "sortFileBytes=" + sortFileBytes);
                assertEquals(2 * sortFileBytes, tables.estimateSortFileBytes(2));
                assertEquals(0, tables.estimateSortFileBytes(1e-9));
            }
        }
        try (var repeated = new OutputParts(List.of(files.getFirst(), files.getFirst()))) {
            assertThrows(
                    IOException.class,
                    () -> repeated.readOutputs(repeated.listTicks().first()));
        }
        var truncated = List.of(writePart(Arrays.copyOf(parts.getFirst(), parts.getFirst().length - 1)));
        assertThrows(EOFException.class, () -> new OutputParts(truncated));

        assertTrue(Files.readAllLines(actual.resolve("transitions.csv")).size() > 10_000);
        assertTrue(Files.readAllLines(actual.resolve("rt.csv")).get(1).startsWith("3,10,"));
        for (String name : List.of(
                "state-40.csv",
                "transitions.csv",
                "transitions.parquet",
                "counts.csv",
                "counts.parquet",
                "events.csv",
                "rt.csv")) {
            assertEquals(-1, Files.mismatch(expected.resolve(name), actual.resolve(name)), name);
        }
    }

    private OutputParts.Part writePart(byte[] content) throws IOException {
        return new OutputParts.Part(Files.write(Files.createTempFile(directory, "part", ""), content), "", LAST_TICK);
    }

    private void runShards(GraphManifest manifest) throws IOException {
        var program = new ShardedEngine().loadProgram(SCENARIO.toJson(), manifest.toJson(), new byte[0]);
        try (Arena arena = Arena.ofShared();
                var run =
                        new LocalRun(program, LocalRun.mapShardFiles(directory.resolve("graph"), manifest, arena), 2)) {
            for (int tick = 0; tick <= LAST_TICK; tick++) {
                int shard = 0;
                for (byte[] output : run.executeNextTick().outputs()) {
                    ByteBuffer part = ByteBuffer.allocate(3 * Integer.BYTES + output.length);
                    parts.add(part.putInt(shard++)
                            .putInt(tick)
                            .putInt(output.length)
                            .put(output)
                            .array());
                }
            }
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                captureFiles.add(directory.resolve("capture" + shard));
                try (var capture = run.getExecutor(shard).captureState(true);
                        var output = Files.newOutputStream(captureFiles.getLast())) {
                    capture.writeTo(output);
                }
            }
        }
    }
}
