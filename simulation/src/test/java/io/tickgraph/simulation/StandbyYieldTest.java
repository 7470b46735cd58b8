package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Stall;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StandbyYieldTest {
    private static final Workload WORKLOAD = Workload.getDefaultModeVariant(12);

    @Test
    void keepsStandbysBesideRunWhoseShardFitsOnNoWorker() {
        try (var script = new ScriptedRun(1, WORKLOAD, 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.deleteRun();
            script.runFor(5 * SECOND_NANOS);
            long oversizedId = submitRun(script, "oversized", createOversizedSpec());
            script.runUntil(
                    "the pause",
                    () -> script.getRun(oversizedId).lifecycle().stall().isPresent());

            long runId = submitRun(script, "small", WORKLOAD.spec);
            script.cluster.commitLog.applyDirectly(new Command.SetPriority(runId, Priority.HIGH));
            script.runUntil("tick 20", () -> script.getRun(runId).getCommittedTick() >= 20);

            assertEquals(
                    Optional.of(Stall.Resource.MEMORY),
                    script.getRun(oversizedId).lifecycle().stall().map(Stall::resource));
            assertEquals(
                    script.getRun(runId).getCommittedTick(),
                    script.getRun(runId).getVerifiedTick());
        }
    }

    /** A worker holds seven executors: the two primaries of both runs, and three of their four standbys. */
    @Test
    void givesMemoryOfPausedRunsStandbysToExecutingRun() {
        long shardBytes = Arrays.stream(WORKLOAD.spec.memoryBytes()).max().orElseThrow();
        try (var script = new ScriptedRun(1, WORKLOAD, 3, 7 * shardBytes)) {
            script.runUntilTick(5);
            script.pauseRun();
            long runId = submitRun(script, "second", WORKLOAD.spec);

            script.runUntil(
                    "a standby for every shard of the second run",
                    () -> script.getRun(runId).activity().events().stream()
                                    .anyMatch(event -> event.type() == RunEvent.Type.VERIFICATION
                                            && event.detail().contains("again"))
                            || script.getRun(runId).getVerifiedTick() >= 20);
        }
    }

    private static long submitRun(ScriptedRun script, String requestId, RunSpec spec) {
        long runId = script.cluster.commitLog.getState().nextRunId();
        script.cluster.commitLog.applyDirectly(new Command.SubmitRun(requestId, 0, spec, 3, Optional.empty()));
        return runId;
    }

    private static RunSpec createOversizedSpec() {
        RunSpec spec = WORKLOAD.spec;
        long[] memoryBytes = spec.memoryBytes().clone();
        memoryBytes[0] = SimulatedCluster.AMPLE_MEMORY_BYTES + 1;
        return new RunSpec(
                spec.graphId(),
                spec.scenarioJson(),
                spec.modelJar(),
                spec.globalPlan(),
                spec.finalTick(),
                spec.snapshotTicks(),
                false,
                spec.stateBytes(),
                memoryBytes,
                spec.origin(),
                spec.tickLogBytes(),
                false,
                spec.resultSchema());
    }
}
