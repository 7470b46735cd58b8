package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyYieldTest {
    private static final Workload WORKLOAD = Workload.getDefaultModeVariant(12);
    private static final Workload FOUR_SHARDS = Workload.getDefaultModeVariant(10);
    private static final long MIB = 1 << 20;

    @Test
    void keepsStandbysBesideRunWhoseShardFitsOnNoWorker() {
        try (var script = new ScriptedRun(1, WORKLOAD, 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.deleteRun();
            script.runFor(5 * SECOND_NANOS);
            long oversizedId = submitRun(script, "oversized", createOversizedSpec(script));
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

    /** The second run's standbys fill the one worker that could take a shard of the first, and that is outside its pool. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesMemoryToTakeoverOutsideThePool(boolean isCopySlow) {
        try (var script = new ScriptedRun(1, FOUR_SHARDS, 5, 100 * MIB)) {
            script.deleteRun();
            script.runFor(5 * SECOND_NANOS);
            List<Host> workers = script.cluster.workers;
            long largeId = script.admitRun(VerificationPolicy.SAMPLED, 70 * MIB, workers.subList(0, 4));
            script.runUntil("tick 80", () -> script.getRun(largeId).getCommittedTick() >= 80);
            script.pauseAfterFirstCommit(largeId);
            long smallId = script.admitRun(WORKLOAD.spec.getPolicy(), 25 * MIB, workers.subList(1, 5));
            script.pauseAfterFirstCommit(smallId);

            // The worker reserves the shard's memory only once it has the checkpoint.
            Host spare = workers.getLast();
            spare.disk.failingPathPrefix = "runs/" + largeId + "/";
            spare.disk.isHung = isCopySlow;
            workers.getFirst().kill();
            script.runFor(8 * SECOND_NANOS);
            spare.disk.isHung = false;
            int tick = script.getRun(largeId).getCommittedTick();
            script.cluster.commitLog.applyDirectly(new Command.SetPaused(largeId, false));
            script.runUntil("a commit", () -> script.getRun(largeId).getCommittedTick() > tick + 20);

            assertEquals(List.of(), script.listEvents(smallId, RunEvent.Type.PREEMPTION));
            assertEquals(
                    1,
                    script.listEvents(largeId, RunEvent.Type.PAUSE).stream()
                            .filter(event -> event.detail().contains("memory"))
                            .count());
        }
    }

    /** Each machine has two workers, which share 100 MiB. The first run's primaries and standbys take 80 MiB of it. */
    @Test
    void givesMemoryToRunOnOtherWorkersOfTheMachines() {
        try (var script = new ScriptedRun(1, WORKLOAD, 3, 100 * MIB)) {
            script.deleteRun();
            List<Host> firstPool = List.copyOf(script.cluster.workers);
            List<Host> secondPool = firstPool.stream()
                    .map(worker -> script.cluster.addWorker(worker.machine, 100 * MIB))
                    .toList();
            secondPool.forEach(Host::start);
            script.runFor(5 * SECOND_NANOS);
            long firstId = script.admitRun(WORKLOAD.spec.getPolicy(), 20 * MIB, firstPool);
            script.pauseAfterFirstCommit(firstId);

            long secondId = script.admitRun(VerificationPolicy.SAMPLED, 19 * MIB, secondPool);
            script.runUntil("tick 20", () -> script.getRun(secondId).getCommittedTick() >= 20);

            assertEquals(List.of(), script.listEvents(firstId, RunEvent.Type.PREEMPTION));
        }
    }

    private static long submitRun(ScriptedRun script, String requestId, RunSpec spec) {
        long runId = script.cluster.commitLog.getState().nextRunId();
        script.cluster.commitLog.applyDirectly(new Command.SubmitRun(requestId, 0, spec, 3, Optional.empty()));
        return runId;
    }

    private static RunSpec createOversizedSpec(ScriptedRun script) {
        long[] memoryBytes = WORKLOAD.spec.memoryBytes().clone();
        memoryBytes[0] = SimulatedCluster.AMPLE_MEMORY_BYTES + 1;
        return script.createSpec(VerificationPolicy.SAMPLED, memoryBytes);
    }
}
