package io.tickgraph.protocol.admission;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine with 4 run slots, 100 MiB of memory and 1,000 MiB of disk. */
class AdmissionTest {
    private static final long MIB = 1 << 20;

    private final StateFixture fixture = new StateFixture();
    private final RunTimers timers = new RunTimers();
    private final Map<Long, Long> diskBytesByRun = new TreeMap<>();
    private int scenarioVersion = ScenarioHistory.CURRENT_VERSION;
    private List<Integer> snapshotTicks = List.of();
    private long otherDiskBytes;
    private long nowNanos;

    @Test
    void sharesSlotsBetweenOwners() {
        IntStream.range(0, 6).forEach(_ -> submitRun("first", Priority.NORMAL, 1, 0));
        IntStream.range(0, 3).forEach(_ -> submitRun("second", Priority.NORMAL, 1, 0));
        scheduleRuns();
        Map<Long, QueueEntry> queue = scheduleRuns();
        assertActiveRuns(1, 2, 7, 8);
        assertEquals(
                List.of(1, 2, 3, 4, 5),
                Stream.of(3L, 9L, 4L, 5L, 6L)
                        .map(id -> getEntry(queue, id).position())
                        .toList());
        assertReason(queue, 3, "CPU");
    }

    @Test
    void oversizedRunSaysSoAndBlocksNobody() {
        submitRun(10);
        long oversizedId = submitRun(101);
        submitRun(10);
        assertReason(scheduleRuns(), oversizedId, "can never hold");
        assertActiveRuns(1, 3);
    }

    @Test
    void oversizedRunOnAnIdleClusterYieldsToALowerPriority() {
        long oversizedId = submitRun(101);
        scheduleRuns();
        stallRun(oversizedId, Stall.Resource.MEMORY);
        submitRun("", Priority.LOW, 10, 0);
        scheduleRuns();
        assertActiveRuns(2);
    }

    @Test
    void backfilledRunDoesNotDelayTheRunThatItOvertook() {
        submitRun(50);
        long largeId = submitRun(70);
        submitRun(30);
        assertReason(scheduleRuns(), largeId, "memory: the run needs 70 MiB, and 35 MiB");
        assertActiveRuns(1, 3);
        fixture.applyCommand(new Command.DeleteRun(1));
        scheduleRuns();
        assertActiveRuns(largeId);
    }

    @Test
    void stopsBackfillingWhileOnlyEndedRunsDelayTheFirstRun() {
        submitRun(30);
        scheduleRuns();
        fixture.applyCommand(new Command.CancelRun(1));
        long largeId = submitRun(70);
        long smallId = submitRun(30);
        assertReason(scheduleRuns(), smallId, "runs ahead");
        fixture.updateRun(1, new RunChange.Retire());
        scheduleRuns();
        assertActiveRuns(largeId);
    }

    @Test
    void highPriorityPreemptsTheFewestAndLowestRuns() {
        long lowId = submitRun("", Priority.LOW, 25, 0);
        submitRun(25);
        submitRun(25);
        scheduleRuns();
        fixture.updateRun(lowId, StateFixture.createCommit(0, 3));
        long highId = submitRun("", Priority.HIGH, 30, 0);
        scheduleRuns();
        assertActiveRuns(2, 3, highId);
        assertEquals(Lifecycle.Suspension.EXECUTORS, getSuspension(lowId));
        assertEquals(RunState.QUEUED, fixture.getRun(lowId).lifecycle().getState());
        fixture.updateRun(lowId, StateFixture.createCommit(4, 5));
        fixture.applyCommand(new Command.DeleteRun(highId));
        scheduleRuns();
        assertActiveRuns(1, 2, 3);
        assertEquals(3, fixture.getRun(lowId).getCommittedTick());
    }

    @Test
    void preemptsNothingIfThatWouldNotSuffice() {
        submitRun("", Priority.HIGH, 50, 0);
        submitRun(10);
        scheduleRuns();
        submitRun("", Priority.HIGH, 50, 0);
        scheduleRuns();
        assertActiveRuns(1, 2);
    }

    @Test
    void pausedRunYieldsItsMemoryAndStaysPaused() {
        submitRun(60);
        scheduleRuns();
        fixture.applyCommand(new Command.SetPaused(1, true));
        submitRun(60);
        scheduleRuns();
        assertActiveRuns(2);
        fixture.applyCommand(new Command.DeleteRun(2));
        scheduleRuns();
        assertEquals(RunState.PAUSED, fixture.getRun(1).lifecycle().getState());
    }

    @Test
    void resumedRunWaitsForTheSlotThatAnotherRunTook() {
        IntStream.range(0, 5).forEach(_ -> submitRun(1));
        scheduleRuns();
        fixture.applyCommand(new Command.SetPaused(2, true));
        scheduleRuns();
        fixture.applyCommand(new Command.SetPaused(2, false));
        assertReason(scheduleRuns(), 2, "CPU");
        assertActiveRuns(1, 3, 4, 5);
        fixture.applyCommand(new Command.DeleteRun(1));
        scheduleRuns();
        assertActiveRuns(2, 3, 4, 5);
    }

    @Test
    void stalledRunKeepsItsSlotUntilItIsPreempted() {
        IntStream.range(0, 5).forEach(_ -> submitRun(1));
        scheduleRuns();
        stallRun(2, Stall.Resource.INPUT);
        scheduleRuns();
        assertActiveRuns(1, 2, 3, 4);
        nowNanos += 60 * SECOND_NANOS;
        scheduleRuns();
        assertActiveRuns(1, 3, 4, 5);
    }

    @Test
    void recomputationOfAForkWaitsForASlotAtThePositionOfTheFork() {
        long parentId = submitRun(1);
        IntStream.range(0, 4).forEach(_ -> submitRun(1));
        scheduleRuns();
        fixture.updateRun(parentId, StateFixture.createCommit(0, 5));
        long forkId = fixture.state.nextRunId();
        fixture.applyCommand(new Command.SubmitRun(
                "fork", 0, fixture.getRun(parentId).getSpec(), 1, Optional.of(new Command.ForkPoint(parentId, 3))));
        long laterId = submitRun(1);
        fixture.applyCommand(Command.Recompute.createForSnapshot(forkId, 3));
        assertReason(scheduleRuns(), laterId + 1, "CPU");
        fixture.applyCommand(new Command.DeleteRun(2));
        scheduleRuns();
        assertActiveRuns(1, 3, 4, 5);
        fixture.applyCommand(new Command.DeleteRun(3));
        assertReason(scheduleRuns(), forkId, "recomputation");
        assertActiveRuns(1, 4, 5, laterId + 1);
    }

    @Test
    void exportsShareOneSpareSlot() {
        IntStream.range(0, 4).forEach(_ -> submitRun(1));
        scheduleRuns();
        fixture.updateRun(1, StateFixture.createCommit(0, 5));
        IntStream.range(1, 4).forEach(tick -> fixture.applyCommand(Command.Recompute.createForSnapshot(1, tick)));
        scheduleRuns();
        assertActiveRuns(1, 2, 3, 4, 5);
    }

    @Test
    void recoveryUsesTheSlotOfItsTarget() {
        IntStream.range(0, 5).forEach(_ -> submitRun(1));
        scheduleRuns();
        fixture.updateRun(1, StateFixture.createCommit(0, 3));
        stallRun(1, Stall.Resource.REPLICA);
        fixture.applyCommand(new Command.Recompute(new Submission.Recomputation(1, Submission.Goal.RECOVERY, 0), 3));
        scheduleRuns();
        nowNanos += 60 * SECOND_NANOS;
        scheduleRuns();
        assertActiveRuns(1, 2, 3, 4, 6);
        fixture.applyCommand(new Command.DeleteRun(2));
        scheduleRuns();
        assertActiveRuns(1, 3, 4, 5, 6);
    }

    @Test
    void reservesDiskThatRunsHaveNotWrittenYet() {
        IntStream.range(0, 3).forEach(_ -> submitRun("", Priority.NORMAL, 1, 120));
        assertReason(scheduleRuns(), 3, "disk");
        assertActiveRuns(1, 2);
        diskBytesByRun.putAll(Map.of(1L, 300 * MIB, 2L, 300 * MIB));
        fixture.applyCommand(new Command.SetPriority(3, Priority.HIGH));
        scheduleRuns();
        assertActiveRuns(1, 3);
        assertEquals(Lifecycle.Suspension.REPLICAS, getSuspension(2));
    }

    @Test
    void suspendsTheLaterOfTwoRunsThatLackMemory() {
        submitRun(40);
        submitRun(40);
        scheduleRuns();
        stallRun(1, Stall.Resource.MEMORY);
        stallRun(2, Stall.Resource.MEMORY);
        resolveOvercommitAfter(0);
        assertActiveRuns(1, 2);
        resolveOvercommitAfter(6);
        scheduleRuns();
        assertActiveRuns(1);
    }

    @Test
    void yieldsMemoryToRecomputationOfRecomputation() {
        submitRun(60);
        for (long targetId = 1; targetId <= 2; targetId++) {
            scheduleRuns();
            fixture.updateRun(targetId, StateFixture.createCommit(0, 3));
            stallRun(targetId, Stall.Resource.REPLICA);
            fixture.applyCommand(
                    new Command.Recompute(new Submission.Recomputation(targetId, Submission.Goal.RECOVERY, 0), 3));
        }
        scheduleRuns();
        assertActiveRuns(3);
    }

    @Test
    void recoveryIsNotPreemptedByTheRunThatItOvertook() {
        long targetId = submitRun(60);
        scheduleRuns();
        fixture.updateRun(targetId, StateFixture.createCommit(0, 3));
        stallRun(targetId, Stall.Resource.REPLICA);
        fixture.applyCommand(Command.Recompute.createForSnapshot(targetId, 2));
        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(targetId, Submission.Goal.RECOVERY, 0), 3));
        for (int round = 0; round < 3; round++) {
            scheduleRuns();
            assertActiveRuns(3);
        }
    }

    @Test
    void suspendsTargetOfAdmittedRecoveryThatLacksMemory() {
        long targetId = submitRun(40);
        scheduleRuns();
        fixture.updateRun(targetId, StateFixture.createCommit(0, 3));
        stallRun(targetId, Stall.Resource.REPLICA);
        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(targetId, Submission.Goal.RECOVERY, 0), 3));
        scheduleRuns();
        resolveOvercommitAfter(6);
        assertActiveRuns(1, 2);
        stallRun(2, Stall.Resource.MEMORY);
        resolveOvercommitAfter(0);
        resolveOvercommitAfter(6);
        scheduleRuns();
        assertActiveRuns(2);
    }

    @Test
    void completedRunYieldsMemoryToItsRecovery() {
        long runId = submitRun(60);
        scheduleRuns();
        fixture.updateRun(runId, StateFixture.createCommit(0, 10), new RunChange.Complete());
        stallRun(runId, Stall.Resource.REPLICA);
        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(runId, Submission.Goal.RECOVERY, 0), 10));
        scheduleRuns();
        assertActiveRuns(2);
    }

    @Test
    void stopsRunThatOutgrowsItsDiskReservationAndResumesItLast() {
        submitRun(1);
        submitRun("", Priority.NORMAL, 1, 100);
        scheduleRuns();
        diskBytesByRun.put(1L, 500 * MIB);
        resolveOvercommitAfter(1);
        assertActiveRuns(1, 2);
        diskBytesByRun.put(1L, 900 * MIB);
        resolveOvercommitAfter(1);
        assertEquals(Lifecycle.Suspension.EXECUTORS, getSuspension(1));
        stallRun(2, Stall.Resource.DISK);
        resolveOvercommitAfter(1);
        resolveOvercommitAfter(6);
        assertEquals(Lifecycle.Suspension.REPLICAS, getSuspension(1));
        diskBytesByRun.clear();
        resolveOvercommitAfter(20);
        assertReason(scheduleRuns(), 1, "disk");
        fixture.applyCommand(new Command.DeleteRun(2));
        scheduleRuns();
        assertActiveRuns(1);
    }

    @Test
    void runsThatWereSuspendedForDiskDoNotDeadlockBesideAnEndlessRun() {
        IntStream.range(0, 2).forEach(_ -> submitRun(1));
        submitRun("", Priority.NORMAL, 1, 20);
        scheduleRuns();
        diskBytesByRun.putAll(Map.of(1L, 490 * MIB, 2L, 490 * MIB));
        IntStream.range(0, 3).forEach(_ -> resolveOvercommitAfter(20));
        assertActiveRuns(3);
        scheduleRuns();
        assertActiveRuns(1, 3);
        assertEquals(Lifecycle.Suspension.REPLICAS, getSuspension(2));
    }

    @Test
    void dropsFinalSnapshotOfAFinishedRunOnlyUnderDiskPressure() {
        long finishedId = finishRun(300, new RunChange.Retire());
        long runId = submitRun(1);
        scheduleRuns();
        for (long sizeMib : new long[] {300, 400}) {
            assertEquals(1, fixture.getRun(finishedId).artifacts().snapshots().size());
            diskBytesByRun.put(runId, sizeMib * MIB);
            resolveOvercommitAfter(1);
        }
        assertEquals(List.of(), fixture.getRun(finishedId).artifacts().snapshots());
    }

    /** The free space exceeds the run's estimate, and each snapshot is too small to be dropped without a stall. */
    @Test
    void dropsSnapshotsUntilAStalledRunResumes() {
        IntStream.range(0, 60).forEach(_ -> finishRun(10, new RunChange.Retire()));
        long runId = submitRun("", Priority.NORMAL, 1, 20);
        scheduleRuns();
        resolveOvercommitAfter(20);
        assertEquals(60, countSnapshots());
        stallRun(runId, Stall.Resource.DISK);
        resolveOvercommitAfter(0);
        resolveOvercommitAfter(6);
        assertEquals(51, countSnapshots(), "The run's replicas need 89 MiB");
        resolveOvercommitAfter(1);
        assertEquals(51, countSnapshots());
        resolveOvercommitAfter(10);
        assertEquals(42, countSnapshots());
        fixture.updateRun(runId, new RunChange.SetStall(Optional.empty()));
        resolveOvercommitAfter(20);
        assertEquals(42, countSnapshots());
    }

    @Test
    void dropsSnapshotsForAWaitingRunWhoseStateExceedsTheFreeSpace() {
        finishRun(900, new RunChange.Retire());
        submitRun(1);
        scheduleRuns();
        submitRun("", Priority.NORMAL, 1, 200);
        resolveOvercommitAfter(20);
        assertEquals(0, countSnapshots());
    }

    @Test
    void dropsBackupOfACancelledRunForAWaitingRun() {
        long cancelledId = startRunWithTwoBackups(450 * MIB);
        otherDiskBytes += 900 * MIB;
        submitRun(1);
        scheduleRuns();
        submitRun("", Priority.NORMAL, 1, 200);
        resolveOvercommitAfter(20);
        assertEquals(2, countSnapshots(), "A live run keeps its backups");

        fixture.applyCommand(new Command.CancelRun(cancelledId));
        fixture.updateRun(cancelledId, new RunChange.Retire());
        resolveOvercommitAfter(20);
        assertEquals(0, countSnapshots());
    }

    @Test
    void dropsOnlyTheOlderBackupIfThatEndsTheDiskPressure() {
        long cancelledId = startRunWithTwoBackups(50 * MIB);
        fixture.applyCommand(new Command.CancelRun(cancelledId));
        fixture.updateRun(cancelledId, new RunChange.Retire());
        otherDiskBytes += 100 * MIB;
        resolveOvercommitAfter(20);
        assertEquals(2, countSnapshots(), "100 MiB are less than a fifth of the disk");

        long liveId = submitRun(1);
        scheduleRuns();
        diskBytesByRun.put(liveId, 470 * MIB);
        resolveOvercommitAfter(20);
        assertEquals(1, countSnapshots(), "The older backup frees enough");
        assertEquals(
                7,
                fixture.getRun(cancelledId).artifacts().snapshots().getFirst().getTick());
    }

    private long startRunWithTwoBackups(long backupBytes) {
        long runId = submitRun("", Priority.NORMAL, 1, 1);
        scheduleRuns();
        for (int firstTick : new int[] {0, 4}) {
            var commit = (RunChange.Commit) StateFixture.createCommit(firstTick, firstTick + 3);
            var blobs = List.of(new BlobRef(String.valueOf(firstTick).repeat(64), backupBytes));
            var backup = new Artifacts.Snapshot(commit.frontier(), blobs, true, (1 + firstTick) * SECOND_NANOS);
            fixture.updateRun(runId, commit, new RunChange.AddSnapshot(backup));
        }
        return runId;
    }

    @Test
    void thinsAutomaticSnapshotsAsFreeSpaceShrinksAndEndedRunsFirst() {
        long liveId = submitRun(1);
        long endedId = submitRun(1);
        scheduleRuns();
        int[] executionMinutes = {10, 20, 21, 40};
        for (long runId : new long[] {liveId, endedId}) {
            for (int tick = 0; tick < executionMinutes.length; tick++) {
                var commit = (RunChange.Commit) StateFixture.createCommit(tick, tick);
                var blobs = List.of(new BlobRef((runId + "" + tick).repeat(32), 20 * MIB));
                var snapshot = new Artifacts.Snapshot(
                        commit.frontier(), blobs, false, 60 * SECOND_NANOS * executionMinutes[tick]);
                fixture.updateRun(runId, commit, new RunChange.AddSnapshot(snapshot));
            }
        }
        fixture.applyCommand(new Command.CancelRun(endedId));
        fixture.updateRun(endedId, new RunChange.Retire());
        otherDiskBytes = 160 * MIB;
        resolveOvercommitAfter(20);
        assertEquals(8, countSnapshots(), "160 MiB are less than a fifth of the disk");

        otherDiskBytes += 650 * MIB;
        resolveOvercommitAfter(20);
        assertEquals(List.of(), fixture.getRun(endedId).listAutomaticSnapshots());
        assertEquals(
                List.of(0, 2, 3),
                fixture.getRun(liveId).listAutomaticSnapshots().stream()
                        .map(Artifacts.Snapshot::getTick)
                        .toList());
    }

    @Test
    void keepsSnapshotsThatThisReleaseMayNotReproduce() {
        finishRun(300, new RunChange.ReportFault(5, "A replay differs"));
        scenarioVersion = ScenarioHistory.THIRD_VERSION;
        long storedId = finishRun(300, new RunChange.Retire());
        scenarioVersion = ScenarioHistory.CURRENT_VERSION;
        long forkId = fixture.startRun(fixture.submitRun(Optional.of(new Command.ForkPoint(storedId, 10))));
        fixture.updateRun(forkId, new RunChange.Complete(), new RunChange.Retire());
        long runId = submitRun("", Priority.NORMAL, 1, 150);
        scheduleRuns();
        stallRun(runId, Stall.Resource.DISK);
        IntStream.range(0, 3).forEach(_ -> resolveOvercommitAfter(20));
        assertEquals(3, countSnapshots());
    }

    @ParameterizedTest
    @CsvSource({"5, REPLICAS", "4, REPLICAS", "3, NONE"})
    void discardsReplicasForAHigherPriorityOnlyUnderCurrentRules(int version, Lifecycle.Suspension expected) {
        scenarioVersion = version;
        long runId = submitRun("", Priority.NORMAL, 1, 300);
        scheduleRuns();
        fixture.updateRun(runId, StateFixture.createCommit(0, 3));
        diskBytesByRun.put(runId, 600 * MIB);
        submitRun("", Priority.HIGH, 1, 300);
        scheduleRuns();
        assertEquals(expected, getSuspension(runId));
    }

    @ParameterizedTest
    @CsvSource({"5, REPLICAS", "4, REPLICAS", "3, EXECUTORS"})
    void discardsReplicasForAStalledRunOnlyUnderCurrentRules(int version, Lifecycle.Suspension expected) {
        scenarioVersion = version;
        long runId = submitRun(1);
        long stalledId = submitRun("", Priority.NORMAL, 1, 100);
        scheduleRuns();
        fixture.updateRun(runId, StateFixture.createCommit(0, 3));
        diskBytesByRun.put(runId, 900 * MIB);
        stallRun(stalledId, Stall.Resource.DISK);
        IntStream.range(0, 3).forEach(_ -> resolveOvercommitAfter(6));
        assertEquals(expected, getSuspension(runId));
    }

    @Test
    void preemptsOneOfTwoRunsWhoseSpillFilesFillTheDisk() {
        assertTrue(countPreemptionsWhileSpillFilesFillTheDisk() > 0);
    }

    /** The scheduler treats a run from before release 0.3.0 like a sampled jar. */
    @Test
    void preemptsOneOfTwoIrreproducibleRunsWhoseSpillFilesFillTheDisk() {
        scenarioVersion = ScenarioHistory.THIRD_VERSION;
        assertTrue(countPreemptionsWhileSpillFilesFillTheDisk() > 0, "Neither run was pre-empted");
        assertTrue(fixture.state.runs().stream()
                .noneMatch(run -> run.lifecycle().suspension() == Lifecycle.Suspension.REPLICAS));
    }

    /** Two runs have committed tick 4, and are stalled for 130 s with the spill files of tick 5. */
    private long countPreemptionsWhileSpillFilesFillTheDisk() {
        List<Long> runIds = List.of(submitRun(1), submitRun(1));
        scheduleRuns();
        diskBytesByRun.putAll(Map.of(1L, 690 * MIB, 2L, 280 * MIB));
        for (long runId : runIds) {
            fixture.updateRun(runId, StateFixture.createCommit(0, 4));
            stallRun(runId, Stall.Resource.DISK);
        }
        runSchedulerFor(130);
        return runIds.stream().mapToLong(this::countPreemptions).sum();
    }

    @ParameterizedTest
    @CsvSource({"5, REPLICAS", "4, REPLICAS", "3, EXECUTORS"})
    void preemptsTheLaterOfTwoRunsThatFillTheDiskWithinTheirReservations(int version, Lifecycle.Suspension expected) {
        scenarioVersion = version;
        submitRun("", Priority.NORMAL, 1, 120);
        submitRun("", Priority.NORMAL, 1, 120);
        stallTwoRunsWithinReservations(390);
        assertActiveRuns(1);
        assertEquals(expected, getSuspension(2));
    }

    @ParameterizedTest
    @CsvSource({"NORMAL, 2", "HIGH, 1"})
    void prefersAReproducibleRunOfTheSamePriorityToEndADiskDeadlock(Priority firstPriority, long expectedActiveId) {
        submitRun("", firstPriority, 1, 120);
        scenarioVersion = ScenarioHistory.THIRD_VERSION;
        submitRun("", Priority.NORMAL, 1, 120);
        stallTwoRunsWithinReservations(390);
        assertActiveRuns(expectedActiveId);
    }

    @Test
    void keepsRunsWithinTheirReservationsThatStallBesideFreeSpace() {
        submitRun("", Priority.NORMAL, 1, 120);
        submitRun("", Priority.NORMAL, 1, 120);
        stallTwoRunsWithinReservations(0);
        assertEquals(0, countPreemptions(1) + countPreemptions(2));
    }

    /** Stored data takes {@code storedMib} after the admission of runs 1 and 2, which then stall for 30 s with 300 MiB each. */
    private void stallTwoRunsWithinReservations(long storedMib) {
        scheduleRuns();
        assertActiveRuns(1, 2);
        otherDiskBytes = storedMib * MIB;
        for (long runId = 1; runId <= 2; runId++) {
            diskBytesByRun.put(runId, 300 * MIB);
            fixture.updateRun(runId, StateFixture.createCommit(0, 1));
            stallRun(runId, Stall.Resource.DISK);
        }
        runSchedulerFor(30);
    }

    @Test
    void stopsRunWhoseOutputsFillTheDisk() {
        submitRun(1);
        scheduleRuns();
        otherDiskBytes = 850 * MIB;
        fixture.updateRun(1, new RunChange.SealOutputs(0, 0, List.of(new BlobRef("1".repeat(64), otherDiskBytes))));
        resolveOvercommitAfter(1);
        resolveOvercommitAfter(20);
        assertReason(scheduleRuns(), 1, "output tables");
        submitRun(1);
        scheduleRuns();
        assertActiveRuns(2);
    }

    @Test
    void keepsFinalSnapshotThatTheScenarioRequests() {
        snapshotTicks = List.of(10);
        finishRun(300, new RunChange.Retire());
        long runId = submitRun(1);
        scheduleRuns();
        diskBytesByRun.put(runId, 400 * MIB);
        resolveOvercommitAfter(20);
        assertEquals(1, countSnapshots());
    }

    /** A state of 900 MiB passes admission, but its replica exceeds the disk. */
    @ParameterizedTest
    @CsvSource({"HIGH, 100", "NORMAL, 900"})
    void keepsReplicasBesideAStalledRunThatIsLowerOrCannotFit(Priority priority, long stalledStateMib) {
        long runId = submitRun("", priority, 1, 0);
        long stalledId = submitRun("", Priority.NORMAL, 1, stalledStateMib);
        scheduleRuns();
        assertActiveRuns(runId, stalledId);
        diskBytesByRun.put(runId, 50 * MIB);
        stallRun(stalledId, Stall.Resource.DISK);
        IntStream.range(0, 3).forEach(_ -> resolveOvercommitAfter(6));
        assertEquals(Lifecycle.Suspension.NONE, getSuspension(runId));
    }

    @ParameterizedTest
    @CsvSource({"MEMORY, 0", "DISK, 50"})
    void suspendsARunOnlyOnceForAStallThatPersists(Stall.Resource resource, long usedDiskMib) {
        long stalledId = submitRun("", Priority.HIGH, 1, 0);
        long runId = submitRun(1);
        scheduleRuns();
        diskBytesByRun.put(runId, usedDiskMib * MIB);
        stallRun(stalledId, resource);
        runSchedulerFor(50);
        assertEquals(1, countPreemptions(runId));
        assertActiveRuns(stalledId, runId);

        fixture.updateRun(stalledId, StateFixture.createCommit(0, 3));
        runSchedulerFor(2);
        assertEquals(2, countPreemptions(runId), "A stall at a later tick may have another cause");
    }

    @Test
    void suspendsNothingForARunThatStalledOnAnIdleCluster() {
        long stalledId = submitRun("", Priority.HIGH, 1, 0);
        scheduleRuns();
        stallRun(stalledId, Stall.Resource.MEMORY);
        runSchedulerFor(62);
        long runId = submitRun(1);
        runSchedulerFor(30);
        assertEquals(0, countPreemptions(runId));
    }

    @ParameterizedTest
    @CsvSource({"MEMORY", "DISK", "INPUT", "MACHINE"})
    void runsThatAlwaysStallDoNotStarveALowerPriority(Stall.Resource resource) {
        List<Long> stallingIds = List.of(submitRun("", Priority.HIGH, 60, 0), submitRun("", Priority.HIGH, 60, 0));
        long runId = submitRun(60);
        for (int second = 0; second < 300; second++) {
            runSchedulerFor(1);
            stallingIds.stream()
                    .filter(id -> fixture.getRun(id).lifecycle().isActive())
                    .forEach(id -> stallRun(id, resource));
        }
        assertActiveRuns(runId);
        assertEquals(0, countPreemptions(runId));
    }

    @Test
    void runRegainsItsPriorityWhenItsStallEnds() {
        long highId = submitRun("", Priority.HIGH, 60, 0);
        scheduleRuns();
        fixture.applyCommand(new Command.SetPaused(highId, true));
        stallRun(highId, Stall.Resource.MACHINE);
        runSchedulerFor(70);
        fixture.updateRun(highId, new RunChange.SetStall(Optional.empty()));
        runSchedulerFor(1);
        long lowId = submitRun("", Priority.LOW, 60, 0);
        runSchedulerFor(1);
        assertActiveRuns(lowId);
        fixture.applyCommand(new Command.SetPaused(highId, false));
        runSchedulerFor(1);
        assertActiveRuns(highId);
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK", "MACHINE"})
    void preemptedRunIsRetriedOnceWhenAnotherRunCommitsAgain(Stall.Resource resource) {
        long highId = submitRun("", Priority.HIGH, 60, 0);
        long lowId = submitRun("", Priority.LOW, 60, 0);
        for (int tick = 0; tick < 2; tick++) {
            scheduleRuns();
            stallRun(highId, resource);
            runSchedulerFor(62);
            assertActiveRuns(lowId);
            fixture.updateRun(lowId, StateFixture.createCommit(tick, tick));
            runSchedulerFor(1);
            assertActiveRuns(tick == 0 ? highId : lowId);
        }
    }

    @Test
    void preemptedRunIsRetriedWhenStoredDataIsDeleted() {
        long highId = submitRun("", Priority.HIGH, 60, 0);
        long lowId = submitRun("", Priority.LOW, 60, 0);
        otherDiskBytes = 800 * MIB;
        scheduleRuns();
        stallRun(highId, Stall.Resource.DISK);
        runSchedulerFor(90);
        assertActiveRuns(lowId);
        otherDiskBytes = 0;
        runSchedulerFor(2);
        assertActiveRuns(highId);
    }

    @Test
    void preemptedRunIsRetriedWhenItsInputsReturn() {
        long highId = submitRun("", Priority.HIGH, 60, 0);
        long lowId = submitRun("", Priority.LOW, 60, 0);
        scheduleRuns();
        stallRun(highId, Stall.Resource.INPUT);
        runSchedulerFor(62);
        for (boolean hasInputs : List.of(false, true)) {
            timers.retryRunsWithInputs(fixture.state, _ -> hasInputs);
            scheduleRuns();
            assertActiveRuns(hasInputs ? highId : lowId);
        }
    }

    @Test
    void preemptedRunIsRetriedAfterADelayThatDoubles() {
        long highId = submitRun("", Priority.HIGH, 60, 0);
        long lowId = submitRun("", Priority.LOW, 60, 0);
        scheduleRuns();
        for (int delaySeconds : List.of(300, 600)) {
            stallRun(highId, Stall.Resource.MEMORY);
            runSchedulerFor(60 + delaySeconds - 5);
            assertActiveRuns(lowId);
            runSchedulerFor(10);
            assertActiveRuns(highId);
        }
    }

    @Test
    void helpsTheSecondStalledRunIfTheFirstCannotBeHelped() {
        long firstId = submitRun("", Priority.HIGH, 1, 0);
        scheduleRuns();
        stallRun(firstId, Stall.Resource.MEMORY);
        runSchedulerFor(62);
        long secondId = submitRun(1);
        scheduleRuns();
        stallRun(secondId, Stall.Resource.MEMORY);
        runSchedulerFor(8);
        assertActiveRuns(secondId);
    }

    @Test
    void backfilledRunYieldsToEveryRunThatItOvertook() {
        submitRun(50);
        submitRun(50);
        long largeId = submitRun(70);
        submitRun(30);
        scheduleRuns();
        assertActiveRuns(1, 4);
        fixture.applyCommand(new Command.DeleteRun(1));
        scheduleRuns();
        assertActiveRuns(2, 4);
        fixture.applyCommand(new Command.DeleteRun(2));
        scheduleRuns();
        assertActiveRuns(largeId);
    }

    @Test
    void backfilledRunDoesNotYieldToOlderRunsThatWereBehindIt() {
        submitRun("alice", Priority.NORMAL, 40, 1);
        submitRun("alice", Priority.NORMAL, 40, 1);
        scheduleRuns();
        submitRun("alice", Priority.NORMAL, 40, 1);
        submitRun("bob", Priority.NORMAL, 90, 1);
        long smallId = submitRun("carol", Priority.NORMAL, 40, 1);
        fixture.applyCommand(new Command.DeleteRun(1));
        for (int round = 0; round < 3; round++) {
            scheduleRuns();
            assertActiveRuns(2, smallId);
        }
    }

    @Test
    void backfilledRunYieldsToTheFirstRunIfTheOvertakenOneStaysQueued() {
        submitRun(50);
        long overtakenId = submitRun(70);
        long largeId = submitRun(70);
        submitRun(30);
        scheduleRuns();
        assertActiveRuns(1, 4);
        fixture.applyCommand(new Command.SetPriority(overtakenId, Priority.LOW));
        fixture.applyCommand(new Command.DeleteRun(1));
        scheduleRuns();
        assertActiveRuns(largeId);
    }

    @Test
    void runThatPreemptedALowerPriorityYieldsToTheRunThatItOvertook() {
        submitRun(50);
        submitRun("", Priority.LOW, 30, 0);
        scheduleRuns();
        long largeId = submitRun(80);
        long smallId = submitRun(20);
        scheduleRuns();
        assertActiveRuns(1, smallId);
        fixture.applyCommand(new Command.DeleteRun(1));
        scheduleRuns();
        assertActiveRuns(largeId);
    }

    @Test
    void namesTheResourceThatPreemptionWouldNotFree() {
        submitRun(60);
        IntStream.range(0, 3).forEach(_ -> submitRun("", Priority.LOW, 1, 0));
        scheduleRuns();
        long waitingId = submitRun(60);
        assertReason(scheduleRuns(), waitingId, "memory: the run needs 60 MiB, and 25 MiB");
        assertActiveRuns(1, 2, 3, 4);
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPSHOT", "OUTPUTS"})
    void recomputationPreemptsATargetBesideWhichItCannotFit(Submission.Goal goal) {
        long targetId = submitRun(60);
        scheduleRuns();
        fixture.updateRun(targetId, StateFixture.createCommit(0, 3));
        fixture.applyCommand(new Command.Recompute(new Submission.Recomputation(targetId, goal, 0), 2));
        runSchedulerFor(20);
        assertActiveRuns(2);
        assertEquals(Lifecycle.Suspension.EXECUTORS, getSuspension(targetId));
        assertEquals(1, countPreemptions(targetId));
        fixture.applyCommand(new Command.DeleteRun(2));
        scheduleRuns();
        assertActiveRuns(targetId);
    }

    @Test
    void targetResumesAfterItsExportAheadOfOtherOwners() {
        long targetId = submitRun("ann", Priority.NORMAL, 60, 0);
        long smallId = submitRun("ann", Priority.NORMAL, 10, 0);
        scheduleRuns();
        submitRun("bob", Priority.NORMAL, 60, 0);
        fixture.updateRun(targetId, StateFixture.createCommit(0, 3));
        long exportId = fixture.state.nextRunId();
        fixture.applyCommand(Command.Recompute.createForSnapshot(targetId, 2));
        runSchedulerFor(20);
        assertActiveRuns(smallId, exportId);
        fixture.applyCommand(new Command.DeleteRun(exportId));
        scheduleRuns();
        assertActiveRuns(targetId, smallId);
    }

    @Test
    void pausedRunYieldsToABlockedEvacuation() {
        long pausedId = submitRun(30);
        long runningId = submitRun(30);
        long evacuatedId = submitRun(20);
        scheduleRuns();
        fixture.applyCommand(new Command.SetPaused(pausedId, true));
        runSchedulerFor(30);
        fixture.updateRun(evacuatedId, new RunChange.SetLayout(List.of("worker"), List.of(), "", 1, true, List.of()));
        runSchedulerFor(15);
        assertActiveRuns(pausedId, runningId, evacuatedId);
        runSchedulerFor(30);
        assertActiveRuns(runningId, evacuatedId);
    }

    @Test
    void eventOfTargetNamesItsOwnRecomputation() {
        long targetId = submitRun(60);
        scheduleRuns();
        fixture.updateRun(targetId, StateFixture.createCommit(0, 3));
        fixture.applyCommand(Command.Recompute.createForSnapshot(targetId, 2));
        scheduleRuns();
        assertEquals(
                "Pre-empted for an export, repair or recovery of this run",
                fixture.getRun(targetId).activity().events().getLast().detail());
    }

    @Test
    void exportWaitsForOtherRunsIfItFitsBesideItsTarget() {
        long targetId = submitRun(40);
        submitRun(40);
        scheduleRuns();
        fixture.updateRun(targetId, StateFixture.createCommit(0, 3));
        fixture.applyCommand(Command.Recompute.createForSnapshot(targetId, 2));
        scheduleRuns();
        assertActiveRuns(1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 60})
    void exportThatAlwaysStallsPreemptsItsTargetOnce(int memoryMib) {
        long targetId = submitRun(memoryMib);
        scheduleRuns();
        fixture.updateRun(targetId, StateFixture.createCommit(0, 3));
        fixture.applyCommand(Command.Recompute.createForSnapshot(targetId, 2));
        for (int second = 0; second < 300; second++) {
            runSchedulerFor(1);
            if (fixture.getRun(2).lifecycle().isActive()) {
                stallRun(2, Stall.Resource.MEMORY);
            }
        }
        assertEquals(1, countPreemptions(targetId));
        assertTrue(fixture.getRun(targetId).lifecycle().isActive());
    }

    /** The paused run's files must stay. They leave room for the other run's replica, but not for its reservation. */
    @Test
    void pausedRunYieldsToARunThatOnlyAnIdleClusterAdmits() {
        long pausedId = submitRun("", Priority.NORMAL, 1, 300);
        scheduleRuns();
        fixture.updateRun(pausedId, StateFixture.createCommit(0, 3));
        diskBytesByRun.put(pausedId, 500 * MIB);
        fixture.applyCommand(new Command.SetPaused(pausedId, true));
        long runId = submitRun("", Priority.NORMAL, 1, 200);
        scheduleRuns();
        assertActiveRuns(runId);
        assertEquals(Lifecycle.Suspension.EXECUTORS, getSuspension(pausedId));
    }

    @Test
    void admitsTwoCopiesIfTheThirdDiskCouldNeverHoldOne() {
        submitRun(1);
        scheduleRuns();
        RunSpec spec = createSpec(1, 100);
        fixture.applyCommand(new Command.SubmitRun("replicated", 0, spec, 3, Optional.empty()));
        scheduleRunsOnDisks(2000, 1999, 110);
        assertActiveRuns(1, 2);
    }

    /** Each estimate exceeds the disks. The third disk is still freeing the files of an earlier run. */
    @Test
    void admitsOneOfTwoLargeRunsWhileOnlyTwoDisksHaveSpace() {
        RunSpec spec = createSpec(1, 10).withTickLogBytes(200 * MIB);
        for (String requestId : List.of("first", "second")) {
            fixture.applyCommand(new Command.SubmitRun(requestId, 0, spec, 3, Optional.empty()));
        }
        scheduleRunsOnDisks(850, 849, 200);
        assertActiveRuns(1);
    }

    private void scheduleRunsOnDisks(long... freeMibs) {
        List<WorkerView> workers = LongStream.of(freeMibs)
                .mapToObj(diskMib -> new WorkerView(
                        new NodeIdentity("worker-" + diskMib, "machine-" + diskMib, "address", 1),
                        true,
                        new WorkerCapacity(1, 100 * MIB, 100 * MIB, MIB, MIB, diskMib * MIB, 1, 0, List.of())))
                .toList();
        AdmissionPlanner.planAdmissions(fixture.state, workers, timers, (_, _) -> List.of("worker-" + freeMibs[0]), 0)
                .commandsByRun()
                .values()
                .forEach(fixture::applyCommand);
    }

    @Test
    void runWaitsIfTheUnreservedDiskSufficesOnlyInTotal() {
        submitRun(1);
        scheduleRuns();
        fixture.applyCommand(new Command.SubmitRun("replicated", 0, createSpec(1, 100), 3, Optional.empty()));
        List<WorkerView> workers = IntStream.range(0, 12)
                .mapToObj(index -> new WorkerView(
                        new NodeIdentity("worker-" + index, "machine-" + index, "address", 1),
                        true,
                        new WorkerCapacity(
                                1,
                                100 * MIB,
                                100 * MIB,
                                MIB,
                                MIB,
                                200 * MIB,
                                1,
                                0,
                                List.of(new WorkerCapacity.RunUsage(1, 0, 800 * MIB, 0)))))
                .toList();
        AdmissionPlanner.Plan plan =
                AdmissionPlanner.planAdmissions(fixture.state, workers, timers, (_, _) -> List.of("worker-0"), 0);
        assertReason(plan.entriesByRun(), 2, "do not fit into the unreserved disk space");
    }

    @Test
    void saysIfTheUnreservedMemorySufficesOnlyInTotal() {
        IntStream.range(0, 3).forEach(_ -> submitRun(60));
        List<WorkerView> workers = Stream.of("a", "b", "c")
                .map(name -> new WorkerView(
                        new NodeIdentity(name, name, name, 1),
                        true,
                        new WorkerCapacity(1, 100 * MIB, 100 * MIB, MIB, MIB, 1000 * MIB, 1, 0, List.of())))
                .toList();
        long waitingId = submitRun(60);
        AdmissionPlanner.Plan plan = AdmissionPlanner.planAdmissions(
                fixture.state,
                workers,
                timers,
                (_, run) -> List.of(workers.get((int) run.id() - 1).identity().name()),
                0);
        assertReason(plan.entriesByRun(), waitingId, "its shards do not fit");
    }

    private void runSchedulerFor(int durationSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            resolveOvercommitAfter(1);
            scheduleRuns();
        }
    }

    private long countPreemptions(long runId) {
        return fixture.getRun(runId).activity().events().stream()
                .filter(event -> event.type() == RunEvent.Type.PREEMPTION)
                .count();
    }

    /** Completes a run whose final snapshot has {@code sizeMib}, and retires it with {@code retirement}. */
    private long finishRun(long sizeMib, RunChange retirement) {
        long runId = submitRun("", Priority.NORMAL, 1, sizeMib);
        scheduleRuns();
        otherDiskBytes += sizeMib * MIB;
        var commit = (RunChange.Commit) StateFixture.createCommit(0, 10);
        var snapshot = new Artifacts.Snapshot(commit.frontier(), List.of(new BlobRef("1".repeat(64), sizeMib * MIB)));
        fixture.updateRun(runId, commit, new RunChange.Complete(), new RunChange.AddSnapshot(snapshot), retirement);
        return runId;
    }

    private int countSnapshots() {
        return fixture.state.runs().stream()
                .mapToInt(run -> run.artifacts().snapshots().size())
                .sum();
    }

    private long submitRun(long memoryMib) {
        return submitRun("", Priority.NORMAL, memoryMib, 0);
    }

    private long submitRun(String owner, Priority priority, long memoryMib, long stateMib) {
        long runId = fixture.state.nextRunId();
        fixture.applyCommand(new Command.SubmitRun(
                "request-" + runId,
                0,
                createSpec(memoryMib, stateMib),
                1,
                Optional.empty(),
                new RunLabels("", owner, priority)));
        return runId;
    }

    private RunSpec createSpec(long memoryMib, long stateMib) {
        return new RunSpec(
                "graph",
                "{\"ancestors\":[{\"format_version\":0}],\"format_version\":" + scenarioVersion + "}",
                Optional.empty(),
                new byte[0],
                10,
                snapshotTicks,
                VerificationPolicy.SAMPLED,
                new long[] {stateMib * MIB},
                new long[] {memoryMib * MIB},
                Optional.empty(),
                stateMib * MIB / 20,
                new byte[0]);
    }

    private List<WorkerView> listWorkers() {
        long usedBytes = otherDiskBytes
                + diskBytesByRun.values().stream().mapToLong(Long::longValue).sum();
        List<WorkerCapacity.RunUsage> usages = diskBytesByRun.entrySet().stream()
                .map(entry -> new WorkerCapacity.RunUsage(entry.getKey(), 0, entry.getValue(), 0))
                .toList();
        var capacity = new WorkerCapacity(1, 100 * MIB, 100 * MIB, MIB, MIB, 1000 * MIB - usedBytes, 1, 0, usages);
        return List.of(new WorkerView(new NodeIdentity("worker", "machine", "address", 1), true, capacity));
    }

    private Map<Long, QueueEntry> scheduleRuns() {
        timers.advanceTime(fixture.state, nowNanos);
        AdmissionPlanner.Plan plan =
                AdmissionPlanner.planAdmissions(fixture.state, listWorkers(), timers, (_, _) -> List.of("worker"), 0);
        plan.commandsByRun().values().forEach(fixture::applyCommand);
        return plan.entriesByRun();
    }

    private void resolveOvercommitAfter(int delaySeconds) {
        nowNanos += delaySeconds * SECOND_NANOS;
        timers.advanceTime(fixture.state, nowNanos);
        new OvercommitResolver(fixture.state, listWorkers(), timers, 0)
                .planCommand()
                .ifPresent(fixture::applyCommand);
    }

    private void stallRun(long runId, Stall.Resource resource) {
        fixture.updateRun(runId, new RunChange.SetStall(Optional.of(new Stall(resource, "shortage"))));
    }

    private Lifecycle.Suspension getSuspension(long runId) {
        return fixture.getRun(runId).lifecycle().suspension();
    }

    private void assertActiveRuns(long... expectedIds) {
        assertEquals(
                LongStream.of(expectedIds).boxed().toList(),
                fixture.state.runs().stream()
                        .filter(run -> run.lifecycle().isActive())
                        .map(RunRecord::id)
                        .toList());
    }

    private static QueueEntry getEntry(Map<Long, QueueEntry> queue, long runId) {
        return Objects.requireNonNull(queue.get(runId));
    }

    private static void assertReason(Map<Long, QueueEntry> queue, long runId, String expectedText) {
        String reason = getEntry(queue, runId).reason();
        assertTrue(reason.contains(expectedText), reason);
    }
}
