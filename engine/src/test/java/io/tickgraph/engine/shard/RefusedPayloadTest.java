package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.reference.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RefusedPayloadTest {
    @TempDir
    Path directory;

    @ParameterizedTest(name = "perEdge={0}")
    @ValueSource(booleans = {false, true})
    void hasNoEffectIfModelCatchesException(boolean perEdge) throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 100, 2)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Field sum = builder.addField("sum", FieldType.INT64);
                SignalType.Builder options = builder.addSignalType("signal", 1);
                SignalType type = (perEdge ? options.sendPerEdge() : options)
                        .buildCombined(Combiner.ofBounded(Reduction.SUM, 255));
                return vertex -> {
                    vertex.stayActive();
                    vertex.setLong(sum, vertex.getCombined(type, 0));
                    LongConsumer send = perEdge
                            ? payload -> vertex.send(type, 0, payload)
                            : payload -> vertex.broadcast(type, payload);
                    assertThrows(IllegalArgumentException.class, () -> send.accept(256));
                    if (vertex.getId() % 2 == 0) {
                        send.accept(vertex.getId() % 200 + vertex.getTick());
                    }
                };
            });
            try (var reference = new ReferenceEngine(graph.graph(), model, 1);
                    LocalRun run = graph.startRun(model)) {
                for (int tick = 0; tick < 4; tick++) {
                    assertEquals(
                            reference.executeTick().digest(),
                            run.executeNextTick().digest(),
                            "tick=" + tick);
                }
            }
        }
    }
}
