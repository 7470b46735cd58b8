package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.coordinator.NeededReplicas;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobFiles;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that a drain must not count, or must wait for. */
class DrainTest {
    /** An epidemic in 4 shards, with output rows. */
    private static final int EPIDEMIC_VARIANT = 31;

    @Test
    void awaitsLastCopyThatTheWorkerCannotRead() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            Host worker = drainWorkerWithUnreadablePart(script);
            script.runFor(30 * SECOND_NANOS);
            assertFalse(areBlobsReplicated(script, worker));

            worker.disk.readFailureCount = 0;
            script.runUntil("the copies", () -> areBlobsReplicated(script, worker));
            assertEquals(List.of(), getService(script).getBlobCatalog().listMissingBlobs());
        }
    }

    @Test
    void rereadsOfAnUnreadableBlobAreNoDiskFault() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            Host worker = drainWorkerWithUnreadablePart(script);
            script.runFor(40 * SECOND_NANOS);
            assertFalse(getService(script).getWorkers().stream()
                    .anyMatch(view -> view.identity().name().equals(worker.name)
                            && view.capacity().hasDiskFault()));
        }
    }

    @Test
    void layoutOmitsOutdatedReplicaWhileTooFewAreCurrent() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            Host drained = script.cluster.workers.get(0);
            Host outdated = script.cluster.workers.get(1);
            Host current = script.cluster.workers.get(2);
            script.runUntilTick(10);
            outdated.disk.isReadOnly = true;
            script.runUntilTick(script.getRun(1).getCommittedTick() + 60);
            script.pauseRun();
            script.cluster.commitLog.applyDirectly(new Command.SetDrained(drained.name, true));
            drained.kill();
            script.runFor(10 * SECOND_NANOS);
            for (Activity.ShardLayout shard : script.getRun(1).activity().shards()) {
                assertEquals(List.of(current.name), shard.replicas());
            }
        }
    }

    /** Each of the pool's four workers has the memory for one shard. */
    @Test
    void movesShardToIdleWorkerOutsideThePool() {
        try (var script = new ScriptedRun(1, Workload.getVariant(EPIDEMIC_VARIANT), 6, 100 << 20)) {
            script.deleteRun();
            script.runFor(5 * SECOND_NANOS);
            List<Host> workers = script.cluster.workers;
            // The pool has five workers, so the four that remain are as many as make the run faster.
            Host smallWorker = script.cluster.addWorker("small", 1 << 20);
            smallWorker.start();
            script.runFor(5 * SECOND_NANOS);
            long runId = script.admitRun(
                    VerificationPolicy.SAMPLED,
                    70 << 20,
                    List.of(workers.get(0), workers.get(1), workers.get(2), workers.get(3), smallWorker));
            script.pauseAfterFirstCommit(runId);

            drainWorker(script, workers.getFirst());

            assertEquals(List.of(), script.listEvents(runId, RunEvent.Type.PREEMPTION));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void needsNoReplicaOfPreemptedForkThatHasOnlyItsSnapshot(boolean isReachable) {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 4)) {
            script.finishRuns();
            Host worker = script.cluster.workers.getFirst();
            long forkId = script.forkRun(40);
            script.runUntil(
                    "the fork's placement",
                    () -> !script.getRun(forkId).activity().shards().isEmpty());
            script.cluster.commitLog.applyDirectly(new Command.SetPaused(forkId, true));
            script.runFor(5 * SECOND_NANOS);
            preemptRun(script, script.getRun(forkId));
            // Shard 3 is left as if it had not been loaded.
            for (Host other : script.cluster.workers) {
                other.kill();
                other.disk.setFile("runs/" + forkId + "/checkpoint-3", null);
                other.start();
            }
            script.runFor(30 * SECOND_NANOS);
            assertEquals(
                    List.of(), script.getRun(forkId).activity().shards().get(3).replicas());
            if (!isReachable) {
                worker.kill();
            }
            script.runFor(10 * SECOND_NANOS);

            drainWorker(script, worker);
        }
    }

    /** All workers return with disks that lack the last committed ticks. Only the run's resumption recomputes them. */
    @Test
    void needsNoOutdatedReplicaOfPreemptedRun() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 4)) {
            script.runUntilTick(10);
            var images = script.cluster.workers.stream()
                    .map(worker -> worker.disk.createCrashImage())
                    .toList();
            script.runUntilTick(script.getRun(1).getCommittedTick() + 60);
            script.pauseRun();
            preemptRun(script, script.getRun(1));
            script.runFor(5 * SECOND_NANOS);
            script.cluster.workers.forEach(Host::cutPower);
            for (int index = 0; index < images.size(); index++) {
                Host worker = script.cluster.workers.get(index);
                worker.disk.restoreImage(images.get(index));
                worker.start();
            }
            script.runFor(30 * SECOND_NANOS);

            drainWorker(script, script.cluster.workers.getFirst());
        }
    }

    private static void preemptRun(ScriptedRun script, RunRecord run) {
        script.cluster.commitLog.applyDirectly(new Command.SetSuspension(
                run.id(),
                run.ownership().epoch(),
                Lifecycle.Suspension.EXECUTORS,
                new RunEvent(0, RunEvent.Type.PREEMPTION, -1, 0, 0, "", "")));
    }

    /** Returns once no run needs a replica of {@code worker}. */
    private static void drainWorker(ScriptedRun script, Host worker) {
        script.cluster.commitLog.applyDirectly(new Command.SetDrained(worker.name, true));
        script.runUntil("the drain of " + worker.name, () -> countNeededReplicas(script, worker) == 0);
    }

    private static int countNeededReplicas(ScriptedRun script, Host worker) {
        return NeededReplicas.countReplicas(
                script.cluster.commitLog.getState(),
                worker.name,
                getService(script).getWorkers().stream()
                        .filter(view -> view.isLive() && view.identity().name().equals(worker.name))
                        .findFirst()
                        .orElse(null));
    }

    /** Drains the only worker of a completed run, which fails to read an output part, after another has joined. */
    private static Host drainWorkerWithUnreadablePart(ScriptedRun script) {
        script.finishRuns();
        script.runFor(10 * SECOND_NANOS);
        Host worker = script.cluster.workers.getFirst();
        worker.disk.failingPathPrefix =
                BlobFiles.getPath(script.getRun(1).listBlobs().outputParts().getFirst());
        worker.disk.readFailureCount = Integer.MAX_VALUE;
        script.cluster.commitLog.applyDirectly(new Command.SetDrained(worker.name, true));
        script.cluster
                .addWorker("replacement", SimulatedCluster.AMPLE_MEMORY_BYTES)
                .start();
        return worker;
    }

    private static boolean areBlobsReplicated(ScriptedRun script, Host worker) {
        return getService(script).areBlobsReplicated(script.cluster.commitLog.getState(), worker.name);
    }

    private static ClusterService getService(ScriptedRun script) {
        return (ClusterService) Objects.requireNonNull(script.cluster.coordinators.getFirst().process).node;
    }
}
