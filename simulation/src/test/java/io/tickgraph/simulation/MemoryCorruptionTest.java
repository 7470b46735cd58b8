package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bit flips under the default {@code verify}. The promise checker compares each committed tick with the reference. */
class MemoryCorruptionTest {
    /** {@code signal-audit} in 2 shards, in which vertex 0 sends a signal in every tick. */
    private static final int AUDIT_VARIANT = 8;

    /** An epidemic in 7 shards. */
    private static final int EPIDEMIC_VARIANT = 41;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void continuesAfterSeveralFlipsInState(int machineCount) {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, machineCount)) {
            for (int flip = 1; flip <= 6; flip++) {
                script.runUntilTick(20 * flip);
                // A flip is lost if an audit is replacing the executor.
                for (int attempt = 0; attempt < 3 && countCorruptionEvents(script.getRun(1), "") < flip; attempt++) {
                    script.flipStateBit(flip % 2, (0x9E3779B97F4A7C15L * (flip + 10 * attempt)) >>> 32);
                    script.runFor(SECOND_NANOS / 2);
                }
            }
            script.finishRuns();
            assertEquals(6, countCorruptionEvents(script.getRun(1), ""));
            assertFalse(script.getRun(1).progress().discards().isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void continuesAfterFlipInUnreadPartOfGraph(int remainingTickCount) {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, 3)) {
            script.runUntilTick(script.cluster.workload.spec.finalTick() - remainingTickCount);
            flipGraphBit(script, copy -> copy.byteSize() - 1);
            script.finishRuns();
            assertTrue(countCorruptionEvents(script.getRun(1), "graph") > 0);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void commitsNoWrongTickAfterFlipInEdge(int machineCount) {
        for (long seed = 0; seed < 6; seed++) {
            try (var script = new ScriptedRun(seed, AUDIT_VARIANT, machineCount)) {
                script.runUntilTick(60);
                flipGraphBit(script, MemoryCorruptionTest::findFirstEdgeOffset);
                script.finishRuns();

                RunRecord run = script.getRun(1);
                assertEquals(RunState.COMPLETED, run.lifecycle().phase(), "seed=" + seed);
                assertEquals(OptionalInt.empty(), run.lifecycle().firstSuspectTick(), "seed=" + seed);
                assertTrue(countCorruptionEvents(run, "graph") > 0, "seed=" + seed);
            }
        }
    }

    /** The standby finds the difference. The primary's check then names the cause, so that no machine is a suspect. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void namesCorruptGraphCopyUnderSecondExecution(int machineCount) {
        for (long seed = 0; seed < 4; seed++) {
            try (var script = createDefaultModeRun(seed, machineCount)) {
                script.runUntilTick(40);
                flipGraphBit(script, MemoryCorruptionTest::findFirstEdgeOffset);
                script.finishRuns();

                RunRecord run = script.getRun(1);
                assertEquals(run.getSpec().finalTick(), run.getVerifiedTick(), "seed=" + seed);
                assertTrue(countCorruptionEvents(run, "graph") > 0, "seed=" + seed);
                assertTrue(
                        run.progress().discards().stream()
                                .allMatch(discard -> discard.machines().isEmpty()),
                        "seed=" + seed);
            }
        }
    }

    /** The logs may hold wrong ticks, and the copy that caused them is gone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsNoWrongTickAfterFlipInEdgeAndCrash(boolean hasDefaultMode) {
        for (long seed = 0; seed < 6; seed++) {
            try (var script =
                    hasDefaultMode ? createDefaultModeRun(seed, 3) : new ScriptedRun(seed, AUDIT_VARIANT, 3)) {
                script.runUntilTick(40);
                flipGraphBit(script, MemoryCorruptionTest::findFirstEdgeOffset);
                script.runFor((1 + seed) * SECOND_NANOS / 25);
                restartWorkers(script);
                script.finishRuns();
                assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().phase(), "seed=" + seed);
            }
        }
    }

    @Test
    void recordsFirstReplayMismatchAndContinues() {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, 1)) {
            script.runUntilTick(0);
            script.cluster.workers.getFirst().kill();
            script.cluster.engine.miscalculatingShard = 0;
            script.cluster.workers.getFirst().start();
            script.runUntil("the event", () -> countCorruptionEvents(script.getRun(1), "replayed again") == 1);
            script.finishRuns();
            assertTrue(script.getRun(1).progress().discards().isEmpty());
        }
    }

    /**
     * A position hashes the globals of all earlier ticks, so the final positions reveal any wrong input. With {@code
     * blocksVerification}, the other shards always log a later tick before the restart; without it, in about one seed of four.
     */
    @ParameterizedTest(name = "blocksVerification={0}")
    @ValueSource(booleans = {false, true})
    void discardsTicksLoggedWithGlobalsOfUnverifiedResult(boolean blocksVerification) {
        List<Frontier.Shard> expectedShards;
        try (var script = new ScriptedRun(0, EPIDEMIC_VARIANT, 1)) {
            expectedShards = computeFinalShards(script);
        }
        for (long seed = 0; seed < 8; seed++) {
            try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 1)) {
                script.runUntilTick(20);
                script.cluster.engine.miscountingShard = 1;
                var mayBlock = new AtomicBoolean(blocksVerification);
                script.cluster.workers.getFirst().blocksTask =
                        () -> script.cluster.engine.hasDetectedMiscount && mayBlock.getAndSet(false);
                script.runUntil("the failed verification", () -> script.cluster.engine.hasDetectedMiscount);
                if (blocksVerification) {
                    script.runFor(SECOND_NANOS / 2);
                }
                // The restart loses the fault before it is reported. Other shards may have logged later ticks.
                script.cluster.getHosts().forEach(Host::kill);
                script.cluster.getHosts().forEach(Host::start);

                assertEquals(expectedShards, computeFinalShards(script), "seed=" + seed);
                script.finishRuns();
                assertFalse(
                        blocksVerification
                                && script.getRun(1).progress().discards().isEmpty(),
                        "No tick with wrong globals was discarded, seed=" + seed);
            }
        }
    }

    @Test
    void usesNoSetupTermOfCorruptExecutor() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.cluster.engine.miscountingShard = 1;
            script.runUntil("the failed verification", () -> script.cluster.engine.hasDetectedMiscount);
            script.cluster.workers.forEach(Host::kill);
            script.cluster.workers.forEach(Host::start);
            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().phase());
        }
    }

    /** The wrong term stands for one that a damaged attribute causes. The restart precedes the next check of the copy. */
    @Test
    void usesNoSetupTermOfDamagedGraphCopy() {
        for (long seed = 0; seed < 8; seed++) {
            try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 3)) {
                TrackingEngine engine = script.cluster.engine;
                script.runUntil("the executor", () -> engine.hasOpenExecutor(0));
                flipGraphBit(script, copy -> copy.byteSize() - 1);
                engine.isMiscountDetectable = false;
                engine.miscountingShard = 0;
                script.runUntil("tick 0", () -> engine.countPrograms(0, 0) > 0);
                assertEquals(-1, engine.miscountingShard);
                restartWorkers(script);
                script.finishRuns();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void completesJarAfterFlipInEdgeAndCrash(int machineCount) {
        for (long seed = 0; seed < 4; seed++) {
            try (var script = new ScriptedRun(
                    seed,
                    Workload.getVariant(AUDIT_VARIANT, true),
                    machineCount,
                    SimulatedCluster.AMPLE_MEMORY_BYTES)) {
                TrackingEngine engine = script.cluster.engine;
                script.runUntilTick(20);
                int newTick = IntStream.iterate(20, tick -> tick + 1)
                        .filter(tick -> engine.countPrograms(0, tick) == 0)
                        .findFirst()
                        .orElseThrow();
                flipGraphBit(script, MemoryCorruptionTest::findFirstEdgeOffset);
                script.runUntil("two more ticks", () -> engine.countPrograms(0, newTick + 2) > 0);
                restartWorkers(script);
                script.finishRuns();
            }
        }
    }

    private static ScriptedRun createDefaultModeRun(long seed, int machineCount) {
        return new ScriptedRun(
                seed, Workload.getDefaultModeVariant(AUDIT_VARIANT), machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES);
    }

    private static void restartWorkers(ScriptedRun script) {
        script.cluster.workers.forEach(Host::kill);
        script.cluster.workers.forEach(Host::start);
    }

    private static List<Frontier.Shard> computeFinalShards(ScriptedRun script) {
        script.runUntilTick(script.cluster.workload.spec.finalTick());
        return script.getRun(1).progress().frontier().orElseThrow().shards();
    }

    /** The rows follow the header and the vertex records; see docs/graphs.md. */
    private static long findFirstEdgeOffset(MemorySegment shardFile) {
        int vertexCount = shardFile.get(ValueLayout.JAVA_INT, 20);
        return 64 + 64 * Math.ceilDiv(12L * (vertexCount + 1) + 8, 64);
    }

    private static void flipGraphBit(ScriptedRun script, ToLongFunction<MemorySegment> findOffset) {
        MemorySegment copy = script.cluster.engine.getShardFile(0);
        long offset = findOffset.applyAsLong(copy);

        copy.set(ValueLayout.JAVA_BYTE, offset, (byte) (copy.get(ValueLayout.JAVA_BYTE, offset) ^ 1));
    }

    private static long countCorruptionEvents(RunRecord run, String detail) {
        return run.activity().events().stream()
                .filter(event -> event.type() == RunEvent.Type.CORRUPTION
                        && event.detail().contains(detail))
                .count();
    }
}
