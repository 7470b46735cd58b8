package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.WorkerRegistry;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that are drained, replaced or unreachable in a small cluster. */
class ClusterSizeTest {
    /** An epidemic in 4 shards, with output rows. */
    private static final int EPIDEMIC_VARIANT = 31;

    @Test
    void remembersMachinesThroughARestart() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            script.cluster.getHosts().forEach(Host::kill);
            script.cluster.coordinators.forEach(Host::start);
            script.cluster.workers.getFirst().start();
            script.runFor(10 * SECOND_NANOS);
            assertEquals(3, WorkerRegistry.countMachines(getState(script)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void continuesWithoutADrainedMachine(int machineCount) {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, machineCount)) {
            script.runUntilTick(10);
            script.pauseRun();
            Host worker = script.cluster.workers.getFirst();
            drainWorker(script, worker);
            worker.kill();
            script.resumeRun();
            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
            assertEquals(machineCount - 1, script.getRun(1).submission().replicaCount());
        }
    }

    @Test
    void movesReplicasWithinOneOfTwoMachines() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 2)) {
            script.runUntilTick(10);
            script.pauseRun();
            Host worker = script.cluster.workers.getFirst();
            script.cluster
                    .addWorker(worker.machine, SimulatedCluster.AMPLE_MEMORY_BYTES)
                    .start();
            script.runFor(SECOND_NANOS);
            drainWorker(script, worker);
            script.getRun(1)
                    .activity()
                    .shards()
                    .forEach(shard -> assertEquals(2, shard.replicas().size()));
        }
    }

    @Test
    void drainsEachHolderOfAPreemptedRun() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 4)) {
            script.runUntilTick(10);
            script.pauseRun();
            script.cluster.commitLog.applyDirectly(new Command.SetSuspension(
                    1,
                    script.getRun(1).ownership().epoch(),
                    Lifecycle.Suspension.EXECUTORS,
                    new RunEvent(0, RunEvent.Type.PAUSE, -1, 0, 0, "", "")));
            script.runFor(5 * SECOND_NANOS);
            for (Host worker : script.cluster.workers) {
                drainWorker(script, worker);
                script.cluster.commitLog.applyDirectly(new Command.SetDrained(worker.name, false));
            }
        }
    }

    @Test
    void continuesOnTheReplacementOfItsOnlyMachine() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            script.runUntilTick(10);
            script.pauseRun();
            script.runFor(10 * SECOND_NANOS);
            script.cluster.workers.getFirst().kill();
            script.runFor(5 * SECOND_NANOS);
            script.cluster
                    .addWorker("replacement", SimulatedCluster.AMPLE_MEMORY_BYTES)
                    .start();
            script.runFor(10 * SECOND_NANOS);
            assertEquals(1, script.getRun(1).submission().replicaCount());
        }
    }

    @Test
    void drainAwaitsUnreachableHolderOfResults() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            script.finishRuns();
            script.runFor(10 * SECOND_NANOS);
            Host worker = script.cluster.workers.getFirst();
            script.cluster.commitLog.applyDirectly(new Command.SetDrained(worker.name, true));
            worker.kill();
            script.cluster
                    .addWorker("replacement", SimulatedCluster.AMPLE_MEMORY_BYTES)
                    .start();
            script.runFor(30 * SECOND_NANOS);
            assertFalse(areBlobsReplicated(script, worker));
            worker.start();
            script.runUntil("the copies", () -> areBlobsReplicated(script, worker));
        }
    }

    private static void drainWorker(ScriptedRun script, Host worker) {
        script.cluster.commitLog.applyDirectly(new Command.SetDrained(worker.name, true));
        script.runUntil(
                "the drain of " + worker.name,
                () -> script.getRun(1).activity().shards().stream()
                                .noneMatch(shard -> shard.replicas().contains(worker.name))
                        && areBlobsReplicated(script, worker));
    }

    private static boolean areBlobsReplicated(ScriptedRun script, Host worker) {
        var service = (ClusterService) Objects.requireNonNull(script.cluster.coordinators.getFirst().process).node;
        return service.areBlobsReplicated(getState(script), worker.name);
    }

    private static ClusterState getState(ScriptedRun script) {
        return script.cluster.commitLog.getState();
    }
}
