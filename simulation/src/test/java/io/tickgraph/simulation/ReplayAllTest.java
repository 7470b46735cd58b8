package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.simulation.TrackingEngine.Miscalculation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs that replay all ticks. The promise checker requires two executions of each tick at its commit. */
class ReplayAllTest {
    private static final int SEED_COUNT = Math.clamp(15L * Runtime.getRuntime().availableProcessors(), 60, 480);

    /** {@code signal-audit} in 6 shards, none of which sleeps. */
    private static final Workload WORKLOAD = Workload.getVariant(12, true);

    private static final int IRREPRODUCIBLE_TICK = 100;

    @Test
    void keepsThePromisesUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(-SEED_COUNT, SEED_COUNT);

        assertEquals(Map.of(), sweep.failures(), "Reproduce a seed with: simulation/run SEED 1 -Dtrace=true");
    }

    @Test
    void commitsNoMiscalculationUnderRandomFaults() {
        int seedCount = Integer.getInteger("seedCount", SEED_COUNT);
        SeedSweep sweep = SeedSweep.runSeeds(-seedCount, seedCount, Simulation::runSeedWithMiscalculation);

        assertEquals(Map.of(), sweep.failures());
        assertTrue(sweep.seedCounts().containsKey("observed: run failed on a difference"));
    }

    /** While no executor starts, a second one can reserve the memory that its primary takes afterwards. */
    @Test
    void reportsNoStartFailureOfSecondExecutorWithoutMemory() {
        for (long faultMillis = 1000; faultMillis < 3000; faultMillis += 130) {
            try (var script = startRun(1, 6)) {
                Host worker = script.cluster.workers.getFirst();
                script.runUntilTick(20);
                worker.kill();
                worker.cannotStartExecutors = true;
                worker.start();
                script.runFor(faultMillis * 1_000_000);
                worker.cannotStartExecutors = false;
                script.finishRuns();

                assertEquals(Map.of(worker.name, ""), script.cluster.lastExecutorErrorByWorker);
            }
        }
    }

    /** A worker with memory for {@code 6 / machineCount} shards has none for a second executor. */
    @ParameterizedTest
    @CsvSource({"1, 6", "1, 8", "1, 12", "3, 2", "3, 3", "3, 12"})
    void completesInAnyMemoryThatHoldsThePrimaries(int machineCount, int shardsPerWorker) {
        try (var script = startRun(machineCount, shardsPerWorker)) {
            script.finishRuns();

            RunRecord run = script.getRun(1);
            assertEquals(RunState.COMPLETED, run.lifecycle().getState());
            assertEquals(WORKLOAD.spec.finalTick(), run.getSpec().findVerifiedTick(run.getLastTrustedTick()));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 6", "1, 12", "3, 2", "3, 12"})
    void commitsNoTickFromTheFirstDifferenceOn(int machineCount, int shardsPerWorker) {
        try (var script = startRun(machineCount, shardsPerWorker)) {
            script.cluster.engine.firstIrreproducibleTick = IRREPRODUCIBLE_TICK;

            RunRecord run = waitForFailure(script);

            assertTrue(run.getCommittedTick() < IRREPRODUCIBLE_TICK, "committedTick=" + run.getCommittedTick());
            assertTrue(
                    run.lifecycle().failure().contains("shard 0 at tick " + IRREPRODUCIBLE_TICK),
                    run.lifecycle().failure());
        }
    }

    /** Another attempt would succeed, as it can by chance for a jar with few possible results. */
    @ParameterizedTest
    @CsvSource({"1, 6", "1, 12", "3, 2", "3, 12"})
    void failsAfterSingleDifference(int machineCount, int shardsPerWorker) {
        assertFailsAfterMiscalculation(machineCount, shardsPerWorker, Miscalculation.STATE);
        assertFailsAfterMiscalculation(machineCount, shardsPerWorker, Miscalculation.COUNT);
    }

    /** Each JVM holds one shard, or all in the same order. Variants 0, 8 and 12 have 1, 2 and 6 shards; 14 has one, and {@code verify = "all"}. */
    @ParameterizedTest
    @CsvSource({
        "0, 1, 1",
        "0, 1, 4",
        "0, 4, 1",
        "0, 4, 4",
        "8, 4, 1",
        "8, 4, 4",
        "12, 6, 1",
        "14, 4, 4",
        "8, 1, 3",
        "12, 2, 3"
    })
    void findsStaticStateWithoutAnotherOrderOfShards(int variant, int machineCount, int shardsPerWorker) {
        Workload workload = Workload.getVariant(variant, true);
        try (var script = startRun(workload, machineCount, shardsPerWorker)) {
            script.cluster.engine.staticStateTick = IRREPRODUCIBLE_TICK;
            script.cluster.checker.isEnabled = false;
            script.runUntil(
                    "the end of the run", () -> script.getRun(1).lifecycle().isRetired());

            RunRecord run = script.getRun(1);
            assertEquals(RunState.FAILED, run.lifecycle().getState());
            assertTrue(run.getCommittedTick() < IRREPRODUCIBLE_TICK, "committedTick=" + run.getCommittedTick());
        }
        try (var script = startRun(workload, machineCount, shardsPerWorker)) {
            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
        }
    }

    /** A restored executor, and one that a new coordinator asks again, must not be taken for an irreproducible jar. */
    @ParameterizedTest
    @CsvSource({"1, 5", "1, 12", "3, 2", "3, 12"})
    void reproducesSetupTermsOfSelectionsAfterRestarts(int machineCount, int shardsPerWorker) {
        Workload workload = Workload.getVariant(Workload.SELECTION_VARIANT, true);
        try (var script = startRun(workload, machineCount, shardsPerWorker)) {
            for (int tick = 10; tick < workload.spec.finalTick(); tick += 10) {
                script.runUntilTick(tick);
                List<Host> hosts = tick % 20 == 0
                        ? script.cluster.coordinators
                        : List.of(script.world.drawElement(script.cluster.workers));
                hosts.forEach(Host::kill);
                hosts.forEach(Host::start);
            }
            script.finishRuns();

            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
            int minTermCount = 3 * workload.spec.getShardCount() * workload.spec.finalTick();
            assertTrue(script.cluster.engine.setupTermCount >= minTermCount);
        }
    }

    private static void assertFailsAfterMiscalculation(
            int machineCount, int shardsPerWorker, Miscalculation miscalculation) {
        for (int tick = 0; tick < 40; tick += 10) {
            try (var script = startRun(machineCount, shardsPerWorker)) {
                script.runUntilTick(tick - 1);
                script.cluster.engine.miscalculatingShard = 1;
                script.cluster.engine.miscalculation = miscalculation;

                RunRecord run = waitForFailure(script);

                assertTrue(run.progress().discards().isEmpty());
            }
        }
    }

    private static ScriptedRun startRun(int machineCount, int shardsPerWorker) {
        return startRun(WORKLOAD, machineCount, shardsPerWorker);
    }

    private static ScriptedRun startRun(Workload workload, int machineCount, int shardsPerWorker) {
        long shardBytes = Arrays.stream(workload.spec.memoryBytes()).max().orElseThrow();
        return new ScriptedRun(1, workload, machineCount, shardsPerWorker * shardBytes);
    }

    /** Returns the run after checking that it serves the reference's digests only. */
    private static RunRecord waitForFailure(ScriptedRun script) {
        script.cluster.checker.isEnabled = false;
        script.runUntil("the end of the run", () -> script.getRun(1).lifecycle().isRetired());
        RunRecord run = script.getRun(1);
        assertEquals(RunState.FAILED, run.lifecycle().getState());
        run.getHistory()
                .getRange(run.getHistory().getFirstResidentTick(), run.getCommittedTick())
                .forEach(summary -> assertEquals(WORKLOAD.expectedDigests.get(summary.tick()), summary.digest()));
        return run;
    }
}
