package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.simulation.TrackingEngine.Miscalculation;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** In a run that replays all ticks, one execution differs and all later ones agree. No recovery may hide that. */
class SingleDifferenceTest {
    /** {@code signal-audit} in 6 shards, none of which sleeps. */
    private static final Workload WORKLOAD = Workload.getVariant(12, true);

    /** Its seeds are a sample, so setup rounds precede tick 0. */
    private static final int EPIDEMIC_VARIANT = 3;

    static LongStream generateSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("seedCount", 6));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void failsAfterTakeover(long seed) {
        try (var script = startRun(seed)) {
            reportDifferentCount(script);
            String primaryName = script.getRun(1).activity().shards().getFirst().worker();
            script.cluster.workers.stream()
                    .filter(host -> host.name.equals(primaryName))
                    .forEach(Host::cutPower);

            assertFailsBefore(script, script.cluster.engine.miscountedTick);
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void failsAfterRestartOfAllWorkers(long seed) {
        try (var script = startRun(seed)) {
            reportDifferentCount(script);
            script.cluster.workers.forEach(Host::cutPower);
            script.cluster.workers.forEach(Host::start);

            assertFailsBefore(script, script.cluster.engine.miscountedTick);
        }
    }

    /** The workers find the difference while no coordinator polls them, and then have to reopen the run. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void failsAfterCoordinatorChangeAndDiscard(long seed) {
        try (var script = startRun(seed)) {
            TrackingEngine engine = script.cluster.engine;
            engine.miscountingShard = 0;
            // A replay can precede the next tick, and the coordinator would then fail the run before it is killed.
            script.runUntil(
                    "the tick after the different count, or the replay of that count",
                    () -> engine.miscountingShard < 0
                            && (hasStartedNextTick(engine) || engine.countPrograms(0, engine.miscountedTick) > 1));
            script.cluster.coordinators.forEach(Host::kill);
            script.runFor(2 * SECOND_NANOS);
            script.applyChange(new RunChange.DiscardTicks("Corrupt memory of another shard"));
            assertEquals(1, script.getRun(1).progress().discards().size());
            script.cluster.coordinators.forEach(Host::start);

            assertFailsBefore(script, script.cluster.engine.miscountedTick);
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void failsAfterSingleException(long seed) {
        try (var script = startRun(seed)) {
            script.cluster.engine.throwingShard = 0;
            script.runUntil("the exception", () -> script.cluster.engine.throwingShard < 0);

            assertFailsBefore(script, script.cluster.engine.miscountedTick);
        }
    }

    /** With {@code losesWorkers}, other executors than the one that computed the term execute the tick. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void failsAfterDifferentSetupTerm(int machineCount, boolean losesWorkers) {
        try (var script = new ScriptedRun(
                1, Workload.getVariant(EPIDEMIC_VARIANT, true), machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            TrackingEngine engine = script.cluster.engine;
            script.cluster.checker.isEnabled = false;
            engine.isMiscountDetectable = false;
            engine.miscountingShard = 1;
            script.runUntil("tick 0", () -> engine.countPrograms(0, 0) > 0);
            assertEquals(-1, engine.miscountingShard);
            if (losesWorkers) {
                script.cluster.workers.forEach(Host::cutPower);
                script.cluster.workers.forEach(Host::start);
            }

            assertFailsBefore(script, 0);
            assertTrue(script.getRun(1).lifecycle().failure().contains("predicate or classifier"));
        }
    }

    @Test
    void keepsTickThatOnlyOneRecomputationDoesNotReproduce() {
        try (var script = startRun(1)) {
            script.finishRuns();
            int exportTick = 3;
            script.cluster.engine.miscalculatingShard = 0;
            script.cluster.engine.miscalculation = Miscalculation.COUNT;
            script.cluster.commitLog.applyDirectly(Command.Recompute.createForSnapshot(1, exportTick));
            script.runFor(30 * SECOND_NANOS);

            RunRecord run = script.getRun(1);
            assertEquals(-1, script.cluster.engine.miscalculatingShard);
            assertEquals(OptionalInt.empty(), run.lifecycle().firstSuspectTick());
            assertTrue(run.artifacts().findSnapshot(exportTick).isPresent());
            RunEvent event = run.activity().events().getLast();
            assertEquals(RunEvent.Type.CORRUPTION, event.type());
            assertEquals(0, event.fromTick());
        }
    }

    /** Every execution from {@code wrongTick} on differs from the committed tick. */
    @ParameterizedTest(name = "wrongTick={0} replaysAll={1}")
    @CsvSource({"1, false", "7, false", "11, false", "1, true", "7, true", "11, true"})
    void marksExactlyTheFirstWrongTick(int wrongTick, boolean replaysAll) {
        try (var script =
                new ScriptedRun(1, Workload.getVariant(12, replaysAll), 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.finishRuns();
            script.cluster.checker.isEnabled = false;
            script.cluster.engine.firstIrreproducibleTick = wrongTick;
            script.cluster.commitLog.applyDirectly(Command.Recompute.createForSnapshot(1, 11));
            script.runFor(30 * SECOND_NANOS);

            assertEquals(OptionalInt.of(wrongTick), script.getRun(1).lifecycle().firstSuspectTick());
        }
    }

    private static ScriptedRun startRun(long seed) {
        var script = new ScriptedRun(seed, WORKLOAD, 3, SimulatedCluster.AMPLE_MEMORY_BYTES);
        script.runUntilTick(10);
        script.cluster.checker.isEnabled = false; // It rejects every failed run.
        script.cluster.engine.isMiscountDetectable = false;
        return script;
    }

    /** Returns once a tick with a different count of shard 0 has passed the barrier. */
    private static void reportDifferentCount(ScriptedRun script) {
        TrackingEngine engine = script.cluster.engine;
        engine.miscountingShard = 0;
        script.runUntil(
                "the tick after the different count", () -> engine.miscountingShard < 0 && hasStartedNextTick(engine));
    }

    private static boolean hasStartedNextTick(TrackingEngine engine) {
        return engine.countPrograms(1, engine.miscountedTick + 1) > 0;
    }

    private static void assertFailsBefore(ScriptedRun script, int tick) {
        script.runUntil("the end of the run", () -> script.getRun(1).lifecycle().isRetired());
        RunRecord run = script.getRun(1);
        assertEquals(RunState.FAILED, run.lifecycle().getState());
        assertTrue(run.getCommittedTick() < tick, "committedTick=" + run.getCommittedTick() + " tick=" + tick);
    }
}
