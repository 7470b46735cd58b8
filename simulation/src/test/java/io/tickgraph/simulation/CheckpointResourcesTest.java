package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.Artifacts;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory and the disk bandwidth that checkpoints take. */
class CheckpointResourcesTest {
    /** The state of shard 0 is estimated at 256 MiB. */
    private static final int HEAVY_VARIANT = 6;

    private static final int AUDIT_VARIANT = 8;
    private static final long WORKER_MEMORY_BYTES = 200L << 20;

    @ParameterizedTest(name = "captureMebibytes={0}")
    @CsvSource({"1, true", "256, false"})
    void executesTicksDuringCaptureOnlyIfOldValuesFit(long captureMebibytes, boolean expectsTicks) {
        try (var script = new ScriptedRun(1, Workload.getVariant(HEAVY_VARIANT), 1, WORKER_MEMORY_BYTES)) {
            TrackingEngine engine = script.cluster.engine;
            engine.captureBytes = captureMebibytes << 20;
            Host worker = script.cluster.workers.getFirst();
            worker.computeSlowness = 25; // Makes a checkpoint due before the final tick.
            script.runUntil("a capture", () -> engine.captureCount > 0);
            assertTrue(script.getRun(1).getCommittedTick() < script.cluster.workload.spec.finalTick() - 20);
            worker.computeSlowness = 1;
            worker.diskSlowness = 5000; // Makes its write outlast many ticks.
            script.runFor(SECOND_NANOS);
            worker.diskSlowness = 1;
            script.finishRuns();

            assertEquals(expectsTicks, engine.overlappingTickCount > 0);
        }
    }

    @Test
    void chargesFirstCheckpointsOfForkToBudget() {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, 1)) {
            script.finishRuns();
            Artifacts.Snapshot snapshot =
                    script.getRun(1).artifacts().snapshots().getFirst();
            script.runFor(5 * SECOND_NANOS);
            long initialBytes = getChargedBytes(script);
            // Without executors, the fork writes no later checkpoint.
            script.cluster.workers.getFirst().cannotStartExecutors = true;
            script.cluster.workers.getFirst().disk.hasHardLinks = false; // A link writes nothing; see ForkStartTest.
            script.forkRun(snapshot.getTick());
            script.runFor(5 * SECOND_NANOS);

            long snapshotBytes = snapshot.sumSizeBytes();
            long chargedBytes = getChargedBytes(script) - initialBytes;
            assertTrue(
                    chargedBytes >= snapshotBytes, "chargedBytes=" + chargedBytes + " snapshotBytes=" + snapshotBytes);
        }
    }

    private static long getChargedBytes(ScriptedRun script) {
        var coordinator = (ClusterService) Objects.requireNonNull(script.cluster.coordinators.getFirst().process).node;
        return coordinator.getWorkers().getFirst().capacity().checkpointBytesWritten();
    }
}
