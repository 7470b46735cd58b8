package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs with the default {@code verify} of built-in models. */
class MiscalculationTest {
    /** {@code signal-audit} in 2 shards. */
    private static final int AUDIT_VARIANT = 8;

    /** Its seeds are a sample, so setup rounds precede tick 0. */
    private static final int EPIDEMIC_VARIANT = 41;

    /** Has {@code verify = "all"}, and the same seeds. */
    private static final int VERIFY_ALL_VARIANT = 29;

    private static final int SEED_COUNT = Integer.getInteger("seedCount", 50);

    @ParameterizedTest
    @EnumSource
    void commitsNoMiscalculatedTick(TrackingEngine.Miscalculation miscalculation) {
        for (long seed = 0; seed < 8; seed++) {
            try (var script = new ScriptedRun(
                    seed, Workload.getDefaultModeVariant(AUDIT_VARIANT), 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
                script.runUntilTick(20);
                script.cluster.engine.miscalculation = miscalculation;
                miscalculateUncommittedTick(script);
                script.finishRuns();

                RunRecord run = script.getRun(1);
                assertEquals(RunState.COMPLETED, run.lifecycle().getState());
                assertEquals(run.getSpec().finalTick(), run.getVerifiedTick());
                assertEquals(1, run.progress().discards().size());
            }
        }
    }

    /** A reserve that is catching up may get the fault in a committed tick. It must report that, and the fault is injected again. */
    private static void miscalculateUncommittedTick(ScriptedRun script) {
        while (script.getRun(1).progress().discards().isEmpty()) {
            int eventCount = script.listEvents(1, RunEvent.Type.CORRUPTION).size();
            script.cluster.engine.miscalculatingShard = 0;
            script.runUntil(
                    "the report of the miscalculation",
                    () -> script.listEvents(1, RunEvent.Type.CORRUPTION).size() > eventCount);
        }
    }

    @Test
    void commitsNoMiscalculatedTickWithoutAStandby() {
        try (var script = new ScriptedRun(
                0, Workload.getDefaultModeVariant(AUDIT_VARIANT), 1, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.runUntilTick(20);
            script.cluster.engine.miscalculation = TrackingEngine.Miscalculation.COUNT;
            script.cluster.engine.miscalculatingShard = 0;

            script.finishRuns();

            RunRecord run = script.getRun(1);
            assertEquals(RunState.COMPLETED, run.lifecycle().getState());
            assertEquals(run.getSpec().finalTick(), run.getVerifiedTick());
            assertEquals(1, run.progress().discards().size());
        }
    }

    /** With {@code losesWorkers}, other executors than the one that computed the term execute the tick. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void commitsNoTickAfterMiscalculatedSetupTerm(boolean hasDefaultMode, boolean losesWorkers) {
        Workload workload = hasDefaultMode
                ? Workload.getDefaultModeVariant(EPIDEMIC_VARIANT)
                : Workload.getVariant(VERIFY_ALL_VARIANT);
        try (var script = new ScriptedRun(1, workload, 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            TrackingEngine engine = script.cluster.engine;
            engine.isMiscountDetectable = false;
            engine.miscountingShard = 0;
            script.runUntil("tick 0", () -> engine.countPrograms(1, 0) > 0);
            assertEquals(-1, engine.miscountingShard);
            if (losesWorkers) {
                script.cluster.workers.forEach(Host::cutPower);
                script.cluster.workers.forEach(Host::start);
            }
            script.finishRuns();

            RunRecord run = script.getRun(1);
            assertEquals(RunState.COMPLETED, run.lifecycle().getState());
            assertEquals(run.getSpec().finalTick(), run.getVerifiedTick());
            assertEquals(1, run.progress().discards().size());
        }
    }

    @Test
    void keepsSelectionsUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(
                0,
                Integer.getInteger("selectionSeedCount", 6),
                seed -> Simulation.runSeedWithStandbys(seed, Workload.SELECTION_VARIANT));

        assertEquals(Map.of(), sweep.failures());
    }

    @Test
    void keepsThePromisesUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(0, SEED_COUNT, seed -> Simulation.runSeedWithStandbys(seed, false));

        assertEquals(Map.of(), sweep.failures());
        assertTrue(sweep.seedCounts().containsKey("observed: local replay"));
    }

    @Test
    void commitsNoMiscalculationBesideStandbysUnderRandomFaults() {
        SeedSweep sweep =
                SeedSweep.runSeeds(SEED_COUNT, SEED_COUNT, seed -> Simulation.runSeedWithStandbys(seed, true));

        assertEquals(Map.of(), sweep.failures());
    }
}
