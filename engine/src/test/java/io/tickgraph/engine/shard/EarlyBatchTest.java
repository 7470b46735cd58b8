package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ExecutorInterceptor.interceptProgram;
import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link ShardExecutor#prepareBatches}. */
final class EarlyBatchTest {
    @TempDir
    Path directory;

    @Test
    void tickDoesNotRepeatEarlyDelivery() throws IOException {
        var callCount = new AtomicInteger();
        var earlyCallCount = new AtomicInteger();
        try (TestGraph graph = TestGraph.createStar(directory, 200, 2)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                SignalType type = builder.addSignalType("signal", 0)
                        .withEdgeFunction(_ -> true, (edge, _) -> {
                            callCount.addAndGet(edge.getSourceId() == 1 ? 1 : 0);
                            return 0.5;
                        })
                        .wakeWithProbability(builder.addRandomStream("wake"), 1)
                        .buildUncombined(0);
                return vertex -> {
                    vertex.setWakeOnSignal(type, false);
                    if (vertex.getId() == 1 && vertex.getTick() < 4) {
                        vertex.stayActive();
                    } else {
                        vertex.startBroadcast(type);
                    }
                };
            });
            ShardProgram program = interceptProgram(graph.createProgram(model), call -> {
                int previousCount = callCount.get();
                call.executor().prepareBatches(call.inbox());
                earlyCallCount.addAndGet(callCount.get() - previousCount);
                return call.executeTick();
            });
            try (var run = new LocalRun(program, graph.shardFiles(), 1)) {
                IntStream.range(0, 7).forEach(_ -> run.executeNextTick());
            }
        }
        assertEquals(Math.max(1, callCount.get()), earlyCallCount.get());
    }
}
