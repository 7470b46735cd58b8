package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.protocol.state.RunState;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs whose ticks are released ahead. The cluster's checker compares every committed tick with the reference. */
class RunAheadSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("runAheadSeedCount", 120);

    /** Like the dense variant, with a snapshot after {@link #SNAPSHOT_TICK}. */
    private static final int SNAPSHOT_VARIANT = 97;

    private static final int SNAPSHOT_TICK = 40;

    @ParameterizedTest(name = "firstSeed={0}")
    @ValueSource(longs = {Simulation.FIRST_RUN_AHEAD_SEED, -2 * Simulation.FIRST_RUN_AHEAD_SEED})
    void keepsThePromisesUnderRandomFaults(long firstSeed) {
        SeedSweep sweep = SeedSweep.runSeeds(firstSeed, SEED_COUNT);
        assertEquals(Map.of(), sweep.failures(), "Reproduce a seed with: simulation/run SEED 1 -Dtrace=true");
        long aheadSeedCount = sweep.seedCounts().getOrDefault("observed: tick released ahead", 0L);
        assertTrue(aheadSeedCount > SEED_COUNT / 2, "aheadSeedCount=" + aheadSeedCount);
    }

    @Test
    void releasesMostTicksAheadButNonePastSnapshot() {
        try (var run = new ScriptedRun(1, SNAPSHOT_VARIANT, 5)) {
            run.finishRuns();
            int finalTick = run.cluster.workload.spec.finalTick();
            assertTrue(run.cluster.aheadTicks.cardinality() > 0.8 * finalTick, "aheadTicks=" + run.cluster.aheadTicks);
            assertFalse(run.cluster.aheadTicks.get(SNAPSHOT_TICK + 1));
            assertTrue(run.cluster.aheadTicks.length() <= finalTick + 1);
            assertTrue(run.getRun(1).archive().findSnapshot(SNAPSHOT_TICK).isPresent());
            assertEquals(List.of(), run.getRun(1).progress().discards());
        }
    }

    @Test
    void storesBackups() {
        try (var run = new ScriptedRun(1, Workload.DENSE_RUN_AHEAD_VARIANT, 7)) {
            run.cluster.workers.forEach(worker -> worker.computeSlowness = 2);
            run.runUntil(
                    "two backups", () -> run.getRun(1).archive().listBackups().size() == 2);
        }
    }

    @ParameterizedTest(name = "replaysAll={0}")
    @ValueSource(booleans = {false, true})
    void detectsEarlyOutboxWithoutBatches(boolean replaysAll) {
        assertDetectsWrongEarlyOutbox(replaysAll, outbox -> BatchSet.createEmpty(outbox.getShardCount()));
    }

    @Test
    void detectsEarlyOutboxWithFlippedBit() {
        assertDetectsWrongEarlyOutbox(false, outbox -> {
            byte[] data = outbox.data().clone();
            data[data.length - 1] ^= 1;
            return new BatchSet(data, outbox.offsets());
        });
    }

    /** A run that replays all ticks gets no second attempt. */
    private static void assertDetectsWrongEarlyOutbox(boolean replaysAll, UnaryOperator<BatchSet> change) {
        Workload workload = Workload.getVariant(Workload.DENSE_RUN_AHEAD_VARIANT, replaysAll);
        try (var run = new ScriptedRun(1, workload, 5, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            run.runUntilTick(10);
            run.cluster.checker.isEnabled = !replaysAll;
            // An early outbox is not sent if another shard of its worker has none, so one change may have no effect.
            run.cluster.engine.earlyOutboxChange = change;
            run.runUntil(
                    "a fault",
                    () -> run.getRun(1).lifecycle().hasFailure()
                            || !run.getRun(1).progress().discards().isEmpty());
            run.cluster.engine.earlyOutboxChange = null;
            run.runUntil("the end of the run", () -> run.getRun(1).lifecycle().isRetired());
            assertEquals(
                    replaysAll ? RunState.FAILED : RunState.COMPLETED,
                    run.getRun(1).lifecycle().getState());
            assertEquals(replaysAll ? 0 : 1, run.getRun(1).progress().discards().size());
        }
    }
}
