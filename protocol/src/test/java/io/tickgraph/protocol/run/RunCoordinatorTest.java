package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.run.placement.ReplicaRole;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.ShardSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard on workers a, b and c, whose messages the tests script. Tick 0 has passed the barrier. */
class RunCoordinatorTest {
    private static final List<String> WORKER_NAMES = List.of("a", "b", "c");
    private static final long SETTLING_NANOS = 200 * MILLISECOND_NANOS;

    private final FakeServices services = new FakeServices();
    private final StateFixture fixture = new StateFixture();
    private final long runId = fixture.submitRun(Optional.empty());
    private RunCoordinator coordinator;
    private long pollId;

    RunCoordinatorTest() {
        fixture.applyCommand(new Command.AdmitRun(runId, WORKER_NAMES));
        fixture.startRun(runId);
        WORKER_NAMES.forEach(name -> services.sendHeartbeat(TestReports.createIdentity(name)));
        startCoordinator(WORKER_NAMES);
    }

    @Test
    void commitsTickThatTwoMembersConfirm() {
        sendStatus("a", 1, 0);
        assertEquals(-1, awaitCommittedTick());
        sendStatus("b", 1, 0);
        assertEquals(0, awaitCommittedTick());
    }

    @Test
    void ignoresConfirmationThatPredatesMembership() {
        sendStatus("a", 1, 0);
        sendStatus("b", 0, 0);
        assertEquals(-1, awaitCommittedTick());
    }

    @Test
    void forgetsConfirmationOfRestartedWorker() {
        sendStatus("b", 1, 0);
        services.sendHeartbeat(new NodeIdentity("b", "b", "b", 2));
        services.runFor(SETTLING_NANOS);
        sendStatus("a", 1, 0);
        sendStatus("b", 1, 0);
        assertEquals(-1, awaitCommittedTick());
    }

    @Test
    void namesShardForWhichTickHasWaitedLong() {
        for (int round = 0; round < 55; round++) {
            assertTrue(
                    round >= 45 || fixture.getRun(runId).activity().waitReason().isEmpty());
            WORKER_NAMES.forEach(name -> sendStatus(name, 1, 0));
            awaitCommittedTick();
        }

        Activity activity = fixture.getRun(runId).activity();
        assertEquals(
                "Tick 1 has waited 10 s for shard 0 on "
                        + activity.shards().getFirst().worker() + ".",
                activity.waitReason());
    }

    @Test
    void startsCandidateForSuspectPrimaryWithoutComputeThread() {
        String primaryName = services.messages.stream()
                .filter(entry -> entry.getValue() instanceof Order.Release)
                .findFirst()
                .orElseThrow()
                .getKey();
        WORKER_NAMES.forEach(name -> sendStatus(name, 1, 0));
        coordinator.handleReport(TestReports.createStatus(
                primaryName, ++pollId, 1, List.of(TestReports.createReplica(0, true)), 0, List.of()));
        var result = new Frontier.Shard(TestReports.getPosition(1), 0, 2, ShardSet.EMPTY);
        coordinator.handleReport(
                TestReports.createTickReport(primaryName, TestReports.createShardReport(0, result, 0, new long[] {1})));
        services.dropsTasks = true;
        services.messages.clear();

        for (int step = 0; step < 20 && !hasSentCandidate(); step++) {
            WORKER_NAMES.stream().filter(name -> !name.equals(primaryName)).forEach(name -> sendStatus(name, 1, 0));
            services.runFor(10 * MILLISECOND_NANOS);
        }
        assertTrue(hasSentCandidate());
    }

    @Test
    void ignoresOvertakenStatus() {
        pollId = 100;
        sendStatus("b", 1, -1);
        pollId = 50;
        sendStatus("a", 1, 0);
        sendStatus("b", 1, 0);
        assertEquals(-1, awaitCommittedTick());
    }

    @Test
    void commitsWhileAnotherRunFillsTheCommitLog() {
        fixture.state = fixture.state.withRuns(List.of(fixture.getRun(runId), createLargeRecord(runId + 1)));
        WORKER_NAMES.forEach(name -> sendStatus(name, 1, 0));
        assertEquals(0, awaitCommittedTick());
    }

    @Test
    void commitsNothingWhileItsRecordExceedsLimit() {
        Artifacts artifacts = fixture.getRun(runId).artifacts();
        fixture.state = fixture.state.withRuns(List.of(createLargeRecord(runId)));
        for (int round = 0; round < 8; round++) {
            int tick = round < 4 ? -1 : 0;
            WORKER_NAMES.forEach(name -> sendStatus(name, 1, tick));
            assertEquals(-1, awaitCommittedTick());
        }
        assertEquals(
                Stall.Resource.COMMIT_LOG,
                fixture.getRun(runId).lifecycle().stall().orElseThrow().resource());

        fixture.state = fixture.state.withRuns(List.of(copyRun(runId, artifacts)));
        assertEquals(
                0, IntStream.range(0, 3).map(_ -> awaitCommittedTick()).max().orElseThrow());
    }

    @Test
    void proposesNoCommitWithLayoutThatRaisesReplicaCount() {
        coordinator.stop();
        services.proposals.clear();
        RunSpec spec = fixture.getRun(runId).getSpec();
        fixture.state = new StateFixture().state;
        fixture.applyCommand(new Command.SubmitRun("request", 0, spec, 1, Optional.empty()));
        fixture.applyCommand(new Command.AdmitRun(runId, List.of("a")));
        fixture.startRun(runId);
        services.runFor(60 * SECOND_NANOS);
        services.sendHeartbeat(TestReports.createIdentity("a"));
        startCoordinator(List.of("a"));

        // The first update stays in flight, so the larger pool and the durable tick are due in the same one.
        services.sendHeartbeat(TestReports.createIdentity("b"));
        for (int round = 0; round < 5; round++) {
            sendStatus("a", 1, 0);
            services.runFor(SETTLING_NANOS);
        }

        assertEquals(-1, awaitCommittedTick());
        assertEquals(2, fixture.getRun(runId).submission().replicaCount());
    }

    private void startCoordinator(List<String> names) {
        coordinator = new RunCoordinator(services.createRunServices(), fixture.state, fixture.getRun(runId));
        coordinator.start();
        names.forEach(name -> sendStatus(name, 0, -1));
        services.runFor(SETTLING_NANOS);
        coordinator.handleReport(TestReports.createTickReport("a", TestReports.createShardReport(0, 0)));
    }

    private void sendStatus(String name, int placementVersion, int tick) {
        coordinator.handleReport(TestReports.createStatus(
                name, ++pollId, placementVersion, List.of(TestReports.createReplica(tick, false)), 0, List.of()));
    }

    private boolean hasSentCandidate() {
        return services.messages.stream()
                .anyMatch(entry -> entry.getValue() instanceof Order.PlacementChange change
                        && change.shards().getFirst().members().stream()
                                .anyMatch(member -> member.role() == ReplicaRole.CANDIDATE.getWorkerRole()));
    }

    private int awaitCommittedTick() {
        for (int round = 0; round < 10; round++) {
            services.proposals.forEach(fixture::applyCommand);
            services.proposals.clear();
            coordinator.handleState(fixture.state, fixture.getRun(runId));
            services.runFor(SETTLING_NANOS / 10);
        }
        return fixture.getRun(runId).getCommittedTick();
    }

    private RunRecord createLargeRecord(long id) {
        var part = new Artifacts.OutputPart(new BlobRef("0".repeat(64), 1), 0, 0, "rows");
        return copyRun(
                id, new Artifacts(List.of(), Collections.nCopies((int) (ClusterState.MAX_SIZE_BYTES / 64), part), -1));
    }

    private RunRecord copyRun(long id, Artifacts artifacts) {
        RunRecord run = fixture.getRun(runId);
        return new RunRecord(
                id, run.submission(), run.lifecycle(), run.ownership(), run.progress(), artifacts, run.activity());
    }
}
