package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.RecordCodec;
import io.tickgraph.storage.RunFiles;
import io.tickgraph.storage.ShardSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The next format version has other bytes in batches, log records, checkpoints and position hashes. The earlier logs, checkpoints,
 * destinations and batch hashes are overwritten, which shows that nothing reads them.
 */
class UpgradeTest {
    /** An epidemic in 4 shards, with output rows. */
    private static final Workload WORKLOAD = Workload.getDefaultModeVariant(31);

    private static final int SNAPSHOT_TICK = 40;

    /** Variant 4 is signal-audit, which detects any lost signal, and 53 has setup rounds and no snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {31, 4, Workload.SELECTION_VARIANT})
    void recomputesTheCommittedTickAndContinues(int variant) {
        try (var script = startRun(Workload.getDefaultModeVariant(variant))) {
            int snapshotTick = script.getRun(1).artifacts().snapshots().stream()
                    .mapToInt(Artifacts.Snapshot::getTick)
                    .max()
                    .orElse(-1);
            int committedTick = script.getRun(1).getCommittedTick();
            upgradeCluster(script);

            RunRecord recovery = waitForRecovery(script);

            assertEquals(snapshotTick, recovery.getCommittedTick());
            assertEquals(committedTick, recovery.getSpec().finalTick());
            String reason = script.getRun(1).lifecycle().getReason();
            assertTrue(reason.startsWith("An upgrade"), reason);
            script.runUntilTick(committedTick + 1);
            assertTrue(script.getRun(1).listAutomaticSnapshots().stream()
                    .anyMatch(snapshot -> snapshot.getTick() == committedTick));
            for (Host worker : script.cluster.workers) {
                assertTrue(worker.disk.getFiles(RunFiles.getDirectory(1)).keySet().stream()
                        .allMatch(path -> RunFiles.parseGeneration(path.substring(path.lastIndexOf('/') + 1)) > 0));
            }
            assertCompletes(script);
        }
    }

    @Test
    void continuesFromASnapshotOfTheCommittedTickWithoutARecomputation() {
        try (var script = startRun(Workload.getDefaultModeVariant(4))) {
            script.pauseRun();
            int tick = script.getRun(1).getCommittedTick();
            storeSnapshot(script, tick);
            long nextRunId = script.cluster.commitLog.getState().nextRunId();

            upgradeCluster(script);
            script.resumeRun();

            assertCompletes(script);
            assertEquals(nextRunId, script.cluster.commitLog.getState().nextRunId());
        }
    }

    @Test
    void storesTheRowsOfAPausedRunWithoutResumingIt() {
        try (var script = startRun(WORKLOAD)) {
            waitForUnsealedRows(script);
            script.pauseRun();
            int tick = script.getRun(1).getCommittedTick();

            upgradeCluster(script);

            script.runUntil("the seal", () -> script.getRun(1).getOutputTick() == tick);
            script.runFor(10 * SECOND_NANOS);
            assertEquals(tick, script.getRun(1).getCommittedTick());
            script.resumeRun();
            assertCompletes(script);
        }
    }

    @Test
    void storesTheRowsOfACancelledRun() {
        try (var script = startRun(WORKLOAD)) {
            waitForUnsealedRows(script);
            script.cluster.commitLog.applyDirectly(new Command.CancelRun(1));
            int tick = script.getRun(1).getCommittedTick();

            upgradeCluster(script);

            script.runUntil("the seal", () -> script.getRun(1).getOutputTick() == tick);
            long[] hashes = script.client.hashOutputs(script.getRun(1).artifacts());
            assertTrue(Arrays.equals(WORKLOAD.expectedOutputHashes, 0, tick + 1, hashes, 0, tick + 1));
            assertEquals(RunState.CANCELLED, script.getRun(1).lifecycle().getState());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SNAPSHOT_TICK, SNAPSHOT_TICK + 5})
    void startsQueuedAndNewForksFromAnEarlierSnapshot(int forkTick) {
        try (var script = startRun(WORKLOAD)) {
            script.finishRuns();
            long queuedId = script.forkRun(forkTick);

            upgradeCluster(script);
            script.cluster.commitLog.applyDirectly(new Command.SubmitRun(
                    "new fork", 0, WORKLOAD.spec, 3, Optional.of(new Command.ForkPoint(queuedId, forkTick))));

            assertCompletes(script);
            assertEquals(3, script.cluster.commitLog.getState().runs().size());
        }
    }

    /** The second recomputation starts at tick 0 instead of the earlier release's snapshot, and so gives other positions again. */
    @Test
    void recoversFromALaterLossOfAllReplicasAndSnapshots() throws IOException {
        try (var script = startRun(WORKLOAD)) {
            upgradeCluster(script);
            script.runUntilTick(script.getRun(1).getCommittedTick() + 10);
            int discardCount = script.getRun(1).progress().discards().size();

            script.destroyBlobs(script.world.listSnapshotShards(script.getRun(1)).stream()
                    .flatMap(List::stream)
                    .toList());
            for (Host worker : script.cluster.workers) {
                worker.kill();
                worker.disk.deletePath(RunFiles.getDirectory(1));
                worker.start();
            }

            assertCompletes(script);
            assertEquals(
                    discardCount + 1, script.getRun(1).progress().discards().size());
        }
    }

    @Test
    void repairsTheOutputsOfAnEarlierRelease() throws IOException {
        try (var script = startRun(WORKLOAD)) {
            script.finishRuns();
            upgradeCluster(script);
            script.destroyBlobs(script.getRun(1).listBlobs().outputParts());

            script.runUntil("the repair", () -> !listRecomputations(script).isEmpty());

            assertCompletes(script);
            assertEquals(List.of(), listRecomputations(script));
        }
    }

    @Test
    void restartsTheRecomputationFromASnapshotWhoseHoldersStartLate() {
        try (var script = startRun(WORKLOAD)) {
            script.cluster.installUpgrade();
            script.cluster.coordinators.forEach(Host::start);
            script.cluster
                    .addWorker("empty-machine", SimulatedCluster.AMPLE_MEMORY_BYTES)
                    .start();
            RunRecord first = waitForRecovery(script);
            assertEquals(-1, first.getCommittedTick());

            script.cluster.workers.forEach(worker -> worker.computeSlowness = 20);
            script.cluster.workers.forEach(Host::start);

            script.runUntil(
                    "its deletion",
                    () -> script.cluster
                            .commitLog
                            .getState()
                            .findRun(first.id())
                            .isEmpty());
            assertEquals(SNAPSHOT_TICK, waitForRecovery(script).getCommittedTick());
            script.cluster.workers.forEach(worker -> worker.computeSlowness = 1);
            assertCompletes(script);
        }
    }

    /** Only a second execution can reveal the missing rows, since the committed position hashes are of other bytes. */
    @Test
    void repeatsARecomputationWithMiscalculatedRows() {
        try (var script = startRun(Workload.getDefaultModeVariant(3), 10)) {
            waitForUnsealedRows(script);
            assertEquals(-1, script.getRun(1).artifacts().sealedTick());
            upgradeCluster(script);

            script.cluster.engine.omitsNextRows = true;

            script.finishRuns();
            assertFalse(script.cluster.engine.omitsNextRows);
        }
    }

    @Test
    void failsARunWhoseRecomputationHasOtherDigests() {
        try (var script = startRun(WORKLOAD)) {
            int committedTick = script.getRun(1).getCommittedTick();
            upgradeCluster(script);
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.cluster.engine.isMiscalculating = _ -> true;

            script.runUntil("the failure", () -> script.getRun(1).lifecycle().hasFailure());

            String reason = script.getRun(1).lifecycle().getReason();
            assertTrue(reason.contains("differs from the committed result"), reason);
            assertEquals(committedTick, script.getRun(1).getLastTrustedTick());
        }
    }

    static LongStream generateSeeds() {
        int seedCount = Integer.getInteger("upgradeSeedCount", 60);
        return LongStream.range(-seedCount / 3, seedCount - seedCount / 3);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsThePromisesUnderFaults(long seed) {
        assertTrue(Simulation.runSeedWithUpgrades(seed).eventCount() > 0);
    }

    private static ScriptedRun startRun(Workload workload) {
        ScriptedRun script = startRun(workload, SNAPSHOT_TICK + 20);
        script.runUntil(
                "the requested snapshots",
                () -> workload.spec.snapshotTicks().stream()
                        .allMatch(tick ->
                                script.getRun(1).artifacts().findSnapshot(tick).isPresent()));
        assertTrue(script.getRun(1).getCommittedTick() < workload.spec.finalTick() - 20);
        return script;
    }

    private static ScriptedRun startRun(Workload workload, int tick) {
        var script = new ScriptedRun(1, workload, 3, SimulatedCluster.AMPLE_MEMORY_BYTES);
        script.runUntilTick(tick);
        return script;
    }

    private static void waitForUnsealedRows(ScriptedRun script) {
        script.runUntil(
                "unsealed rows",
                () -> script.getRun(1).getOutputTick() < script.getRun(1).getCommittedTick());
    }

    private static void storeSnapshot(ScriptedRun script, int tick) {
        script.cluster.commitLog.applyDirectly(Command.Recompute.createForSnapshot(1, tick));
        script.runUntil(
                "the snapshot",
                () -> script.getRun(1).artifacts().findSnapshot(tick).isPresent());
    }

    private static List<RunRecord> listRecomputations(ScriptedRun script) {
        return script.cluster.commitLog.getState().getRecomputations(1);
    }

    private static RunRecord waitForRecovery(ScriptedRun script) {
        script.runUntil("the recovery", () -> !listRecomputations(script).isEmpty());
        RunRecord recovery = listRecomputations(script).getFirst();
        assertTrue(recovery.submission().hasGoal(Submission.Goal.RECOVERY));
        return recovery;
    }

    private static void assertCompletes(ScriptedRun script) {
        script.finishRuns();
        for (RunRecord run : script.cluster.commitLog.getState().runs()) {
            assertEquals(RunState.COMPLETED, run.lifecycle().getState(), run.lifecycle()::getReason);
            assertEquals(run.getSpec().finalTick(), run.getLastTrustedTick());
            assertTrue(run.activity().events().stream().noneMatch(event -> event.type() == RunEvent.Type.CORRUPTION));
        }
    }

    private static void upgradeCluster(ScriptedRun script) {
        List<Host> hosts = script.cluster.installUpgrade();
        for (Host worker : script.cluster.workers) {
            worker.disk
                    .getFiles(RunFiles.getDirectory(1))
                    .values()
                    .forEach(inode -> Arrays.fill(inode.content, (byte) 0x55));
        }
        ClusterState state = script.cluster.commitLog.getState();
        script.cluster.commitLog.replaceState(state.withRuns(state.runs().stream()
                .map(run -> overwriteFrontiers(script.world, run))
                .toList()));
        hosts.forEach(Host::start);
    }

    private static RunRecord overwriteFrontiers(World world, RunRecord run) {
        Progress progress = run.progress();
        Artifacts artifacts = run.artifacts();
        return new RunRecord(
                run.id(),
                run.submission(),
                run.lifecycle(),
                run.ownership(),
                new Progress(
                        progress.history(),
                        progress.frontier().map(UpgradeTest::overwriteFrontier),
                        progress.discards(),
                        progress.verifiedTickCount(),
                        progress.verifiedRanges(),
                        progress.firstFormatVersion(),
                        0),
                new Artifacts(
                        artifacts.snapshots().stream()
                                .map(world::loadSnapshot)
                                .map(snapshot -> new Artifacts.Snapshot(
                                        overwriteFrontier(snapshot.frontier()),
                                        snapshot.residentShards(),
                                        snapshot.isBackup(),
                                        snapshot.executionNanos()))
                                .toList(),
                        artifacts.outputParts(),
                        artifacts.sealedTick()),
                run.activity(),
                run.changeSequence(),
                run.archives());
    }

    private static Frontier overwriteFrontier(Frontier frontier) {
        // The bytes of an earlier release's set are no valid set of this one.
        byte[] storedSet = RecordCodec.create(BitSet.class).encode(BitSet.valueOf(new long[] {0x5555, -1}));
        ShardSet destinations = RecordCodec.create(ShardSet.class).decode(storedSet);
        return new Frontier(
                frontier.tick(),
                frontier.globals(),
                frontier.shards().stream()
                        .map(shard -> shard.withDestinations(destinations))
                        .toList(),
                frontier.sentHash() + 1,
                frontier.signalsSent(),
                frontier.lastOutputTick(),
                frontier.formatVersion());
    }
}
