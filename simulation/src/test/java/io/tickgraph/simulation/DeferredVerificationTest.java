package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Heavy shards without memory for a second executor are committed first, and verified afterwards from their logs. */
class DeferredVerificationTest {
    private static final Workload HEAVY = Workload.getDefaultModeVariant(Workload.ALL_HEAVY_VARIANT);
    private static final int FINAL_TICK = HEAVY.spec.finalTick();

    enum Fault {
        WORKER_RESTART,
        COORDINATOR_RESTART,
        LOSS_OF_ALL_REPLICAS
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void verifiesPeriodicallyAndBeforeCompletion(int machineCount) {
        try (var script = startRun(machineCount)) {
            script.cluster.workers.forEach(worker -> worker.computeSlowness = 10);
            script.runUntil("the first rebuild", () -> script.getRun(1).getVerifiedTick() >= 30);
            assertTrue(script.getRun(1).getCommittedTick() < FINAL_TICK);

            assertCompletesVerified(script);
            List<String> details = script.getRun(1).activity().events().stream()
                    .filter(event -> event.type() == RunEvent.Type.VERIFICATION)
                    .map(RunEvent::detail)
                    .toList();
            assertTrue(details.getFirst().endsWith("is heavy and has no spare memory for a second executor"));
            assertEquals("Every committed tick has been executed twice", details.getLast());
        }
    }

    @Test
    void catchesUpWhilePaused() {
        try (var script = startRun(1)) {
            script.pauseRun();
            int committedTick = script.getRun(1).getCommittedTick();
            script.runFor(5 * SECOND_NANOS);

            assertEquals(committedTick, script.getRun(1).getCommittedTick());
            assertEquals(committedTick, script.getRun(1).getVerifiedTick());
        }
    }

    @Test
    void verifiesCancelledRunBeforeItsLogsAreDeleted() {
        try (var script = startRun(1)) {
            script.cluster.commitLog.applyDirectly(new Command.CancelRun(1));
            script.runUntil("the retirement", () -> script.getRun(1).lifecycle().isRetired());

            assertEquals(script.getRun(1).getCommittedTick(), script.getRun(1).getVerifiedTick());
        }
    }

    @ParameterizedTest
    @EnumSource
    void verifiesDeferredTicksAfterFault(Fault fault) throws IOException {
        try (var script = startRun(1)) {
            List<Host> hosts =
                    fault == Fault.COORDINATOR_RESTART ? script.cluster.coordinators : script.cluster.workers;
            hosts.forEach(Host::kill);
            if (fault == Fault.LOSS_OF_ALL_REPLICAS) {
                script.cluster.workers.getFirst().disk.deletePath("runs");
            }
            hosts.forEach(Host::start);

            assertCompletesVerified(script);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksWrongTickAsSuspectAfterItsCommit(boolean restartsWorker) {
        try (var script = startRun(1)) {
            int wrongTick = commitWrongTick(script);
            if (restartsWorker) {
                script.cluster.workers.forEach(Host::kill);
                script.cluster.workers.forEach(Host::start);
            }
            script.runUntil(
                    "the end of the run", () -> script.getRun(1).lifecycle().isRetired());

            RunRecord run = script.getRun(1);
            assertEquals(RunState.FAILED, run.lifecycle().getState());
            assertEquals(OptionalInt.of(wrongTick), run.lifecycle().firstSuspectTick());
        }
    }

    @Test
    void keepsTickThatOnlyOneLateReplayDoesNotReproduce() {
        try (var script = startRun(1)) {
            script.pauseRun();
            script.runUntil("the rebuild", () -> script.cluster.engine.countPrograms(0, 0) > 1);
            script.cluster.engine.miscalculation = TrackingEngine.Miscalculation.COUNT;
            script.cluster.engine.miscalculatingShard = 0;
            script.runUntil("the difference", () -> script.world.pathCounts.containsKey("event: CORRUPTION"));
            script.resumeRun();

            assertCompletesVerified(script);
        }
    }

    /** A failure deletes the logs, so the recomputation of the fork's first state is the second execution. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsForkOnlyFromVerifiedTick(boolean hasWrongTick) {
        try (var script = startRun(1)) {
            int wrongTick = hasWrongTick ? commitWrongTick(script) : -1;
            script.cluster.checker.hasFailedOnDifference = true;
            script.applyChange(new RunChange.Fail("A limit is exceeded"));
            int forkTick = script.getRun(1).getCommittedTick();
            long forkId = script.forkRun(forkTick);
            assertTrue(script.getRun(forkId).getVerifiedTick() < forkTick);
            script.runUntil(
                    "the end of the fork",
                    () -> script.getRun(forkId).lifecycle().isRetired());

            RunRecord fork = script.getRun(forkId);
            assertEquals(wrongTick, fork.lifecycle().firstSuspectTick().orElse(-1));
            assertEquals(
                    wrongTick, script.getRun(1).lifecycle().firstSuspectTick().orElse(-1));
            assertEquals(hasWrongTick ? forkTick : FINAL_TICK, fork.getCommittedTick());
            assertEquals(hasWrongTick, fork.getVerifiedTick() < FINAL_TICK);
        }
    }

    @Test
    void keepsThePromisesUnderRandomFaults() {
        SeedSweep sweep =
                SeedSweep.runSeeds(0, Integer.getInteger("seedCount", 20), Simulation::runSeedWithDeferredTicks);

        assertEquals(Map.of(), sweep.failures());
        assertTrue(sweep.seedCounts().containsKey("observed: deferred verification"));
    }

    /** Returns a run whose primaries fill the memory, and whose last committed ticks are deferred. */
    private static ScriptedRun startRun(int machineCount) {
        long shardBytes = Arrays.stream(HEAVY.spec.memoryBytes()).max().orElseThrow();
        var script = new ScriptedRun(1, HEAVY, machineCount, HEAVY.spec.getShardCount() / machineCount * shardBytes);
        script.runUntilTick(20);
        assertTrue(script.getRun(1).getVerifiedTick() < 20);
        return script;
    }

    private static int commitWrongTick(ScriptedRun script) {
        TrackingEngine engine = script.cluster.engine;
        script.cluster.checker.hasMiscalculation = true;
        engine.isMiscountDetectable = false;
        engine.miscountingShard = 0;
        script.runUntil("the wrong count", () -> engine.miscountingShard < 0);
        script.runUntilTick(engine.miscountedTick + 10);
        assertFalse(script.getRun(1).lifecycle().hasFailure());
        return engine.miscountedTick;
    }

    private static void assertCompletesVerified(ScriptedRun script) {
        script.finishRuns();
        assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
        assertEquals(FINAL_TICK, script.getRun(1).getVerifiedTick());
    }
}
