package io.tickgraph.protocol.run.artifact;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.run.tick.Jobs;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.run.tick.TickWindows;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotterTest {
    private final StateFixture fixture = new StateFixture();
    private final long runId = fixture.startNewRun();
    private final FakeServices fakes = new FakeServices();
    private final RunEpoch epoch = new RunEpoch(runId, 1);
    private final Jobs jobs = new Jobs(fakes, epoch);

    @ParameterizedTest(name = "isPaused={0}")
    @ValueSource(booleans = {false, true})
    void postponesNextSnapshotAfterSlowWriteButNotAfterPause(boolean isPaused) {
        RunServices services = fakes.createRunServices();
        var schedule = new SnapshotSchedule(fixture.getRun(runId), services.blobs(), services.directory());
        Frontier frontier = commitTickOfOneMinute(0);
        var proposer = new RunUpdateProposer(fakes, fakes, fixture.state, fixture.getRun(runId));
        var snapshotter =
                new Snapshotter(fakes, proposer, new TickWindow(frontier), jobs, services.blobs(), schedule, _ -> true);
        snapshotter.advanceSnapshots();
        snapshotter.handleCompletedTick();
        if (isPaused) {
            reportPosition("successor", new LogPosition(1, 0));
        }
        fakes.runFor(30 * SECOND_NANOS);
        reportPosition("primary", frontier.getPosition(0));
        snapshotter.advanceSnapshots();
        commitTickOfOneMinute(1);
        assertEquals(
                isPaused, schedule.pollDuePlan(fixture.getRun(runId), false).isPresent());
    }

    /** Four frontiers of 4 MiB would exceed the size limit of a command. */
    @Test
    void registersLargeSnapshotsInSeparateUpdates() {
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                10,
                List.of(0, 1, 2, 3),
                VerificationPolicy.SAMPLED,
                new long[1],
                new long[1],
                Optional.empty());
        fixture.applyCommand(new Command.SubmitRun("large", 0, spec, 3, Optional.empty()));
        long largeRunId = fixture.startRun(runId + 1);
        RunServices services = fakes.createRunServices();

        var schedule = new SnapshotSchedule(fixture.getRun(largeRunId), services.blobs(), services.directory());
        var proposer = new RunUpdateProposer(fakes, fakes, fixture.state, fixture.getRun(largeRunId));
        long[] globals = new long[(4 << 20) / Long.BYTES];
        Frontier initial = Frontier.createInitial(1, globals);
        var window = new TickWindow(initial);
        var snapshotter = new Snapshotter(fakes, proposer, window, jobs, services.blobs(), schedule, _ -> true);
        for (int tick : spec.snapshotTicks()) {
            TickWindows.commitTick(window, new Frontier(tick, globals, initial.shards(), 0, 0, -1));
            snapshotter.handleCompletedTick();
            jobs.handleResult(new Report.JobResult(
                    new Report.Sender(epoch, "primary", 1),
                    tick + 1,
                    List.of(0),
                    Job.StoreSnapshot.encodePosition(initial.getPosition(0)),
                    List.of(new Report.StoredBlob(new BlobRef("0".repeat(64), 1), "")),
                    List.of()));
        }
        fakes.runFor(100 * SECOND_NANOS);

        for (int index = 0; index < 4; index++) {
            snapshotter.advanceSnapshots();
            proposer.proposeChanges();
        }

        assertEquals(
                List.of(1, 1, 1, 1),
                fakes.proposals.stream()
                        .map(proposal ->
                                ((Command.UpdateRun) proposal).changes().size())
                        .toList());
    }

    private Frontier commitTickOfOneMinute(int tick) {
        var commit = (RunChange.Commit) StateFixture.createCommit(tick, tick);
        var shard = new Frontier.Shard(new LogPosition(tick, 0), 0, tick + 1, ShardSet.EMPTY);
        var frontier = new Frontier(tick, new long[0], List.of(shard), 0, 0, -1);
        var timings = new TickTimings(1, 0, 60 * SECOND_NANOS, 0, 0, 0, 0, 0);
        fixture.updateRun(runId, new RunChange.Commit(commit.ticks(), frontier, timings));
        return frontier;
    }

    private void reportPosition(String workerName, LogPosition position) {
        jobs.handleResult(new Report.JobResult(
                new Report.Sender(epoch, workerName, 1),
                1,
                List.of(0),
                Job.StoreSnapshot.encodePosition(position),
                List.of(),
                List.of()));
    }
}
