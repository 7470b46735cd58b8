package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunState;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Epidemics with {@code transmission_method = "event"}, whose pending attempts each new executor must derive again. The promise
 * checker compares each committed tick, also of a fork, with the reference engine's.
 */
class EventMethodTest {
    private static final int SEED_COUNT = Integer.getInteger("eventSeedCount", 16);
    private static final int FLIP_COUNT = 8;

    /** Returns one variant for each set of model options, in 3 to 6 shards. */
    static IntStream listVariants() {
        return IntStream.concat(
                IntStream.range(4, 8).map(offset -> Workload.FIRST_EVENT_VARIANT + offset),
                IntStream.of(Workload.FIRST_STRATIFIED_VARIANT + 6));
    }

    @Test
    void keepsPromisesUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(
                0, SEED_COUNT, seed -> Simulation.runSeed(seed, variant -> Workload.FIRST_EVENT_VARIANT + variant));

        assertEquals(Map.of(), sweep.failures());
        for (String path : List.of("event: TAKEOVER", "event: MIGRATION", "event: REPLAY from a checkpoint")) {
            assertTrue(sweep.seedCounts().containsKey(path), "No seed reached the path '" + path + "'");
        }
    }

    @Test
    void keepsPromisesWithStandbysUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(
                SEED_COUNT,
                SEED_COUNT,
                seed -> Simulation.runSeedWithStandbys(
                        seed, Workload.FIRST_EVENT_VARIANT + (int) (seed % Workload.VARIANT_COUNT)));

        assertEquals(Map.of(), sweep.failures());
    }

    @Test
    void keepsPromisesWithInputsByStratumUnderRandomFaults() {
        SeedSweep sweep = SeedSweep.runSeeds(
                0,
                SEED_COUNT,
                seed -> seed % 2 == 0
                        ? Simulation.runSeed(seed, variant -> Workload.FIRST_STRATIFIED_VARIANT + variant)
                        : Simulation.runSeedWithStandbys(
                                seed, Workload.FIRST_STRATIFIED_VARIANT + (int) (seed % Workload.VARIANT_COUNT)));

        assertEquals(Map.of(), sweep.failures());
    }

    /** With {@code verify = "sampled"}, only the executor's own checks can keep a flip out of a committed tick. */
    @ParameterizedTest
    @MethodSource("listVariants")
    void continuesAfterFlipsInState(int variant) {
        var random = new SplittableRandom(variant);
        try (var script = new ScriptedRun(1, variant, 3)) {
            for (int flip = 1; flip <= FLIP_COUNT; flip++) {
                script.runUntilTick(10 * flip);
                script.flipStateBit(
                        random.nextInt(script.cluster.workload.spec.getShardCount()), random.nextLong(1L << 32));
                script.runFor(SECOND_NANOS / 10);
            }
            script.finishRuns();

            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().phase());
            assertFalse(script.listEvents(1, RunEvent.Type.CORRUPTION).isEmpty());
        }
    }

    @ParameterizedTest
    @MethodSource("listVariants")
    void continuesParentInForkAfterPowerLoss(int variant) {
        try (var script = new ScriptedRun(1, variant, 3)) {
            script.runUntilTick(30);
            long forkId = script.forkRun(5);
            script.runUntil("tick 15 of the fork", () -> script.getRun(forkId).getCommittedTick() >= 15);
            script.cluster.workers.forEach(Host::cutPower);
            script.cluster.workers.forEach(Host::start);
            script.finishRuns();

            assertEquals(RunState.COMPLETED, script.getRun(forkId).lifecycle().phase());
        }
    }
}
