package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recomputation is executed once, and its output rows differ while its digests and counters are the committed ones. */
class RecomputedRowsTest {
    /** An epidemic in 4 shards, with output rows. */
    private static final Workload WORKLOAD = Workload.getDefaultModeVariant(31);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void repeatsRepairWithMiscalculatedRows(int machineCount) throws IOException {
        try (var script = new ScriptedRun(1, WORKLOAD, machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.finishRuns();
            script.cluster.checker.hasMiscalculation = true;
            script.cluster.engine.omitsNextRows = true;
            repairOutputs(script);

            assertFalse(script.cluster.engine.omitsNextRows);
            assertEquals(OptionalInt.empty(), script.getRun(1).lifecycle().firstSuspectTick());
            script.finishRuns();
        }
    }

    @Test
    void storesNoRowsThatTwoRepairsDoNotReproduce() throws IOException {
        // One machine verifies no tick, so the difference makes one suspect.
        try (var script = new ScriptedRun(1, WORKLOAD, 1, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.finishRuns();
            List<BlobRef> parts = script.getRun(1).listBlobs().outputParts();
            int wrongTick = IntStream.rangeClosed(5, WORKLOAD.spec.finalTick())
                    .filter(tick -> WORKLOAD.expectedOutputHashes[tick] != 0)
                    .findFirst()
                    .orElseThrow();
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.cluster.engine.outputsByTick.put(wrongTick, new byte[0]);
            repairOutputs(script);

            assertEquals(OptionalInt.of(wrongTick), script.getRun(1).lifecycle().firstSuspectTick());
            assertEquals(parts, script.getRun(1).listBlobs().outputParts());
        }
    }

    private static void repairOutputs(ScriptedRun script) throws IOException {
        script.destroyBlobs(script.getRun(1).listBlobs().outputParts());
        script.runUntil("the repair", () -> hasPendingRepair(script));
        script.runUntil("the end of the repair", () -> !hasPendingRepair(script));
    }

    private static boolean hasPendingRepair(ScriptedRun script) {
        return script.cluster.commitLog.getState().getRecomputations(1).stream()
                .anyMatch(run -> run.submission().hasGoal(Submission.Goal.OUTPUTS)
                        && !(run.submission().isRetry() && run.lifecycle().hasFailure()));
    }
}
