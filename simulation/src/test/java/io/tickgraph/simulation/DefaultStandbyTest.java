package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The standbys of {@code verify = "standby"} stall no run, and a local replay verifies each shard that has none. */
class DefaultStandbyTest {
    /** {@code signal-audit} in 6 shards, none of which sleeps. */
    private static final Workload SIX_SHARDS = Workload.getDefaultModeVariant(12);

    private static final Workload ONE_SHARD = Workload.getDefaultModeVariant(0);

    /** Half of the time for which a commit waits for a standby. */
    private static final long COMMIT_TIMEOUT_NANOS = 5 * SECOND_NANOS;

    enum Fault {
        KILL,
        PAUSE,
        DRAIN,
        FULL_DISK,
        COORDINATOR_RESTART
    }

    @ParameterizedTest
    @EnumSource
    void verifiesEveryTickAcrossFault(Fault fault) {
        for (int index = 0; index < 2; index++) {
            try (var script = startRun(SIX_SHARDS, 4, 100)) {
                script.runUntilTick(20);
                Host worker = script.cluster.workers.get(index);
                switch (fault) {
                    case KILL -> worker.kill();
                    case PAUSE -> Objects.requireNonNull(worker.process).setPaused(true);
                    case DRAIN -> drainWorker(script, worker);
                    case FULL_DISK -> worker.disk.isFull = true;
                    case COORDINATOR_RESTART -> {
                        script.cluster.coordinators.get(index).kill();
                        script.cluster.coordinators.get(index).start();
                    }
                }
                waitForCompletionWithoutStall(script);

                assertVerifiedBeforeEachCommit(script.getRun(1));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 100", "1, 6", "2, 3", "3, 2", "3, 3"})
    void replaysLocallyWhereNoStandbyFits(int machineCount, int shardsPerWorker) {
        try (var script = startRun(SIX_SHARDS, machineCount, shardsPerWorker)) {
            waitForCompletionWithoutStall(script);

            assertVerifiedBeforeEachCommit(script.getRun(1));
            assertEquals(List.of(), listEvents(script.getRun(1), RunEvent.Type.PAUSE));
        }
    }

    @Test
    void givesMemoryOfStandbysToTakeover() {
        try (var script = startRun(SIX_SHARDS, 3, 5)) {
            script.runUntilTick(20);
            script.cluster.workers.getFirst().kill();
            waitForCompletionWithoutStall(script);

            assertVerifiedBeforeEachCommit(script.getRun(1));
        }
    }

    @Test
    void replaysLocallyWhileStandbyIsBlocked() {
        try (var script = startRun(ONE_SHARD, 2, 100)) {
            script.runUntilTick(20);
            Host standby = script.cluster.workers.stream()
                    .filter(worker -> !hasPrimary(script.getRun(1), worker))
                    .findFirst()
                    .orElseThrow();
            standby.blocksTask = () -> true;
            script.finishRuns();

            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
            assertVerifiedBeforeEachCommit(script.getRun(1));
        }
    }

    /** The standby is blocked, and the program of a local replay cannot be loaded. */
    @Test
    void commitsAfterTimeoutAndThenCatchesUp() {
        try (var script = startRun(ONE_SHARD, 2, 100)) {
            script.runUntilTick(20);
            script.cluster.engine.programFailureCount = Integer.MAX_VALUE;
            Host standby = script.cluster.workers.stream()
                    .filter(worker -> !hasPrimary(script.getRun(1), worker))
                    .findFirst()
                    .orElseThrow();
            standby.blocksTask = () -> true;
            script.runFor(COMMIT_TIMEOUT_NANOS);
            int verifiedTick = script.getRun(1).getCommittedTick();
            script.runUntilTick(ONE_SHARD.spec.finalTick());
            script.runFor(60 * SECOND_NANOS);
            assertEquals(verifiedTick, script.getRun(1).getVerifiedTick());
            assertFalse(script.getRun(1).lifecycle().phase().isTerminal());

            standby.blocksTask = () -> false;
            script.cluster.engine.programFailureCount = 0;
            Objects.requireNonNull(standby.process).unblockTasks();
            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
            assertEquals(ONE_SHARD.spec.finalTick(), script.getRun(1).getVerifiedTick());
            assertEquals(
                    2, listEvents(script.getRun(1), RunEvent.Type.VERIFICATION).size());
        }
    }

    @Test
    void awaitsStandbyOnMachineThatJoins() {
        try (var script = startRun(SIX_SHARDS, 1, 100)) {
            script.cluster.workers.getFirst().computeSlowness = 5;
            script.runUntilTick(10);
            script.cluster
                    .addWorker("joining-machine", SimulatedCluster.AMPLE_MEMORY_BYTES)
                    .start();
            script.runUntil(
                    "a tick of two machines",
                    () -> !script.getRun(1).progress().verifiedRanges().isEmpty());
            script.cluster.engine.miscalculatingShard = 0;
            script.finishRuns();

            assertEquals(1, script.getRun(1).progress().discards().size());
            assertVerifiedBeforeEachCommit(script.getRun(1));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesVerificationAfterFailover(boolean hasJoiningMachine) {
        try (var script = startRun(SIX_SHARDS, 1, 100)) {
            script.cluster.workers.getFirst().computeSlowness = 5;
            script.runUntilTick(10);
            if (hasJoiningMachine) {
                script.pauseRun();
                script.cluster
                        .addWorker("joining-machine", SimulatedCluster.AMPLE_MEMORY_BYTES)
                        .start();
                script.runFor(COMMIT_TIMEOUT_NANOS);
            }
            script.cluster.coordinators.forEach(Host::kill);
            script.cluster.coordinators.forEach(Host::start);
            script.runFor(COMMIT_TIMEOUT_NANOS);
            script.resumeRun();
            script.finishRuns();

            assertVerifiedBeforeEachCommit(script.getRun(1));
        }
    }

    @Test
    void givesMemoryOfStandbysToAnotherRun() {
        try (var script = startRun(SIX_SHARDS, 3, 5)) {
            script.runUntilTick(20);
            script.pauseRun();
            long secondId = submitSecondRun(script);
            script.runUntil(
                    "the second run", () -> script.getRun(secondId).lifecycle().isRetired());
            script.resumeRun();
            script.finishRuns();

            for (RunRecord run : script.cluster.commitLog.getState().runs()) {
                assertEquals(RunState.COMPLETED, run.lifecycle().getState());
                assertEquals(List.of(), listEvents(run, RunEvent.Type.PREEMPTION));
            }
        }
    }

    /** Paused runs keep their executors, so only standbys can make room. */
    @ParameterizedTest
    @CsvSource({"4, 2, false", "3, 6, true", "4, 4, true"})
    void givesMemoryOfStandbysToEvacuation(int machineCount, int shardsPerWorker, boolean hasSecondRun) {
        for (int index = 0; index < machineCount; index++) {
            try (var script = startRun(SIX_SHARDS, machineCount, shardsPerWorker)) {
                script.runUntilTick(20);
                script.pauseRun();
                if (hasSecondRun) {
                    long secondId = submitSecondRun(script);
                    script.runUntil(
                            "the second run", () -> script.getRun(secondId).getCommittedTick() >= 20);
                    script.cluster.commitLog.applyDirectly(new Command.SetPaused(secondId, true));
                }
                script.runFor(COMMIT_TIMEOUT_NANOS);
                Host worker = script.cluster.workers.get(index);
                drainWorker(script, worker);

                script.runUntil(
                        "the evacuation of " + worker.name,
                        () -> script.cluster.commitLog.getState().runs().stream()
                                .noneMatch(run -> hasPrimary(run, worker)
                                        || run.activity().awaitsMemory()));
                assertEquals(List.of(), listEvents(script.getRun(1), RunEvent.Type.PREEMPTION));
            }
        }
    }

    @Test
    void movesStandbysFromSlowWorker() {
        try (var script = startRun(Workload.getDefaultModeVariant(20), 4, 100)) {
            script.runUntilTick(10);
            Host slowWorker = script.cluster.workers.getFirst();
            slowWorker.computeSlowness = 20;
            script.runUntil("the migrations", () -> !hasPrimary(script.getRun(1), slowWorker));
            script.runFor(SECOND_NANOS);
            assertFalse(script.getRun(1).lifecycle().phase().isTerminal());

            slowWorker.blocksTask = () -> true;
            waitForCompletionWithoutStall(script);
        }
    }

    private static ScriptedRun startRun(Workload workload, int machineCount, int shardsPerWorker) {
        long shardBytes = Arrays.stream(workload.spec.memoryBytes()).max().orElseThrow();
        return new ScriptedRun(1, workload, machineCount, shardsPerWorker * shardBytes);
    }

    private static long submitSecondRun(ScriptedRun script) {
        long runId = script.cluster.commitLog.getState().nextRunId();
        script.cluster.commitLog.applyDirectly(new Command.SubmitRun(
                "second", 0, script.cluster.workload.spec, script.cluster.workers.size(), Optional.empty()));
        return runId;
    }

    private static void drainWorker(ScriptedRun script, Host worker) {
        script.cluster.commitLog.applyDirectly(new Command.SetDrained(worker.name, true));
    }

    private static void waitForCompletionWithoutStall(ScriptedRun script) {
        while (script.getRun(1).getCommittedTick() < script.getRun(1).getSpec().finalTick()) {
            int tick = script.getRun(1).getCommittedTick();
            assertTrue(
                    script.world.queue.runUntil(() -> script.getRun(1).getCommittedTick() > tick, COMMIT_TIMEOUT_NANOS),
                    "No commit after committedTick=" + tick);
        }
        script.finishRuns();
        assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
    }

    private static void assertVerifiedBeforeEachCommit(RunRecord run) {
        assertEquals(run.getSpec().finalTick(), run.getVerifiedTick());
        assertEquals(List.of(), listEvents(run, RunEvent.Type.VERIFICATION));
    }

    private static boolean hasPrimary(RunRecord run, Host worker) {
        return run.activity().shards().stream().anyMatch(shard -> shard.worker().equals(worker.name));
    }

    private static List<RunEvent> listEvents(RunRecord run, RunEvent.Type type) {
        return run.activity().events().stream()
                .filter(event -> event.type() == type)
                .toList();
    }
}
