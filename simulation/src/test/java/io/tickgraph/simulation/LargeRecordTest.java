package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunSpec;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A large record that stays in the commit log counts against the limit for its owner's submissions. */
class LargeRecordTest {
    private static final String FAILURE_MESSAGE = "The ended run's schema is still in the commit log";

    @Test
    void endedRunOfSixMebibytesLeavesTheCommitLog() {
        assertTrue(leavesCommitLog(6 << 20), FAILURE_MESSAGE);
    }

    @Test
    void endedRunOfTwelveMebibytesLeavesTheCommitLog() {
        assertTrue(leavesCommitLog(12 << 20), FAILURE_MESSAGE);
    }

    @Test
    void endedRunAboveSixtyFourMebibytesLeavesTheCommitLog() {
        assertTrue(leavesCommitLog(65 << 20), FAILURE_MESSAGE);
    }

    /** The run is cancelled while it is queued, so its schema is never decoded. */
    private static boolean leavesCommitLog(int schemaBytes) {
        try (var ensemble = new EnsembleSimulation(1, Workload.getVariant(1), 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            ensemble.finishRuns();
            long runId = ensemble.getState().nextRunId();
            RunSpec spec = ensemble.cluster.workload.spec.withResultSchema(new byte[schemaBytes]);
            ensemble.cluster.commitLog.applyDirectly(new Command.SubmitRun("large", 0, spec, 3, Optional.empty()));
            ensemble.cluster.commitLog.applyDirectly(new Command.CancelRun(runId));
            assertTrue(
                    ensemble.getState().findRun(runId).orElseThrow().lifecycle().isRetired());
            assertTrue(ensemble.getState().estimateSizeBytes() >= schemaBytes);
            return ensemble.cluster.world.queue.runUntil(
                    () -> ensemble.getState().estimateSizeBytes() < 1 << 20, 60 * SECOND_NANOS);
        }
    }
}
