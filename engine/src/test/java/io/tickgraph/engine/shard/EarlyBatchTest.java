package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.local.LocalRun;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link ShardExecutor#prepareBatches}. */
final class EarlyBatchTest {
    private static final int SHARD_COUNT = 5;

    @TempDir
    Path directory;

    private interface TickHook {
        void runBeforeTick(ShardExecutor executor, BatchSet inbox) throws IOException;
    }

    static IntStream generateSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 24));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void partialForeignAndDamagedBatchesChangeNoResultOrCapture(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        var foreignInbox = new AtomicReference<>(BatchSet.createEmpty(SHARD_COUNT));
        TickHook hook = (executor, inbox) -> {
            byte[] expectedCapture = random.nextInt(10) == 0 ? writeCapture(executor) : null;
            BatchSet foreign = foreignInbox.getAndSet(inbox);
            while (random.nextInt(3) != 0) {
                BatchSet hint = selectSources(random.nextInt(12) == 0 ? foreign : inbox, random);
                if (hint.data().length > 0 && random.nextInt(12) == 0) {
                    hint.data()[random.nextInt(hint.data().length)] = (byte) random.nextInt();
                }
                executor.prepareBatches(hint);
            }
            if (expectedCapture != null) {
                assertArrayEquals(expectedCapture, writeCapture(executor));
            }
        };
        try (TestGraph graph = TestGraph.createRandom(directory, seed, 1500, SHARD_COUNT)) {
            ModelDefinition model = seed % 2 == 0
                    ? graph.loadModel(seed, ReferenceEquivalenceTest.formatEpidemicTable(seed))
                    : defineModel(graph.graph(), builder -> new RandomSignalModel(builder, seed, seed));
            try (LocalRun expected = graph.startRun(model);
                    LocalRun actual = startRun(graph, model, hook)) {
                for (int tick = 0; tick < 30; tick++) {
                    assertEquals(
                            ReferenceEquivalenceTest.describeTick(expected.executeNextTick(), true),
                            ReferenceEquivalenceTest.describeTick(actual.executeNextTick(), true));
                    actual.verifyState();
                }
            }
        }
    }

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
            try (LocalRun run = startRun(graph, model, (executor, inbox) -> {
                int previousCount = callCount.get();
                executor.prepareBatches(inbox);
                earlyCallCount.addAndGet(callCount.get() - previousCount);
            })) {
                IntStream.range(0, 7).forEach(_ -> run.executeNextTick());
            }
        }
        assertEquals(Math.max(1, callCount.get()), earlyCallCount.get());
    }

    private static BatchSet selectSources(BatchSet batches, SplittableRandom random) {
        var data = new ByteArrayOutputStream();
        int[] offsets = new int[batches.offsets().length];
        for (int source = 0; source < batches.getShardCount(); source++) {
            data.write(batches.data(), batches.offsets()[source], random.nextInt(2) * batches.getSizeBytes(source));
            offsets[source + 1] = data.size();
        }
        return new BatchSet(data.toByteArray(), offsets);
    }

    private static byte[] writeCapture(ShardExecutor executor) throws IOException {
        var output = new ByteArrayOutputStream();
        try (StateCapture capture = executor.captureState(false)) {
            capture.writeTo(output);
        }
        return output.toByteArray();
    }

    private static LocalRun startRun(TestGraph graph, ModelDefinition model, TickHook hook) {
        ShardProgram program = graph.createProgram(model);
        ShardProgram hookedProgram = createProxy(ShardProgram.class, (_, method, arguments) -> {
            Object result = method.invoke(program, arguments);
            return result instanceof ShardExecutor executor ? addHook(executor, hook) : result;
        });
        return new LocalRun(hookedProgram, graph.shardFiles(), 1);
    }

    private static ShardExecutor addHook(ShardExecutor executor, TickHook hook) {
        return createProxy(ShardExecutor.class, (_, method, arguments) -> {
            if (method.getName().equals("executeTick")) {
                hook.runBeforeTick(executor, (BatchSet) arguments[2]);
            }
            return method.invoke(executor, arguments);
        });
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
