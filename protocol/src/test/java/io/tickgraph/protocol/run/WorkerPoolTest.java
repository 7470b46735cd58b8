package io.tickgraph.protocol.run;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.health.WorkerPoller;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.worker.Worker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new coordinator of a run with one shard, whose three holders have sent no heartbeat yet. */
class WorkerPoolTest {
    private final FakeServices services = new FakeServices();
    private final RunServices runServices = services.createRunServices();
    private final WorkerPoller poller;
    private final WorkerPool pool;

    WorkerPoolTest() {
        var fixture = new StateFixture();
        long runId = fixture.startNewRun();
        List<String> names = List.of("a", "b", "c");
        fixture.updateRun(runId, new RunChange.SetLayout(names, List.of(new Activity.ShardLayout("a", names, -1)), ""));
        var detector = new FailureDetector(services, runId, _ -> {});
        poller = services.createPoller(fixture, runId, detector);
        var proposer = new RunUpdateProposer(services, services, fixture.state, fixture.getRun(runId));
        pool = new WorkerPool(runServices, proposer, poller, detector);
    }

    @Test
    void waitsForAsManyHoldersAsCommitNeeds() {
        assertTrue(pool.awaitsWorkers());
        startWorker("b");
        assertTrue(pool.awaitsWorkers());
        startWorker("c");
        assertFalse(pool.awaitsWorkers());
    }

    @Test
    void stopsWaitingOnceNoFurtherWorkerStarts() {
        long discoveryNanos = services.getSettings().placement().discoveryNanos();
        services.runFor(discoveryNanos - 1);
        startWorker("b");
        services.runFor(discoveryNanos - 1);
        assertTrue(pool.awaitsWorkers());
        services.runFor(1);
        assertFalse(pool.awaitsWorkers());
    }

    @Test
    void doesNotWaitIfWorkersHaveKeptExecutors() {
        var capacity = new WorkerCapacity(1, 1, 1, 1, 1, 1, 1, 0, List.of(new WorkerCapacity.RunUsage(1, 1, 0, 0)));
        runServices
                .directory()
                .handleHeartbeat(new ClusterMessage.WorkerHeartbeat(
                        TestReports.createIdentity("d"), capacity, LogWitness.NONE, Worker.HEARTBEAT_INTERVAL_NANOS));
        assertFalse(pool.awaitsWorkers());
    }

    private void startWorker(String name) {
        services.sendHeartbeat(TestReports.createIdentity(name));
        assertTrue(pool.awaitsWorkers());
        assertTrue(poller.acceptReport(TestReports.createStatus(name, 1, 0, List.of(), 0, List.of())));
    }
}
