package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link PromiseChecker} compares each snapshot of these runs with the reference. */
class AutomaticSnapshotTest {
    /** Four shards, 390 ticks and output rows. */
    private static final int VARIANT = 3;

    /** Has {@code snapshot_ticks = [40]}. */
    private static final int REQUESTING_VARIANT = 1;

    @Test
    void thinsSnapshotsButKeepsEveryTickWithinATenthOfTheRun() {
        try (ScriptedRun run = createSlowRun(1, 5, 40)) {
            int finalTick = run.cluster.workload.spec.finalTick();
            for (int tick = 0; tick < finalTick; tick += 50) {
                run.runUntilTick(tick);
                restartCoordinator(run);
            }
            run.finishRuns();
            List<Integer> ticks = run.getRun(1).artifacts().snapshots().stream()
                    .map(Artifacts.Snapshot::getTick)
                    .sorted()
                    .toList();
            long takenCount = run.world.pathCounts.getOrDefault("observed: automatic snapshot", 0L);
            assertTrue(
                    ticks.size() < takenCount && ticks.size() <= 50, "takenCount=" + takenCount + ", ticks=" + ticks);
            int previousTick = 0;
            for (int tick : ticks) {
                assertTrue(tick - previousTick <= finalTick / 10, "ticks=" + ticks);
                previousTick = tick;
            }
        }
    }

    @Test
    void exportsAndForksFromTheNearestSnapshotOfACompletedRun() {
        try (ScriptedRun run = createSlowRun(1, 5, 5)) {
            run.finishRuns();
            List<Artifacts.Snapshot> snapshots = run.getRun(1).listAutomaticSnapshots();
            int exportBaseTick = snapshots.get(2).getTick();
            run.cluster.commitLog.applyDirectly(Command.Recompute.createForSnapshot(1, exportBaseTick + 2));
            assertEquals(exportBaseTick, awaitRecomputation(run, 1).getCommittedTick());
            int forkBaseTick = snapshots.get(6).getTick();
            long forkId = run.forkRun(forkBaseTick + 2);
            assertEquals(snapshots.subList(5, 7), run.getRun(forkId).artifacts().snapshots());
            assertEquals(forkBaseTick, awaitRecomputation(run, forkId).getCommittedTick());
            run.finishRuns();
            assertTrue(
                    run.getRun(1).artifacts().findSnapshot(exportBaseTick + 2).isPresent());
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void recoversAllReplicasOfAShardFromARecentSnapshot(int seed) {
        try (ScriptedRun run = createSlowRun(seed, 8, 10)) {
            run.runUntilTick(300);
            Activity.ShardLayout layout = run.getRun(1).activity().shards().getFirst();
            run.cluster.workers.stream()
                    .filter(worker -> layout.replicas().contains(worker.name))
                    .forEach(Host::kill);
            int baseTick = awaitRecomputation(run, 1).getCommittedTick();
            assertTrue(baseTick >= 270, "baseTick=" + baseTick);
            run.finishRuns();
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void commitsLaterTicksWhileARequestedSnapshotIsStored(int seed) {
        try (var run = new ScriptedRun(seed, REQUESTING_VARIANT, 5)) {
            run.runUntil(
                    "the snapshot",
                    () -> run.getRun(1).artifacts().findSnapshot(40).isPresent());
            assertTrue(
                    run.getRun(1).getCommittedTick() > 40,
                    "committedTick=" + run.getRun(1).getCommittedTick());
            run.finishRuns();
        }
    }

    private static void restartCoordinator(ScriptedRun run) {
        String name = run.getRun(1).ownership().coordinator().orElseThrow().name();
        for (Host coordinator : run.cluster.coordinators) {
            if (coordinator.name.equals(name)) {
                coordinator.kill();
                coordinator.start();
            }
        }
    }

    private static RunRecord awaitRecomputation(ScriptedRun run, long runId) {
        run.runUntil(
                "a recomputation",
                () -> !run.cluster.commitLog.getState().getRecomputations(runId).isEmpty());
        return run.cluster.commitLog.getState().getRecomputations(runId).getFirst();
    }

    private static ScriptedRun createSlowRun(int seed, int machineCount, int slowness) {
        var run = new ScriptedRun(seed, VARIANT, machineCount);
        run.cluster.workers.forEach(worker -> worker.computeSlowness = slowness);
        return run;
    }
}
