package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomStream;
import io.tickgraph.engine.CaptureLimitException;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.state.CaptureReader;
import io.tickgraph.engine.testing.Captures;
import io.tickgraph.reference.ReferenceEngine;
import io.tickgraph.scenario.StateView;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copy-on-write, digests and the stored form of captures. */
final class CaptureTest {
    private static final int REWRITTEN_VERTEX_COUNT = 30_000;
    private static final int REWRITTEN_FIELD_COUNT = 128;

    @TempDir
    Path directory;

    /** The state exceeds the budget for page copies, so undo logs are used and later converted. */
    @ParameterizedTest
    @ValueSource(ints = {2, 12})
    void captureIgnoresLaterTicks(int laterTickCount) throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 30_000, 1);
                LocalRun run = graph.startRun(defineScatteredWrites(graph))) {
            long expectedDigest = run.executeNextTick().digest();
            byte[] expected = writeCapture(run, false);
            try (StateCapture capture = run.getExecutor(0).captureState(false)) {
                for (int tick = 0; tick < laterTickCount; tick++) {
                    assertNotEquals(expectedDigest, run.executeNextTick().digest());
                }
                CompletableFuture<TickTotals> concurrentTick = CompletableFuture.supplyAsync(run::executeNextTick);
                var actual = new ByteArrayOutputStream();
                long actualDigest = capture.writeTo(actual);
                assertEquals(concurrentTick.join().digest(), run.getExecutor(0).computeFullDigest());
                assertEquals(expectedDigest, actualDigest);
                assertArrayEquals(expected, actual.toByteArray());
            }
        }
    }

    /** Returns a run whose next tick, and every third after it, rewrites the whole state. Other ticks write nothing. */
    private static LocalRun startRunBeforeRewrite(TestGraph graph) throws IOException {
        int rewriteTick = 3;
        LocalRun run = graph.startRun(defineModel(graph.graph(), builder -> {
            List<Field> fields = IntStream.range(0, REWRITTEN_FIELD_COUNT)
                    .mapToObj(index -> builder.addField("f" + index, FieldType.INT64))
                    .toList();
            return vertex -> {
                vertex.stayActive();
                if (vertex.getTick() % rewriteTick == 0) {
                    fields.forEach(field -> vertex.setLong(field, -1L - vertex.getTick()));
                }
            };
        }));
        for (int tick = 0; tick < rewriteTick; tick++) {
            run.executeNextTick();
        }
        return run;
    }

    @Test
    void assumesSuddenRewriteDuringSnapshot() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, REWRITTEN_VERTEX_COUNT, 1);
                LocalRun run = startRunBeforeRewrite(graph)) {
            ShardExecutor executor = run.getExecutor(0);
            long digest = executor.computeFullDigest();
            try (StateCapture snapshot = executor.captureState(true)) {
                executor.limitCaptureBytes(executor.estimateCaptureBytes());
                run.executeNextTick();
                assertEquals(digest, snapshot.writeTo(OutputStream.nullOutputStream()));
            }
        }
    }

    @Test
    void abortsCaptureAtSuddenRewriteAndAssumesOneForTheNext() throws IOException {
        long stateBytes = (long) REWRITTEN_VERTEX_COUNT * REWRITTEN_FIELD_COUNT * Long.BYTES;
        try (TestGraph graph = TestGraph.createStar(directory, REWRITTEN_VERTEX_COUNT, 1);
                LocalRun run = startRunBeforeRewrite(graph)) {
            ShardExecutor executor = run.getExecutor(0);
            try (StateCapture capture = executor.captureState(false)) {
                long estimatedBytes = executor.estimateCaptureBytes();
                assertTrue(estimatedBytes < stateBytes, "estimatedBytes=" + estimatedBytes);
                executor.limitCaptureBytes(estimatedBytes);
                run.executeNextTick();
                assertEquals(0, executor.estimateCaptureBytes());
                assertThrows(CaptureLimitException.class, () -> capture.writeTo(OutputStream.nullOutputStream()));
            }
            executor.captureState(true).close(); // A snapshot in between does not reset the assumption.
            run.executeNextTick();
            long digest = run.executeNextTick().digest();
            try (StateCapture capture = executor.captureState(false)) {
                assertEquals(stateBytes, executor.estimateCaptureBytes());
                executor.limitCaptureBytes(stateBytes);
                run.executeNextTick();
                assertEquals(digest, capture.writeTo(OutputStream.nullOutputStream()));
            }
        }
    }

    @ParameterizedTest(name = "stride={0}")
    @ValueSource(ints = {1, 1000})
    void estimatesOldValuesOfNextTick(int stride) throws IOException {
        int vertexCount = 30_000;
        int fieldCount = 128;
        long stateBytes = (long) vertexCount * fieldCount * Long.BYTES;
        try (TestGraph graph = TestGraph.createStar(directory, vertexCount, 1);
                LocalRun run = graph.startRun(defineModel(graph.graph(), builder -> {
                    List<Field> fields = IntStream.range(0, fieldCount)
                            .mapToObj(index -> builder.addField("f" + index, FieldType.INT64))
                            .toList();
                    return vertex -> {
                        fields.forEach(field -> vertex.setLong(field, -1L - vertex.getTick()));
                        if (vertex.getId() % stride == 0) {
                            vertex.stayActive();
                        }
                    };
                }))) {
            for (int tick = 0; tick < 3; tick++) {
                run.executeNextTick();
            }
            ShardExecutor executor = run.getExecutor(0);
            assertEquals(0, executor.estimateCaptureBytes());
            try (StateCapture capture = executor.captureState(false)) {
                long estimatedBytes = executor.estimateCaptureBytes();
                assertEquals(stride == 1, estimatedBytes == stateBytes, "estimatedBytes=" + estimatedBytes);
                assertTrue(estimatedBytes > 0);
                capture.writeTo(OutputStream.nullOutputStream());
                assertEquals(0, executor.estimateCaptureBytes());
            }
        }
    }

    @Test
    void readerReturnsRowsOfReferenceEngine() throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, 3, 1500, 1)) {
            ModelDefinition model = graph.loadRandomModel(1);
            try (LocalRun run = graph.startRun(model);
                    var reference = new ReferenceEngine(graph.graph(), model, 1)) {
                assertEquals(
                        reference.executeTick().digest(), run.executeNextTick().digest());
                var reader = new CaptureReader(new ByteArrayInputStream(writeCapture(run, true)));
                long[] values = new long[1 + model.fields().size()];
                for (StateView view : reference.listStateViews()) {
                    for (int row = 0; row < view.getVertexCount(); row++) {
                        assertEquals(1, reader.readRows(values));
                        assertEquals(view.getVertexId(row), values[0]);
                        for (Field field : model.fields()) {
                            assertEquals(view.getFieldBits(row, field.index()), values[1 + field.index()]);
                        }
                    }
                }
                assertEquals(0, reader.readRows(values));
            }
        }
    }

    @Test
    void refusesToCaptureFlippedBitThatNoTickRead() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 10, 1);
                LocalRun run = graph.startRun(graph.loadRandomModel(1))) {
            long digest = run.executeNextTick().digest();
            ShardExecutor executor = run.getExecutor(0);
            try (StateCapture capture = executor.captureState(false)) {
                executor.flipStateBit(123_456_789);
                var output = new ByteArrayOutputStream();
                assertThrows(CorruptStateException.class, () -> capture.writeTo(output));
                assertRestoreFails(graph, graph.loadRandomModel(1), 0, output.toByteArray());
            }
            assertNotEquals(digest, executor.computeFullDigest());
        }
    }

    @Test
    void refusesTruncatedOrForeignCapture() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 10, 2);
                LocalRun run = graph.startRun(graph.loadRandomModel(1))) {
            run.executeNextTick();
            byte[] capture = writeCapture(run, false);
            ModelDefinition model = graph.loadRandomModel(1);
            for (int sizeBytes = 0; sizeBytes < capture.length; sizeBytes += 7) {
                assertRestoreFails(graph, model, 0, Arrays.copyOf(capture, sizeBytes));
            }
            assertRestoreFails(graph, model, 1, capture);
            assertRestoreFails(graph, graph.loadModel(1, "name = 'signal-audit'"), 0, capture);
        }
    }

    @Test
    void closingExecutorAbortsOpenCapture() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 10, 1);
                LocalRun run = graph.startRun(graph.loadRandomModel(1))) {
            run.executeNextTick();
            try (StateCapture capture = run.getExecutor(0).captureState(false);
                    OutputStream output = OutputStream.nullOutputStream()) {
                run.getExecutor(0).close();
                assertThrows(IOException.class, () -> capture.writeTo(output));
            }
        }
    }

    private static void assertRestoreFails(TestGraph graph, ModelDefinition model, int shard, byte[] capture) {
        try (ShardExecutor executor = graph.createProgram(model)
                .createExecutor(shard, graph.shardFiles().get(shard))) {
            var input = new ByteArrayInputStream(capture);
            assertThrows(IOException.class, () -> executor.restoreState(input));
        }
    }

    /** After tick 0, a tenth of the vertices rewrite 100 fields in every tick, one of which was still all zero. */
    private static ModelDefinition defineScatteredWrites(TestGraph graph) {
        return defineModel(graph.graph(), builder -> {
            List<Field> fields = IntStream.range(0, 100)
                    .mapToObj(index -> builder.addField("field" + index, FieldType.INT64))
                    .toList();
            RandomStream stream = builder.addRandomStream("values");
            return vertex -> {
                fields.forEach(
                        field -> vertex.setLong(field, vertex.drawLong(stream) * (field.index() + vertex.getTick())));
                if (vertex.getId() % 10 == 0) {
                    vertex.stayActive();
                }
            };
        });
    }

    static byte[] writeCapture(LocalRun run, boolean includeVertexIds) throws IOException {
        return Captures.drainCapture(run.getExecutor(0).captureState(includeVertexIds));
    }
}
