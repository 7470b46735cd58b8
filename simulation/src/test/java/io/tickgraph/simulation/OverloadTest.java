package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Traffic beyond the capacity of the network, the CPUs or the checkpoint budget slows a run, and does nothing else. */
class OverloadTest {
    /** Seven shards whose vertices all send in every tick. */
    private static final int DENSE_VARIANT = 20;

    private static final int EPIDEMIC_VARIANT = 13;

    @Test
    void congestedLinksAreNotTakenForPartitions() {
        runUntilTick(20, cluster -> cluster.network.nanosPerBatchByte = 50 * MILLISECOND_NANOS);
    }

    @Test
    void batchesInTransitAreNotSentAgain() {
        long expectedBytes = runUntilTick(40, _ -> {});
        long actualBytes = runUntilTick(40, cluster -> cluster.network.nanosPerBatchByte = 10 * MILLISECOND_NANOS);
        // Placements differ, and with them the share of the batches that are local.
        assertTrue(actualBytes < 1.3 * expectedBytes, "actualBytes=" + actualBytes + " expectedBytes=" + expectedBytes);
    }

    @Test
    void ticksWaitForCheckpointsBeforeLogsFillTheDisks() {
        runUntilTick(160, cluster -> {
            cluster.checkpointBytesPerSecond = 800;
            for (Host worker : cluster.workers) {
                worker.disk.capacityBytes = 12L << 20;
                worker.computeSlowness = 3;
            }
            // Another program takes nearly all of the space that the run was admitted with.
            cluster.world.queue.schedule(
                    5 * SECOND_NANOS,
                    () -> cluster.workers.forEach(
                            worker -> worker.disk.capacityBytes -= worker.disk.getFreeBytes() - 50_000));
        });
    }

    @Test
    void completesTakeoverWhileSignalsExceedTheHeapBudgets() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 3)) {
            restartWithHeap(script, 3400);
            script.runUntilTick(5);
            script.cluster.workers.getLast().kill();
            script.runUntilTick(10);
            script.cluster.workers.getLast().start();
            script.finishRuns();
        }
    }

    /** The variant has a snapshot, whose captures read spilled rows as seals and checkpoints do. */
    @Test
    void sealsSpilledRowsAcrossTakeover() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            restartWithHeap(script, 3400);
            script.runUntilTick(45);
            script.cluster.workers.getLast().kill();
            script.runUntilTick(60);
            script.cluster.workers.getLast().start();
            script.finishRuns();
        }
    }

    private static void restartWithHeap(ScriptedRun script, long heapBytes) {
        for (Host worker : script.cluster.workers) {
            worker.heapBytes = heapBytes;
            worker.kill();
            worker.start();
        }
    }

    @Test
    void pausesWhileSignalsOfOneShardExceedTheHeapsAndResumesWhenAWorkerJoins() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 3)) {
            restartWithHeap(script, 1000);
            script.runUntil(
                    "a pause", () -> script.getRun(1).lifecycle().getReason().contains("of heap for signals"));
            int pausedTick = script.getRun(1).getCommittedTick();
            script.runFor(20 * SECOND_NANOS);
            assertEquals(pausedTick, script.getRun(1).getCommittedTick());

            script.cluster
                    .addWorker("joining-machine", SimulatedCluster.AMPLE_MEMORY_BYTES)
                    .start();

            script.finishRuns();
        }
    }

    /** Checks that the run commits {@code tick} without a takeover or pause, and returns the batch bytes that were sent. */
    private static long runUntilTick(int tick, Consumer<SimulatedCluster> configuration) {
        var world = new World(1);
        try (var cluster = new SimulatedCluster(world, Workload.getVariant(DENSE_VARIANT))) {
            cluster.addMachines(4);
            // Real dense frames are too large to be relayed.
            cluster.minRelayWorkerCount = Integer.MAX_VALUE;
            configuration.accept(cluster);
            var client = new SimulatedClient(cluster, -1, -1);
            cluster.getHosts().forEach(Host::start);
            client.start();
            boolean isCommitted = world.queue.runUntil(
                    () -> client.findRun()
                            .filter(run -> run.getCommittedTick() >= tick)
                            .isPresent(),
                    300 * SECOND_NANOS);
            assertEquals(
                    List.of(),
                    world.pathCounts.keySet().stream()
                            .filter(path -> path.equals("event: TAKEOVER") || path.startsWith("recovery: pause"))
                            .toList());
            assertTrue(isCommitted, "The run did not commit tick=" + tick);
            assertTrue(cluster.network.sentBatchBytes > 50L * tick, "The batches bypassed the congested links");
            return cluster.network.sentBatchBytes;
        }
    }
}
