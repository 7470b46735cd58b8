package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunState;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four shards with output rows on four workers, of which each has the memory for one executor. */
class StrandedPrimaryTest {
    private static final Workload WORKLOAD = Workload.getVariant(31);
    private static final long WORKER_MEMORY_BYTES =
            Arrays.stream(WORKLOAD.spec.memoryBytes()).max().orElseThrow();

    @Test
    void pausesRunUntilAWorkerWithMemoryJoins() {
        try (ScriptedRun script = startRunWithHungDisk()) {
            script.runUntil("the pause", () -> script.getRun(1).lifecycle().getState() == RunState.PAUSED);
            String reason = script.getRun(1).lifecycle().getReason();
            assertTrue(reason.startsWith("The disk of worker-0 cannot store"), reason);

            script.cluster.addWorker("machine-4", WORKER_MEMORY_BYTES);
            script.cluster.workers.getLast().start();

            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().phase());
        }
    }

    @Test
    void cancelledRunReleasesItsReservationAndShowsNoPauseReason() {
        try (ScriptedRun script = startRunWithHungDisk()) {
            script.runFor(2 * SECOND_NANOS);
            script.cluster.commitLog.applyDirectly(new Command.CancelRun(1));

            script.runUntil(
                    "the stall", () -> script.getRun(1).lifecycle().stall().isPresent());
            assertEquals("", script.getRun(1).lifecycle().getReason());
            script.runUntil("the retirement", () -> script.getRun(1).lifecycle().isRetired());
        }
    }

    /** With spare memory, neither the final audit nor the last seal nor the final snapshot waits for a hung disk. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void endsRunWhoseWorkerHangsAtTheFinalTick(int workerIndex) {
        try (var script = new ScriptedRun(workerIndex, 31, 4)) {
            script.runUntilTick(WORKLOAD.spec.finalTick());
            script.cluster.workers.get(workerIndex).disk.isHung = true;

            script.finishRuns();

            assertTrue(script.getRun(1)
                    .artifacts()
                    .findSnapshot(WORKLOAD.spec.finalTick())
                    .isPresent());
        }
    }

    private static ScriptedRun startRunWithHungDisk() {
        var script = new ScriptedRun(1, WORKLOAD, 4, WORKER_MEMORY_BYTES);
        script.runUntilTick(100);
        script.cluster.workers.getFirst().disk.isHung = true;
        return script;
    }
}
