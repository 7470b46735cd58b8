package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Timer;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.reference.ReferenceEngine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Columns that widen, and more columns than the cache has slots. */
final class ColumnStorageTest {
    @TempDir
    Path directory;

    @Test
    void timersFireAtEveryWidth() throws IOException {
        int[] dueTicks = {127, 128, 255, 256, 32_767, 32_768, 65_535, 65_536, 65_536 + 127};
        try (TestGraph graph = TestGraph.createStar(directory, 9000, 1);
                LocalRun run = graph.startRun(defineModel(graph.graph(), builder -> {
                    Timer timer = builder.addTimer("due");
                    Counter idSum = builder.addCounter("id_sum");
                    return vertex -> {
                        vertex.addToCounter(idSum, vertex.getTick() == 0 ? 0 : vertex.getId());
                        if (vertex.getId() % 7 == 1) {
                            IntStream.of(dueTicks)
                                    .filter(tick -> tick > vertex.getTick())
                                    .findFirst()
                                    .ifPresent(tick -> vertex.setTimer(timer, tick));
                        }
                    };
                }))) {
            long expectedSum =
                    IntStream.range(0, 9000).filter(id -> id % 7 == 1).sum();
            for (int tick = 0, index = 0; index < dueTicks.length; tick++) {
                boolean due = tick == dueTicks[index];
                assertEquals(due ? expectedSum : 0, run.executeNextTick().counters()[0], "tick=" + tick);
                index += due ? 1 : 0;
            }
            run.verifyState();
        }
    }

    @Test
    void columnsWidenDuringOpenCapture() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 3000, 1)) {
            ModelDefinition model = defineGrowingValues(graph);
            try (LocalRun run = graph.startRun(model);
                    var reference = new ReferenceEngine(graph.graph(), model, 1)) {
                assertEquals(
                        reference.executeTick().digest(), run.executeNextTick().digest());
                for (int round = 0; round < 10; round++) {
                    byte[] expected = CaptureTest.writeCapture(run, false);
                    var actual = new ByteArrayOutputStream();
                    try (StateCapture capture = run.getExecutor(0).captureState(false)) {
                        for (int tick = 0; tick < 3; tick++) {
                            assertEquals(
                                    reference.executeTick().digest(),
                                    run.executeNextTick().digest());
                        }
                        capture.writeTo(actual);
                    }
                    assertArrayEquals(expected, actual.toByteArray());
                    run.verifyState();
                }
            }
        }
    }

    /** Each update shifts two random bits into the first field, into one that shares its slot and into a random one. */
    private static ModelDefinition defineGrowingValues(TestGraph graph) {
        return defineModel(graph.graph(), builder -> {
            List<Field> fields = IntStream.range(0, 70)
                    .mapToObj(index -> builder.addField("field" + index, FieldType.INT64))
                    .toList();
            RandomStream stream = builder.addRandomStream("values");
            return vertex -> {
                long bits = vertex.drawLong(stream);
                for (int index : new int[] {0, 32, Math.floorMod(bits, fields.size())}) {
                    vertex.setLong(fields.get(index), (vertex.getLong(fields.get(index)) << 2) | (bits >>> 62));
                }
                vertex.stayActive();
            };
        });
    }
}
