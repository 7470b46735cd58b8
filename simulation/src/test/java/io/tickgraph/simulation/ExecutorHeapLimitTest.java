package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.Stall;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of six shards, by default on three workers, whose executors take most of the heap that a worker has for them. */
class ExecutorHeapLimitTest {
    private static final int SIX_SHARD_VARIANT = 12;
    private static final Workload SAMPLED = Workload.getVariant(SIX_SHARD_VARIANT);
    private static final Workload DEFAULT_MODE = Workload.getDefaultModeVariant(SIX_SHARD_VARIANT);
    private static final Workload VERIFIES_ALL = Workload.getVariant(19);
    private static final long EXECUTOR_LIMIT_BYTES = SimulatedCluster.AMPLE_MEMORY_BYTES / 2;

    @Test
    void resumesRunAfterRestartOfAWorkerWhoseShardsFitNowhereElse() {
        assertResumesAfterRestart(SAMPLED, 37);
        assertResumesAfterRestart(DEFAULT_MODE, 37);
        assertResumesAfterRestart(VERIFIES_ALL, 21);
    }

    @Test
    void suspendsPausedRunWhoseExecutorsTakeTheHeapOfSeveralWorkers() {
        try (ScriptedRun script = startRun(SAMPLED, 29)) {
            script.runUntilTick(5);
            script.pauseRun();

            assertCommitsTick(script, submitRun(script, Priority.HIGH), 2);
        }
    }

    /** A worker holds its two primaries and no standby, one standby, or both. */
    @ParameterizedTest
    @ValueSource(ints = {49, 33, 24})
    void completesRunWhoseStandbysFitOnlyInPart(int executorPercent) {
        try (ScriptedRun script = startRun(DEFAULT_MODE, executorPercent)) {
            script.finishRuns();

            assertEquals(DEFAULT_MODE.spec.finalTick(), script.getRun(1).getCommittedTick());
        }
    }

    /** The executors of the first run take 80% of the limit, and the primaries of the second need 40%. */
    @Test
    void startsRunBesideStandbysThatFillTheHeap() {
        try (ScriptedRun script = startRun(DEFAULT_MODE, 20)) {
            script.runUntilTick(5);
            script.pauseRun();
            assertTrue(script.getRun(1).getVerifiedTick() >= 0);
            long runId = submitRun(script, Priority.LOW);

            script.runUntil("the second run", () -> {
                assertFalse(script.getRun(1).lifecycle().isSuspended());
                return script.getRun(runId).getCommittedTick() >= 50;
            });
        }
    }

    /** The heaps hold one, one and four executors. */
    @Test
    void dividesShardsByTheSizeOfTheHeaps() {
        try (ScriptedRun script = startRun(SAMPLED, 24)) {
            for (Host worker : script.cluster.workers.subList(0, 2)) {
                worker.kill();
                worker.heapBytes /= 4;
                worker.start();
            }

            assertCommitsTick(script, 1, 50);
        }
    }

    /** Two workers hold four of the six executors, whatever the other run does. */
    @Test
    void preemptsNothingForRunThatIdleHeapsCannotHold() {
        try (ScriptedRun script = startRun(SAMPLED, 37)) {
            script.runUntilTick(5);
            script.cluster.workers.getLast().kill();
            long runId = submitRun(script, Priority.LOW);

            script.world.queue.runUntil(() -> script.getRun(runId).lifecycle().isSuspended(), 40 * SECOND_NANOS);

            assertFalse(script.getRun(runId).lifecycle().isSuspended());
            Stall stall = script.getRun(1).lifecycle().stall().orElseThrow();
            assertEquals(Stall.Resource.HEAP, stall.resource());
            assertTrue(stall.reason().contains("hold 4 of the run's 6 executors"), stall.reason());
        }
    }

    /** The heap of the only worker holds six executors, and each audit discards one of the first run. */
    @Test
    void completesRunWithoutStallBesideRunsThatFitOnlyInPart() {
        try (ScriptedRun script = startRun(SAMPLED, 15, 1)) {
            script.runUntilTick(1);
            submitRun(script, Priority.LOW);
            submitRun(script, Priority.LOW);

            script.runUntil("the end of the first run", () -> {
                assertEquals(Optional.empty(), script.getRun(1).lifecycle().stall());
                return script.getRun(1).lifecycle().phase().isTerminal();
            });

            assertFalse(script.cluster.selfAuditedShards.isEmpty());
            script.finishRuns();
        }
    }

    /** The heap of the only worker holds four of the six executors. */
    @Test
    void loadsNoExecutorOfRunThatFitsOnlyInPart() {
        try (ScriptedRun script = startRun(SAMPLED, 24, 1)) {
            script.runUntil(
                    "the stall", () -> script.getRun(1).lifecycle().stall().isPresent());
            script.runFor(5 * SECOND_NANOS);

            assertTrue(IntStream.range(0, 6).noneMatch(script.cluster.engine::hasOpenExecutor));
        }
    }

    private static void assertResumesAfterRestart(Workload workload, int executorPercent) {
        try (ScriptedRun script = startRun(workload, executorPercent)) {
            script.runUntilTick(5);
            Host worker = script.cluster.workers.getLast();
            worker.kill();
            script.runFor(15 * SECOND_NANOS);
            worker.start();

            assertCommitsTick(script, 1, script.getRun(1).getCommittedTick() + 10);
        }
    }

    private static ScriptedRun startRun(Workload workload, int executorPercent) {
        return startRun(workload, executorPercent, 3);
    }

    /** Each executor takes {@code executorPercent} of a worker's limit. */
    private static ScriptedRun startRun(Workload workload, int executorPercent, int workerCount) {
        var script = new ScriptedRun(1, workload, workerCount, SimulatedCluster.AMPLE_MEMORY_BYTES);
        script.cluster.engine.executorHeapBytes = EXECUTOR_LIMIT_BYTES / 100 * executorPercent;
        return script;
    }

    private static long submitRun(ScriptedRun script, Priority priority) {
        long runId = script.cluster.commitLog.getState().nextRunId();
        script.cluster.commitLog.applyDirectly(new Command.SubmitRun(
                "run-" + runId, 0, script.cluster.workload.spec, script.cluster.workers.size(), Optional.empty()));
        script.cluster.commitLog.applyDirectly(new Command.SetPriority(runId, priority));
        return runId;
    }

    /** The failure's message has every executor error that a worker reported meanwhile. */
    private static void assertCommitsTick(ScriptedRun script, long runId, int expectedTick) {
        var executorErrors = new TreeSet<String>();
        boolean isCommitted = script.world.queue.runUntil(
                () -> {
                    executorErrors.addAll(script.cluster.lastExecutorErrorByWorker.values());
                    return script.getRun(runId).getCommittedTick() >= expectedTick;
                },
                120 * SECOND_NANOS);
        assertTrue(isCommitted, "runId=" + runId + " did not commit tick=" + expectedTick + ": " + executorErrors);
    }
}
