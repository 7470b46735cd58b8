package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.RunEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven heavy shards, on machines with the memory for one executor each. */
class HeavyRecoveryTest {
    private static final Workload HEAVY = Workload.getDefaultModeVariant(Workload.ALL_HEAVY_VARIANT);
    private static final int MACHINES_WITH_STANDBYS = 14;
    private static final int MACHINES_WITH_SPARES = 9;

    /** Below the 10 s after which a rebuild would verify the ticks, or a commit would pass a standby that is merely slow. */
    private static final long SHORT_TIME_NANOS = 5 * SECOND_NANOS;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void commitsDuringPauseAndVerifiesAfterIt(int seed) {
        try (var script = startRun(seed, MACHINES_WITH_STANDBYS)) {
            script.runUntilTick(20);
            SimulatedProcess process = Objects.requireNonNull(findPrimary(script, 0).process);
            process.setPaused(true);
            script.runUntil(
                    "the takeover",
                    () -> !script.listEvents(1, RunEvent.Type.TAKEOVER).isEmpty());
            int tick = script.getRun(1).getCommittedTick() + 10;

            assertTrue(
                    script.world.queue.runUntil(() -> script.getRun(1).getCommittedTick() >= tick, 2 * SECOND_NANOS));
            assertTrue(script.getRun(1).getVerifiedTick() < tick);
            process.setPaused(false);
            assertTrue(script.world.queue.runUntil(() -> script.getRun(1).getVerifiedTick() >= tick, SHORT_TIME_NANOS));
            script.finishRuns();
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void givesEachShardFollowerWithMemoryForTakeover(int seed) {
        try (var script = startRun(seed, MACHINES_WITH_SPARES)) {
            script.pauseAfterFirstCommit(1);

            List<Activity.ShardLayout> shards = script.getRun(1).activity().shards();
            Set<String> primaryNames =
                    shards.stream().map(Activity.ShardLayout::worker).collect(Collectors.toSet());
            for (Activity.ShardLayout shard : shards) {
                assertEquals(3, shard.replicas().size(), shards::toString);
                assertTrue(shard.replicas().stream().anyMatch(name -> !primaryNames.contains(name)), shards::toString);
            }
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void verifiesByRotationWithoutRebuilds(int seed) {
        try (var script = startRun(seed, MACHINES_WITH_SPARES)) {
            script.cluster.slowDownBarrier();
            script.runUntilTick(20);
            for (int round = 0; round < 2; round++) {
                int tick = script.getRun(1).getCommittedTick();
                assertTrue(script.getRun(1).getVerifiedTick() < tick && tick < HEAVY.spec.finalTick());
                assertTrue(script.world.queue.runUntil(
                        () -> script.getRun(1).getVerifiedTick() >= tick, SHORT_TIME_NANOS));
            }

            int verifiedTick = script.getRun(1).getVerifiedTick();
            findPrimary(script, 0).kill();
            script.finishRuns();
            RunEvent replay = script.listEvents(1, RunEvent.Type.REPLAY).getFirst();
            assertTrue(replay.fromTick() >= verifiedTick - 20, replay + " verifiedTick=" + verifiedTick);
        }
    }

    @Test
    void installsCheckpointFromEndOfIntervalAfterRebuild() {
        try (var script = startRun(1, HEAVY.spec.getShardCount())) {
            script.cluster.workers.forEach(worker -> worker.computeSlowness = 10);
            script.runUntil("the rebuild", () -> script.getRun(1).getVerifiedTick() > 0);
            script.runFor(3 * SECOND_NANOS);

            int verifiedTick = script.getRun(1).getVerifiedTick();
            for (Activity.ShardLayout shard : script.getRun(1).activity().shards()) {
                assertTrue(shard.checkpointTick() > verifiedTick * 2 / 3, shard + " verifiedTick=" + verifiedTick);
            }
        }
    }

    @Test
    void keepsThePromisesWhileStandbysRotate() {
        SeedSweep sweep = SeedSweep.runSeeds(0, Integer.getInteger("seedCount", 8), Simulation::runSeedWithRotation);

        assertEquals(Map.of(), sweep.failures());
        assertTrue(sweep.seedCounts().containsKey("observed: deferred verification"));
    }

    private static ScriptedRun startRun(int seed, int machineCount) {
        return new ScriptedRun(
                seed,
                HEAVY,
                machineCount,
                Arrays.stream(HEAVY.spec.memoryBytes()).max().orElseThrow());
    }

    private static Host findPrimary(ScriptedRun script, int shard) {
        String name = script.getRun(1).activity().shards().get(shard).worker();
        return script.cluster.workers.stream()
                .filter(worker -> worker.name.equals(name))
                .findFirst()
                .orElseThrow();
    }
}
