package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
            repairOutputs(script, 1);

            assertFalse(script.cluster.engine.omitsNextRows);
            assertEquals(OptionalInt.empty(), script.getRun(1).lifecycle().firstSuspectTick());
            script.finishRuns();
        }
    }

    /** One machine verifies no tick, so the difference makes one suspect. Three machines have agreed on each tick. */
    @ParameterizedTest
    @CsvSource({"1, true", "3, false"})
    void storesNoRowsThatTwoRepairsDoNotReproduce(int machineCount, boolean expectsMark) throws IOException {
        try (var script = new ScriptedRun(1, WORKLOAD, machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.finishRuns();
            List<BlobRef> parts = script.getRun(1).listBlobs().outputParts();
            int wrongTick = IntStream.rangeClosed(5, WORKLOAD.spec.finalTick())
                    .filter(tick -> WORKLOAD.expectedOutputHashes[tick] != 0)
                    .findFirst()
                    .orElseThrow();
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.cluster.engine.outputsByTick.put(wrongTick, new byte[0]);
            repairOutputs(script, 1);

            assertEquals(
                    expectsMark ? OptionalInt.of(wrongTick) : OptionalInt.empty(),
                    script.getRun(1).lifecycle().firstSuspectTick());
            String failure = script.cluster
                    .commitLog
                    .getState()
                    .getRecomputations(1)
                    .getFirst()
                    .lifecycle()
                    .failure();
            assertTrue(failure.contains("tick " + wrongTick + " differs"), failure);
            assertEquals(parts, script.getRun(1).listBlobs().outputParts());
        }
    }

    /** One machine has no standby. */
    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 3", "4, 3", "1, 1"})
    void repeatsRepairWithMiscalculatedRowsOfAnEarlierRelease(long seed, int machineCount) throws IOException {
        try (var script = new ScriptedRun(seed, WORKLOAD, machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.deleteRun();
            long runId = script.cluster.commitLog.getState().nextRunId();
            script.cluster.commitLog.applyDirectly(
                    new Command.SubmitRun("stored", 0, createThirdVersionSpec(), machineCount, Optional.empty()));
            script.finishRuns();
            script.cluster.checker.isEnabled = false; // It rejects a failed repair, which is repeated.
            script.cluster.engine.omitsNextRows = true;
            repairOutputs(script, runId);

            assertFalse(script.cluster.engine.omitsNextRows);
            assertEquals(OptionalInt.empty(), script.getRun(runId).lifecycle().firstSuspectTick());
            script.finishRuns();
        }
    }

    /** The second machine has no memory for standbys, so the first attempt executes its ticks once. */
    @Test
    void repeatsRepairOfAnEarlierReleaseThatLackedStandbys() throws IOException {
        try (var script = new ScriptedRun(1, WORKLOAD, 1, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.deleteRun();
            script.cluster.addWorker("machine-1", 1).start();
            long runId = script.cluster.commitLog.getState().nextRunId();
            script.cluster.commitLog.applyDirectly(
                    new Command.SubmitRun("stored", 0, createThirdVersionSpec(), 2, Optional.empty()));
            script.finishRuns();
            script.cluster.checker.isEnabled = false; // It rejects the wrong rows of the first attempt.
            script.cluster.engine.omitsNextRows = true;
            repairOutputs(script, runId);

            assertFalse(script.cluster.engine.omitsNextRows);
            assertEquals(2, script.getRun(runId).submission().replicaCount());
            script.finishRuns();
        }
    }

    /** The heap of the only worker holds the four primaries and no second executor, two of them, or all. */
    @ParameterizedTest
    @ValueSource(ints = {24, 16, 12})
    void checksRepairOfAnEarlierReleaseWithinTheHeapLimit(int executorPercent) throws IOException {
        try (var script = new ScriptedRun(1, WORKLOAD, 1, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.deleteRun();
            script.cluster.engine.executorHeapBytes = SimulatedCluster.AMPLE_MEMORY_BYTES / 2 / 100 * executorPercent;
            long runId = script.cluster.commitLog.getState().nextRunId();
            script.cluster.commitLog.applyDirectly(
                    new Command.SubmitRun("stored", 0, createThirdVersionSpec(), 1, Optional.empty()));
            script.finishRuns();
            script.cluster.checker.isEnabled = false; // It rejects a failed repair, which is repeated.
            script.cluster.engine.omitsNextRows = true;
            repairOutputs(script, runId);

            assertFalse(script.cluster.engine.omitsNextRows);
            assertEquals(OptionalInt.empty(), script.getRun(runId).lifecycle().firstSuspectTick());
            script.finishRuns();
        }
    }

    private static RunSpec createThirdVersionSpec() {
        RunSpec spec = WORKLOAD.spec;
        return new RunSpec(
                spec.graphId(),
                spec.scenarioJson().replaceFirst("(\"format_version\" *: *)\\d+", "$13"),
                spec.modelJar(),
                spec.globalPlan(),
                spec.finalTick(),
                spec.snapshotTicks(),
                VerificationPolicy.SAMPLED,
                spec.stateBytes(),
                spec.memoryBytes(),
                spec.origin(),
                spec.tickLogBytes(),
                spec.resultSchema());
    }

    private static void repairOutputs(ScriptedRun script, long runId) throws IOException {
        script.destroyBlobs(script.getRun(runId).listBlobs().outputParts());
        script.runUntil("the repair", () -> hasPendingRepair(script, runId));
        script.runUntil("the end of the repair", () -> !hasPendingRepair(script, runId));
    }

    private static boolean hasPendingRepair(ScriptedRun script, long runId) {
        return script.cluster.commitLog.getState().getRecomputations(runId).stream()
                .anyMatch(run -> run.submission().hasGoal(Submission.Goal.OUTPUTS)
                        && !(run.submission().isRetry() && run.lifecycle().hasFailure()));
    }
}
