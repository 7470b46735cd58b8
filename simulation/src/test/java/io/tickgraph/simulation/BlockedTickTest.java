package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Models that do not return from one tick. */
class BlockedTickTest {
    /** Seven shards whose vertices all send in every tick. */
    private static final int DENSE_VARIANT = 20;

    static LongStream generateSeeds() {
        return LongStream.range(0, Integer.getInteger("seedCount", 40));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void commitsEveryTickBeforeBlockedOne(long seed) {
        assertCommitsBeforeBlockedTick(seed, Workload.getVariant(DENSE_VARIANT));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void replaysAndCommitsEveryTickBeforeBlockedOne(long seed) {
        assertCommitsBeforeBlockedTick(seed, Workload.getVariant(DENSE_VARIANT, true));
    }

    private static void assertCommitsBeforeBlockedTick(long seed, Workload workload) {
        var random = new SplittableRandom(seed);
        try (var run = new ScriptedRun(seed, workload, random.nextInt(1, 5), SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            int blockedTick = random.nextInt(2, 60);
            int shardMask = random.nextBoolean() ? -1 : random.nextInt(1, 1 << 7);
            blockTick(run, blockedTick, random.nextBoolean());
            run.cluster.engine.isShardBlocked = shard -> (shardMask >> shard & 1) == 1;

            run.runUntilTick(blockedTick - 1);
            run.runFor(5 * SECOND_NANOS);
            assertEquals(blockedTick - 1, run.getRun(1).getCommittedTick());

            unblockTasks(run);
            run.finishRuns();
        }
    }

    @Test
    void completesRunWhoseModelWouldBlockAfterFinalTick() {
        try (var run = new ScriptedRun(1, DENSE_VARIANT, 3)) {
            blockTick(run, run.cluster.workload.spec.finalTick() + 1, true);
            run.finishRuns();
        }
    }

    /**
     * The cluster's checker compares every committed tick with the reference. After some ticks the executor's turn to verify
     * its state precedes the blocked task, so several are tried.
     */
    @Test
    void commitsNoMiscountedTickThatBlockedExecutorCannotVerify() {
        assertTrue(countUnverifiedMiscounts(false) > 0, "No seed needed a second execution to find the wrong count");
    }

    /** Each seed takes the first tick after which the executor blocks before its turn to verify. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void withholdsMiscountedTickWhileItsExecutorIsBlocked(long seed) {
        for (int startTick = 10; startTick < 30; startTick++) {
            try (var run = new ScriptedRun(seed, DENSE_VARIANT, 1)) {
                TrackingEngine engine = run.cluster.engine;
                run.runUntilTick(startTick);
                engine.miscountingShard = 0;
                run.runUntil("the wrong count", () -> engine.miscountingShard < 0);
                int wrongTick = engine.miscountedTick;
                blockTick(run, wrongTick + 1, true);
                run.runUntil("a corruption event", () -> run.world.pathCounts.containsKey("event: CORRUPTION"));
                if (engine.hasDetectedMiscount) {
                    continue;
                }

                run.runFor(30 * SECOND_NANOS);
                assertFalse(engine.hasDetectedMiscount);
                assertTrue(run.getRun(1).getCommittedTick() < wrongTick);

                unblockTasks(run);
                run.finishRuns();
                assertEquals(RunState.COMPLETED, run.getRun(1).lifecycle().getState());
                return;
            }
        }
        fail("The executor verified its state before every blocked tick");
    }

    /** A wrong count that left the executor would fail the run, as that of an irreproducible jar does. */
    @Test
    void detectsMiscountBeforeBlockedTickIfAllTicksAreReplayed() {
        assertEquals(0, countUnverifiedMiscounts(true));
    }

    private static long countUnverifiedMiscounts(boolean replaysAll) {
        Workload workload = Workload.getVariant(DENSE_VARIANT, replaysAll);
        return LongStream.rangeClosed(1, 8)
                .filter(seed -> miscountBeforeBlockedTick(seed, workload))
                .count();
    }

    /** Returns whether only a second execution could find the wrong count. The run must complete either way. */
    private static boolean miscountBeforeBlockedTick(long seed, Workload workload) {
        try (var run = new ScriptedRun(seed, workload, 1, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            TrackingEngine engine = run.cluster.engine;
            run.runUntilTick(10);
            engine.miscountingShard = 0;
            run.runUntil("the wrong count", () -> engine.miscountingShard < 0);
            int wrongTick = engine.miscountedTick;
            blockTick(run, wrongTick + 1, true);

            run.runUntil("a corruption event", () -> run.world.pathCounts.containsKey("event: CORRUPTION"));
            run.runFor(30 * SECOND_NANOS);
            boolean isUnverified = !engine.hasDetectedMiscount;
            assertTrue(!isUnverified || run.getRun(1).getCommittedTick() < wrongTick);

            unblockTasks(run);
            run.finishRuns();
            assertEquals(RunState.COMPLETED, run.getRun(1).lifecycle().getState());
            return isUnverified;
        }
    }

    @Test
    void completesRunAfterDamagedGraphCopyMakesSecondExecutionThrow() {
        int damageCount = 0;
        for (long seed = 1; seed <= 8; seed++) {
            Workload workload = Workload.getVariant(DENSE_VARIANT, true);
            try (var run = new ScriptedRun(seed, workload, 1, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
                TrackingEngine engine = run.cluster.engine;
                run.runUntilTick(10);
                blockTick(run, 20, true);
                engine.damagesNextGraphCopy = true;
                run.runFor(30 * SECOND_NANOS);
                damageCount += engine.damagesNextGraphCopy ? 0 : 1;
                engine.damagesNextGraphCopy = false;

                unblockTasks(run);
                run.finishRuns();
                assertEquals(RunState.COMPLETED, run.getRun(1).lifecycle().getState());
            }
        }
        assertTrue(damageCount > 0, "No seed needed a second execution");
    }

    /** Another attempt would succeed, as it can by chance for a jar with few possible results. */
    @Test
    void failsAfterSingleDifferenceBeforeBlockedTick() {
        assertAllSeedsFailAfterDifference(1);
    }

    @Test
    void failsAfterSingleDifferenceDuringMigration() {
        assertAllSeedsFailAfterDifference(3);
    }

    private static void assertAllSeedsFailAfterDifference(int machineCount) {
        long secondExecutionCount = LongStream.rangeClosed(1, 8)
                .filter(seed -> assertFailsAfterDifference(seed, machineCount))
                .count();
        assertTrue(secondExecutionCount > 0, "No seed needed a second execution to find the difference");
    }

    /** Returns whether the executor that verifies a blocked primary found the difference. */
    private static boolean assertFailsAfterDifference(long seed, int machineCount) {
        Workload workload = Workload.getVariant(DENSE_VARIANT, true);
        try (var run = new ScriptedRun(seed, workload, machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            TrackingEngine engine = run.cluster.engine;
            run.runUntilTick(10);
            run.cluster.checker.isEnabled = false;
            engine.isMiscountDetectable = false;
            engine.miscountingShard = 0;
            run.runUntil("the wrong count", () -> engine.miscountingShard < 0);
            blockTick(run, engine.miscountedTick + 1, true);
            run.runFor(30 * SECOND_NANOS);

            unblockTasks(run);
            run.runUntil("the end of the run", () -> run.getRun(1).lifecycle().isRetired());

            RunRecord failed = run.getRun(1);
            assertEquals(RunState.FAILED, failed.lifecycle().getState(), "seed=" + seed);
            assertTrue(failed.getCommittedTick() < engine.miscountedTick, "seed=" + seed);
            assertTrue(failed.progress().discards().isEmpty(), "seed=" + seed);
            return failed.lifecycle().failure().contains("a second execution");
        }
    }

    private static void blockTick(ScriptedRun run, int tick, boolean blocksEarlyWork) {
        run.cluster.engine.blockedTick = tick;
        run.cluster.engine.blocksEarlyWork = blocksEarlyWork;
        run.cluster.workers.forEach(worker -> worker.blocksTask = run.cluster.engine::takeBlockedCall);
    }

    private static void unblockTasks(ScriptedRun run) {
        run.cluster.engine.blockedTick = -1;
        run.cluster.workers.forEach(
                worker -> Objects.requireNonNull(worker.process).unblockTasks());
    }
}
