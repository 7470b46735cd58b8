package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.storage.BlobFiles;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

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
