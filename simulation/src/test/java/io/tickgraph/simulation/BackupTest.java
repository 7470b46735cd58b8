package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.storage.BlobFiles;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs on slow workers, which execute for several minutes. */
class BackupTest {
    /** Four shards, 390 ticks and output rows. */
    private static final int VARIANT = 3;

    private static final int LOSS_TICK = 300;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void boundsRecoveryTimeAfterLossOfAllWorkerDisks(int seed) {
        try (ScriptedRun run = createSlowRun(seed)) {
            run.runUntilTick(LOSS_TICK);
            long lossNanos = run.world.queue.getNanos();
            assertTrue(lossNanos > 120 * SECOND_NANOS, "lossNanos=" + lossNanos);
            for (Host worker : run.cluster.workers) {
                worker.kill();
                worker.disk.restoreImage(new TreeMap<>());
                worker.start();
            }
            run.runFor(SECOND_NANOS);
            run.runUntilTick(run.getRun(1).getCommittedTick() + 1);

            long recoveryNanos = run.world.queue.getNanos() - lossNanos;
            assertTrue(recoveryNanos < 40 * SECOND_NANOS, "recoveryNanos=" + recoveryNanos);
            run.cluster.workers.forEach(worker -> worker.computeSlowness = 1);
            run.finishRuns();
            assertEquals(2, run.getRun(1).artifacts().listBackups().size());
        }
    }

    /** Expected to fail: see journal/bugs/k16-recovery-on-overloaded-cores.md. The limit is that of the independent check. */
    @Test
    void commitsWithinTwoMinutesOnWorkersThatAreOverloadedAfterTheLoss() {
        try (var run = new ScriptedRun(1, VARIANT, 5)) {
            run.runUntilTick(LOSS_TICK);
            for (Host worker : run.cluster.workers) {
                worker.kill();
                worker.disk.restoreImage(new TreeMap<>());
                worker.computeSlowness = 50;
                worker.start();
            }
            run.runFor(SECOND_NANOS);
            int tick = run.getRun(1).getCommittedTick();

            boolean hasCommit =
                    run.world.queue.runUntil(() -> run.getRun(1).getCommittedTick() > tick, 120 * SECOND_NANOS);

            expectFailure(AssertionError.class, "No commit", () -> assertTrue(hasCommit, "No commit for 120 s"));
            run.cluster.workers.forEach(worker -> worker.computeSlowness = 1);
            run.finishRuns();
        }
    }

    @Test
    void retainsTwoBackupsAndTheSnapshotFromWhichForkStarts() {
        try (ScriptedRun run = createSlowRun(1)) {
            run.runUntilTick(100);
            List<Artifacts.Snapshot> backups = run.getRun(1).artifacts().listBackups();
            assertEquals(2, backups.size());
            assertEquals(
                    backups.getLast(), run.getRun(1).artifacts().snapshots().getLast());

            int forkTick = backups.getLast().getTick();
            long forkId = run.forkRun(forkTick);
            run.runUntil("three backups of the fork", () -> run.getRun(forkId).getCommittedTick() > forkTick + 100);
            run.cluster.workers.forEach(worker -> worker.computeSlowness = 1);
            run.finishRuns();

            assertEquals(
                    List.of(forkTick, run.cluster.workload.spec.finalTick()),
                    run.getRun(forkId).removeAutomaticSnapshots().artifacts().snapshots().stream()
                            .map(Artifacts.Snapshot::getTick)
                            .toList());
        }
    }

    @Test
    void coordinatorsDeleteTheBackupsOfAFinishedRun() {
        try (ScriptedRun run = createSlowRun(1)) {
            run.runUntilTick(100);
            assertNotEquals(0, countSnapshotCopiesOnCoordinators(run));
            run.cluster.workers.forEach(worker -> worker.computeSlowness = 1);
            run.finishRuns();

            run.runFor(31 * 60 * SECOND_NANOS);

            assertEquals(0, countSnapshotCopiesOnCoordinators(run));
        }
    }

    private static long countSnapshotCopiesOnCoordinators(ScriptedRun run) {
        List<String> paths = run.world.listSnapshotShards(run.getRun(1)).stream()
                .flatMap(List::stream)
                .map(BlobFiles::getPath)
                .toList();
        return run.cluster.coordinators.stream()
                .flatMap(coordinator -> coordinator.disk.listDirectory("blobs").stream())
                .filter(name -> paths.contains("blobs/" + name))
                .count();
    }

    private static ScriptedRun createSlowRun(int seed) {
        var run = new ScriptedRun(seed, VARIANT, 5);
        run.cluster.workers.forEach(worker -> worker.computeSlowness = 10);
        return run;
    }
}
