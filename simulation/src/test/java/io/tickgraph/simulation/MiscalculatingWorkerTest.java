package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FaultyMachines;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Stall;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine's CPU keeps miscalculating. {@link PromiseChecker} compares every committed tick with the reference. */
class MiscalculatingWorkerTest {
    /** {@code signal-audit} in 5 shards, with {@code verify = "all"} unless it has the default mode. */
    private static final int AUDIT_VARIANT = 4;

    private static final Workload ONE_SHARD = Workload.getDefaultModeVariant(0);

    /** On average, one in {@code tickInterval} executions after the commit of {@code lastRightTick} is wrong. */
    @ParameterizedTest
    @CsvSource({"false, -1, 1", "false, 20, 1", "false, 20, 5", "true, -1, 1", "true, 20, 1", "true, 20, 5"})
    void completesRunOnTheOtherMachines(boolean verifiesAll, int lastRightTick, int tickInterval) {
        Workload workload =
                verifiesAll ? Workload.getVariant(AUDIT_VARIANT) : Workload.getDefaultModeVariant(AUDIT_VARIANT);
        try (var script = startRun(workload, 3)) {
            script.runUntilTick(lastRightTick);
            script.cluster.engine.isMiscalculating =
                    machine -> machine.equals("machine-1") && script.world.random.nextInt(tickInterval) == 0;
            script.finishRuns();

            assertFullyVerified(script.getRun(1));
            assertEquals(List.of("worker-1"), listNamedWorkers(script.getRun(1), " miscalculates:"));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, -1, 1", "false, 20, 1", "false, 20, 5", "true, -1, 1", "true, 20, 1", "true, 20, 5"})
    void completesRunBesideMachineThatThrows(boolean verifiesAll, int lastRightTick, int tickInterval) {
        assertCompletesBesideFault(
                verifiesAll, lastRightTick, tickInterval, (engine, fault) -> engine.isThrowing = fault);
    }

    @ParameterizedTest
    @CsvSource({"false, -1, 1", "false, 20, 1", "false, 20, 5", "true, -1, 1", "true, 20, 1", "true, 20, 5"})
    void completesRunBesideMachineWithWrongSignalTotals(boolean verifiesAll, int lastRightTick, int tickInterval) {
        assertCompletesBesideFault(
                verifiesAll, lastRightTick, tickInterval, (engine, fault) -> engine.hasWrongSignalTotal = fault);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void failsRunWhoseModelThrowsOnEveryMachine(int machineCount) {
        try (var script = startRun(ONE_SHARD, machineCount)) {
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.cluster.engine.isThrowing = _ -> true;
            script.runUntil("the failure", () -> script.getRun(1).lifecycle().hasFailure());

            RunRecord run = script.getRun(1);
            assertTrue(run.lifecycle().failure().contains("Injected failure"), run.lifecycle()::failure);
            assertEquals(1, run.progress().discards().size());
            assertEquals(List.of(), listNamedWorkers(run, "miscalculate"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsRunWhoseModelThrowsWhileAWorkerIsDown(boolean verifiesAll) {
        Workload workload =
                verifiesAll ? Workload.getVariant(AUDIT_VARIANT) : Workload.getDefaultModeVariant(AUDIT_VARIANT);
        try (var script = startRun(workload, 3)) {
            script.cluster.workers.getFirst().kill();
            assertFailsWithoutPause(script);
        }
    }

    @Test
    void failsRunWhoseModelThrowsAndWhoseStandbysNeedEveryMachine() {
        Workload workload = Workload.getVariant(AUDIT_VARIANT);
        long shardBytes = Arrays.stream(workload.spec.memoryBytes()).max().orElseThrow();
        // Each worker has the memory for 4 of the 10 executors.
        try (var script = new ScriptedRun(1, workload, 3, 4 * shardBytes + shardBytes / 2)) {
            assertFailsWithoutPause(script);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usesMachineThatHasThrownTwiceAfterAnotherCrashes(boolean verifiesAll) {
        Workload workload =
                verifiesAll ? Workload.getVariant(AUDIT_VARIANT) : Workload.getDefaultModeVariant(AUDIT_VARIANT);
        try (var script = startRun(workload, 3)) {
            script.runUntilTick(5);
            int finalTick = script.cluster.workload.spec.finalTick();
            // An exception in a tick that two machines have reproduced is a corruption, which does not count.
            while (FaultyMachines.findThrowingMachine(
                            script.getRun(1).progress().discards(), finalTick)
                    .isEmpty()) {
                int discardCount = script.getRun(1).progress().discards().size();
                script.cluster.engine.isThrowing = "machine-1"::equals;
                script.runUntil(
                        "a discard",
                        () -> script.getRun(1).progress().discards().size() > discardCount);
                script.cluster.engine.isThrowing = _ -> false;
                script.runUntilTick(
                        script.getRun(1).progress().discards().getLast().faultTick() + 5);
            }
            script.runUntilTick(script.getRun(1).getCommittedTick() + 40);
            assertTrue(script.getRun(1).getCommittedTick() < finalTick);
            script.cluster.workers.getFirst().kill();
            script.runUntilTick(finalTick);

            assertNeverPaused(script.getRun(1));
        }
    }

    /** The only primary and its standby differ, and no committed tick shows which is right. */
    @Test
    void replacesStandbyOfAPairByAThirdMachine() {
        int suspectedCount = 0;
        int identifiedFollowerCount = 0;
        for (int index = 0; index < 3; index++) {
            try (var script = startRun(ONE_SHARD, 3)) {
                script.cluster.engine.isMiscalculating = ("machine-" + index)::equals;
                script.runUntil(
                        "the layout",
                        () -> !script.getRun(1).activity().shards().isEmpty());
                String primaryName =
                        script.getRun(1).activity().shards().getFirst().worker();
                script.finishRuns();

                assertFullyVerified(script.getRun(1));
                suspectedCount +=
                        listNamedWorkers(script.getRun(1), " may miscalculate:").contains("worker-" + index) ? 1 : 0;
                List<String> identifiedNames = listNamedWorkers(script.getRun(1), " miscalculates:");
                if (primaryName.equals("worker-" + index) || !identifiedNames.isEmpty()) {
                    assertEquals(List.of("worker-" + index), identifiedNames);
                    identifiedFollowerCount += primaryName.equals("worker-" + index) ? 0 : 1;
                }
            }
        }
        // A faulty standby is replaced, and differs no more. A faulty reserve may differ a third time before it stops.
        assertEquals(3, suspectedCount);
        assertTrue(identifiedFollowerCount <= 1, "identifiedFollowerCount=" + identifiedFollowerCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void commitsNoTickOfUntrustedMachineAfterStandbyTimeout(int faultyIndex) {
        try (var script = startRun(ONE_SHARD, 2)) {
            script.cluster.engine.isMiscalculating = ("machine-" + faultyIndex)::equals;
            script.runUntil(
                    "two discards", () -> script.getRun(1).progress().discards().size() >= 2);
            script.cluster.workers.get(1 - faultyIndex).blocksTask = () -> true;
            script.runFor(60 * SECOND_NANOS);

            assertEquals(-1, script.getRun(1).getCommittedTick());
        }
    }

    @Test
    void keepsMachineExcludedWhileAnotherIsDown() {
        try (var script = startRun(Workload.getDefaultModeVariant(AUDIT_VARIANT), 3)) {
            script.runUntilTick(20);
            script.cluster.engine.isMiscalculating = "machine-1"::equals;
            script.runUntilTick(100);
            int discardCount = script.getRun(1).progress().discards().size();
            script.cluster.workers.getFirst().kill();
            for (Host coordinator : script.cluster.coordinators) {
                coordinator.kill();
                coordinator.start();
            }
            script.runUntilTick(script.cluster.workload.spec.finalTick());

            assertEquals(discardCount, script.getRun(1).progress().discards().size());
        }
    }

    /** A fork's first snapshot is a recomputation of the fork, which has no discards of its own. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recomputesSnapshotWithoutTheExcludedMachine(boolean isForFork) {
        try (var script = startRun(Workload.getDefaultModeVariant(AUDIT_VARIANT), 3)) {
            script.cluster.engine.isMiscalculating = "machine-1"::equals;
            script.finishRuns();
            int tick = 7;
            assertEquals(Optional.empty(), script.getRun(1).artifacts().findSnapshot(tick));
            script.cluster.checker.isEnabled = false; // A fork's own standbys identify the machine again.
            long targetId = isForFork ? script.forkRun(tick) : 1;
            if (!isForFork) {
                script.cluster.commitLog.applyDirectly(Command.Recompute.createForSnapshot(1, tick));
            }
            script.finishRuns();

            assertTrue(script.getRun(targetId).artifacts().findSnapshot(tick).isPresent());
            assertFullyVerified(script.getRun(targetId));
        }
    }

    /** The excluded machine gets no new replica, so one healthy machine cannot commit. */
    @Test
    void pausesRunUntilSecondHealthyMachineReturns() {
        try (var script = startRun(Workload.getDefaultModeVariant(AUDIT_VARIANT), 3)) {
            script.cluster.engine.isMiscalculating = "machine-1"::equals;
            script.runUntilTick(20);
            script.cluster.workers.getFirst().kill();
            script.runFor(30 * SECOND_NANOS);
            assertEquals(
                    Optional.of(Stall.Resource.MACHINE),
                    script.getRun(1).lifecycle().stall().map(Stall::resource));
            script.cluster.workers.getFirst().start();
            script.finishRuns();

            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
        }
    }

    @Test
    void failsRunOnTwoMachinesAndNamesBoth() {
        try (var script = startRun(ONE_SHARD, 2)) {
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.cluster.engine.isMiscalculating = "machine-1"::equals;
            script.runUntil("the failure", () -> script.getRun(1).lifecycle().hasFailure());

            String reason = script.getRun(1).lifecycle().failure();
            assertTrue(reason.contains("worker-0") && reason.contains("worker-1"), reason);
            assertEquals(-1, script.getRun(1).getCommittedTick());
        }
    }

    private static void assertCompletesBesideFault(
            boolean verifiesAll,
            int lastRightTick,
            int tickInterval,
            BiConsumer<TrackingEngine, Predicate<String>> injectFault) {
        Workload workload =
                verifiesAll ? Workload.getVariant(AUDIT_VARIANT) : Workload.getDefaultModeVariant(AUDIT_VARIANT);
        for (long seed = 1; seed <= Integer.getInteger("seedCount", 1); seed++) {
            try (var script = new ScriptedRun(seed, workload, 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
                script.runUntilTick(lastRightTick);
                injectFault.accept(
                        script.cluster.engine,
                        machine -> machine.equals("machine-1") && script.world.random.nextInt(tickInterval) == 0);
                script.finishRuns();

                assertFullyVerified(script.getRun(1));
                assertFalse(script.getRun(1).progress().discards().isEmpty());
            }
        }
    }

    private static void assertFailsWithoutPause(ScriptedRun script) {
        script.cluster.checker.isEnabled = false; // It rejects every failed run.
        script.cluster.engine.isThrowing = _ -> true;
        script.runUntil("the failure", () -> script.getRun(1).lifecycle().hasFailure());

        RunRecord run = script.getRun(1);
        assertTrue(run.lifecycle().failure().contains("Injected failure"), run.lifecycle()::failure);
        assertNeverPaused(run);
    }

    private static void assertNeverPaused(RunRecord run) {
        assertEquals(
                List.of(),
                run.activity().events().stream()
                        .filter(event -> event.type() == RunEvent.Type.PAUSE)
                        .toList());
    }

    private static void assertFullyVerified(RunRecord run) {
        assertEquals(RunState.COMPLETED, run.lifecycle().getState());
        assertEquals(OptionalInt.empty(), run.lifecycle().firstSuspectTick());
        assertEquals(run.getSpec().finalTick(), run.getVerifiedTick());
    }

    private static List<String> listNamedWorkers(RunRecord run, String verdict) {
        return run.activity().events().stream()
                .filter(event -> event.detail().contains(verdict))
                .map(RunEvent::worker)
                .toList();
    }

    private static ScriptedRun startRun(Workload workload, int machineCount) {
        return new ScriptedRun(1, workload, machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES);
    }
}
