package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.scenario.StoredVersion;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ResidencyTest {
    private static final String SCENARIO =
            "{\"format_version\":3,\"model\":{\"table\":\"" + "x".repeat(1 << 20) + "\"}}";
    private static final BlobRef SCENARIO_BLOB = createBlob(100);
    private static final int GLOBAL_COUNT = 100_000;

    private final StateFixture fixture = new StateFixture();
    private final long runId = fixture.startRun(fixture.submitRun(SCENARIO, Optional.empty(), false));

    @Test
    void keepsOnlyTheLatestSnapshotOfALiveRunResident() {
        storeValues();

        assertEquals(List.of(5), listResidentTicks(runId));
        assertEquals(SCENARIO, fixture.getRun(runId).getSpec().scenarioJson());
        assertEquals(
                7,
                fixture.getRun(runId).artifacts().findSnapshot(2).orElseThrow().sumSizeBytes());
    }

    @Test
    void keepsOnlyReferencesOfAnEndedRunAndOfItsQueuedFork() {
        storeValues();
        int scenarioHash = fixture.getRun(runId).getSpec().getScenarioHash();
        long forkId = fixture.submitRun(Optional.of(new Command.ForkPoint(runId, 5)));
        fixture.updateRun(runId, new RunChange.Fail("test"));

        assertTrue(StateFixture.MACHINE.encodeState(fixture.state).length < 4096);
        assertFalse(fixture.getRun(forkId).isAwaitingSnapshot());
        assertEquals(SCENARIO.hashCode(), scenarioHash);
        assertEquals(scenarioHash, fixture.getRun(runId).getSpec().getScenarioHash());
        assertFalse(StoredVersion.isAfterThirdVersion(
                fixture.getRun(runId).getSpec().scenarioJson()));
    }

    @Test
    void loadsValuesOnlyIntoALiveRun() {
        storeValues();
        var scenario = ScenarioFile.create(runId, 0, fixture.getRun(runId).getSpec());
        long forkId = fixture.submitRun(Optional.of(new Command.ForkPoint(runId, 2)));
        var load = new Command.Batch(List.of(
                new Command.LoadScenario(forkId, SCENARIO_BLOB, scenario),
                new Command.LoadSnapshot(forkId, createBlob(102), createManifest(2))));
        fixture.applyCommand(load);
        fixture.startRun(forkId);
        assertFalse(Residency.isLoaded(fixture.getRun(forkId)));

        fixture.applyCommand(load);

        RunRecord fork = fixture.getRun(forkId);
        assertTrue(Residency.isLoaded(fork));
        assertEquals(GLOBAL_COUNT, fork.progress().frontier().orElseThrow().globals().length);
        assertEquals(SCENARIO, fork.getSpec().getSpecAt(2).scenarioJson());
    }

    @Test
    void ignoresManifestOfAReplacedSnapshot() {
        fixture.updateRun(runId, StateFixture.createCommit(0, 5), createSnapshot(2), createSnapshot(5));
        Command delayed = createStore(2);
        fixture.updateRun(
                runId,
                new RunChange.AddSnapshot(
                        new Artifacts.Snapshot(createManifest(2).frontier(), List.of(createBlob(9)))));

        fixture.applyCommand(delayed);

        assertEquals(List.of(5, 2), listResidentTicks(runId));
    }

    private void storeValues() {
        fixture.updateRun(runId, StateFixture.createCommit(0, 5), createSnapshot(2), createSnapshot(5));
        fixture.applyCommand(new Command.Batch(
                List.of(new Command.StoreScenario(runId, -1, SCENARIO_BLOB), createStore(2), createStore(5))));
    }

    private Command createStore(int tick) {
        return new Command.StoreSnapshot(
                runId, tick, SnapshotManifest.hashShards(createManifest(tick).shards()), createBlob(100 + tick));
    }

    private List<Integer> listResidentTicks(long id) {
        return fixture.getRun(id).artifacts().snapshots().stream()
                .filter(Artifacts.Snapshot::isResident)
                .map(Artifacts.Snapshot::getTick)
                .toList();
    }

    private RunChange createSnapshot(int tick) {
        SnapshotManifest manifest = createManifest(tick);
        return new RunChange.AddSnapshot(new Artifacts.Snapshot(manifest.frontier(), manifest.shards()));
    }

    private SnapshotManifest createManifest(int tick) {
        List<Frontier.Shard> shards = Frontier.createInitial(1, new long[0]).shards();
        return new SnapshotManifest(
                runId, 0, new Frontier(tick, new long[GLOBAL_COUNT], shards, 0, 0, -1), List.of(createBlob(tick)));
    }

    private static BlobRef createBlob(int number) {
        return new BlobRef("%064x".formatted(number), 7);
    }
}
