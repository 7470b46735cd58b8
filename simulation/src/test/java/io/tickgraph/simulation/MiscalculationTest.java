package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs with the default {@code verify} of built-in models. */
class MiscalculationTest {
    /** {@code signal-audit} in 2 shards. */
    private static final int AUDIT_VARIANT = 8;

    private static final int SEED_COUNT = Integer.getInteger("seedCount", 50);

    @ParameterizedTest
    @EnumSource
    void commitsNoMiscalculatedTick(TrackingEngine.Miscalculation miscalculation) {
        for (long seed = 0; seed < 8; seed++) {
            try (var script = new ScriptedRun(
                    seed, Workload.getDefaultModeVariant(AUDIT_VARIANT), 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
                script.runUntilTick(20);
                script.cluster.engine.miscalculation = miscalculation;
                script.cluster.engine.miscalculatingShard = 0;
                script.finishRuns();

                RunRecord run = script.getRun(1);
                assertEquals(RunState.COMPLETED, run.lifecycle().getState());
                assertEquals(run.getSpec().finalTick(), run.getVerifiedTick());
                assertEquals(1, run.progress().discards().size());
            }
        }
    }

    @Test
    void keepsThePromisesUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(0, SEED_COUNT, seed -> Simulation.runSeedWithStandbys(seed, false));

        assertEquals(Map.of(), sweep.failures());
        assertTrue(sweep.seedCounts().containsKey("event: VERIFICATION"));
    }

    @Test
    void commitsNoMiscalculationBesideStandbysUnderRandomFaults() {
        SeedSweep sweep =
                SeedSweep.runSeeds(SEED_COUNT, SEED_COUNT, seed -> Simulation.runSeedWithStandbys(seed, true));

        assertEquals(Map.of(), sweep.failures());
    }
}
