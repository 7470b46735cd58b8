package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ExecutorInterceptor.interceptProgram;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.jit.VectorSupport;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.engine.testing.ExecutorInterceptor;
import io.tickgraph.reference.ReferenceEngine;
import io.tickgraph.reference.TickSummary;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/**
 * Executes a model three times and compares each tick. The <b>baseline</b> is the sharded engine without early work or
 * restores, and must match the reference engine. The <b>perturbed</b> run adds early work, restores, captures and
 * checksum verification at random, and must match the baseline in every byte that a replay compares.
 */
final class DifferentialRun implements AutoCloseable {
    /** The mean number of ticks between the restores of a shard. */
    private static final int[] RESTORE_INTERVALS = {1000, 20, 6, 1};

    private final TestGraph graph;
    private final int shardCount;
    private final SplittableRandom random;
    private final int restoreInterval;
    private final ReferenceEngine reference;
    private final Recorder baselineRecorder = new Recorder(new NoEarlyWork());
    private final Recorder perturbedRecorder;
    private final LocalRun baseline;
    private final LocalRun perturbed;
    private ModelDefinition model;
    private ShardProgram perturbedProgram;
    private long previousSentCount;
    private boolean isForkedWithoutReference;

    /** {@code referenceModel} must have the same results as {@code model}. */
    DifferentialRun(TestGraph graph, ModelDefinition model, ModelDefinition referenceModel, SplittableRandom random) {
        this.graph = graph;
        this.model = model;
        this.random = random;
        shardCount = graph.shardFiles().size();
        restoreInterval = RESTORE_INTERVALS[random.nextInt(RESTORE_INTERVALS.length)];
        reference = new ReferenceEngine(graph.graph(), referenceModel, 1);
        baseline = new LocalRun(createProgram(baselineRecorder), graph.shardFiles(), 2);
        perturbedRecorder = new Recorder(new PerturbingInterceptor(baseline::getExecutor, shardCount, random));
        perturbedProgram = createProgram(perturbedRecorder);
        perturbed = new LocalRun(perturbedProgram, graph.shardFiles(), 2);
    }

    void compareNextTick() {
        TickTotals perturbedTotals = perturbed.executeNextTick();
        TickTotals baselineTotals = baseline.executeNextTick();
        TickSummary expected = reference.executeTick();
        var expectedOutput = new RecordedOutput();
        reference.writeOutput(expectedOutput);
        assertTickMatches("baseline", expected, expectedOutput, baselineTotals);
        assertTickMatches("perturbed", expected, expectedOutput, perturbedTotals);
        previousSentCount = expected.signalsSent();
        isForkedWithoutReference = false;
        assertSameResults(baselineTotals.tick());
        baselineRecorder.resultsByShard().clear();
        perturbedRecorder.resultsByShard().clear();
        if (random.nextInt(4) == 0) {
            baseline.verifyState();
            assertEquals(expected.digest(), computeFullDigest(baseline), "full digest at tick=" + expected.tick());
        }
        for (int shard = 0; shard < shardCount; shard++) {
            if (random.nextInt(restoreInterval) == 0) {
                perturbed.reloadShard(shard, perturbedProgram);
            }
        }
    }

    void continueAsFork(ModelDefinition fork) {
        fork.checkForkOf(model);
        model = fork;
        reference.continueAsFork(fork);
        continueAsUnchangedFork();
        isForkedWithoutReference = false;
    }

    /** Forks the sharded runs only, which must change no result. */
    void continueAsUnchangedFork() {
        isForkedWithoutReference = true;
        baseline.continueAsFork(createProgram(baselineRecorder));
        perturbedProgram = createProgram(perturbedRecorder);
        perturbed.continueAsFork(perturbedProgram);
    }

    void compareFinalState() {
        baseline.verifyState();
        perturbed.verifyState();
        assertEquals(computeFullDigest(baseline), computeFullDigest(perturbed), "final full digest");
    }

    @Override
    public void close() {
        perturbed.close();
        baseline.close();
        reference.close();
    }

    /** Selects cloned or shared loops, and the loops for wide vectors or for none, whatever the processor has. */
    private ShardProgram createProgram(ExecutorInterceptor interceptor) {
        ShardProgram program = VectorSupport.callWithWideVectors(
                random.nextBoolean(),
                () -> new ModelProgram(
                        model,
                        graph.graph().getManifest(),
                        random.nextInt(8) == 0,
                        1 + random.nextInt(1 << random.nextInt(10))));
        return interceptProgram(program, interceptor);
    }

    private void assertTickMatches(
            String runName, TickSummary expected, RecordedOutput expectedOutput, TickTotals actual) {
        String location = " of the " + runName + " run at tick=" + actual.tick();
        assertArrayEquals(expected.counters(), actual.counters(), "counters" + location);
        assertEquals(expected.digest(), actual.digest(), "digest" + location);
        assertEquals(expected.signalsSent(), actual.signalsSent(), "signalsSent" + location);
        assertEquals(previousSentCount, actual.signalsApplied(), "signalsApplied" + location);
        var actualOutput = new RecordedOutput();
        actual.outputs().forEach(output -> OutputDecoder.decodeOutput(model, actual.tick(), output, actualOutput));
        if (isForkedWithoutReference) {
            actualOutput.groups().clear(); // A fork registers its groups again, and result tables ignore that.
        }
        assertEquals(expectedOutput, actualOutput, "output" + location);
    }

    private void assertSameResults(int tick) {
        Map<Integer, TickResult> actualResults = perturbedRecorder.resultsByShard();
        assertEquals(baselineRecorder.resultsByShard().keySet(), actualResults.keySet(), "shards at tick=" + tick);
        actualResults.forEach((shard, actual) -> {
            TickResult expected =
                    Objects.requireNonNull(baselineRecorder.resultsByShard().get(shard));
            String location = " of shard=" + shard + " at tick=" + tick;
            assertArrayEquals(expected.outbox().peers(), actual.outbox().peers(), "batch destinations" + location);
            assertArrayEquals(expected.outbox().offsets(), actual.outbox().offsets(), "batch offsets" + location);
            assertArrayEquals(expected.outbox().data(), actual.outbox().data(), "batch bytes" + location);
            assertArrayEquals(expected.output(), actual.output(), "output bytes" + location);
            assertArrayEquals(expected.contributions(), actual.contributions(), "contributions" + location);
            assertEquals(expected.nextWakeTick(), actual.nextWakeTick(), "nextWakeTick" + location);
            assertEquals(expected.digest(), actual.digest(), "digest" + location);
            assertEquals(expected.auxiliaryHash(), actual.auxiliaryHash(), "auxiliaryHash" + location);
            assertEquals(expected.signalsSent(), actual.signalsSent(), "signalsSent" + location);
            assertEquals(expected.signalsApplied(), actual.signalsApplied(), "signalsApplied" + location);
        });
    }

    private long computeFullDigest(LocalRun run) {
        return IntStream.range(0, shardCount)
                .mapToLong(shard -> run.getExecutor(shard).computeFullDigest())
                .sum();
    }

    private record NoEarlyWork() implements ExecutorInterceptor {
        @Override
        public TickResult executeTick(TickCall call) {
            return call.executeTick();
        }

        @Override
        public void prepareNextTick(ShardExecutor executor, int shard) {}
    }

    private record Recorder(ExecutorInterceptor delegate, Map<Integer, TickResult> resultsByShard)
            implements ExecutorInterceptor {
        Recorder(ExecutorInterceptor delegate) {
            this(delegate, new ConcurrentSkipListMap<>());
        }

        @Override
        public TickResult executeTick(TickCall call) throws Exception {
            TickResult result = delegate.executeTick(call);
            resultsByShard.put(call.shard(), result);
            return result;
        }

        @Override
        public void prepareNextTick(ShardExecutor executor, int shard) {
            delegate.prepareNextTick(executor, shard);
        }
    }
}
