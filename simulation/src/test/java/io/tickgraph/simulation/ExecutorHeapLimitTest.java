package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Priority;
import java.util.Optional;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Runs of six shards on three workers, whose executors take most of the heap that a worker has for them. */
class ExecutorHeapLimitTest {
    private static final int SIX_SHARD_VARIANT = 12;
    private static final long EXECUTOR_LIMIT_BYTES = SimulatedCluster.AMPLE_MEMORY_BYTES / 2;
    private static final String REFUSAL_TEXT = "no room for the fields";

    /** Expected to fail: see journal/bug-heap-limit-run-never-resumes-after-worker-restart.md. */
    @Test
    void resumesRunAfterRestartOfAWorkerWhoseShardsFitNowhereElse() {
        expectFailure(AssertionError.class, REFUSAL_TEXT, () -> assertResumesAfterRestart(37));
    }

    /** Expected to fail: see journal/bug-heap-refusal-on-several-workers-hangs-run.md. */
    @Test
    void suspendsPausedRunWhoseExecutorsTakeTheHeapOfSeveralWorkers() {
        expectFailure(AssertionError.class, REFUSAL_TEXT, () -> assertSecondRunCommits(29));
    }

    private static void assertResumesAfterRestart(int executorPercent) {
        try (ScriptedRun script = startRun(executorPercent)) {
            Host worker = script.cluster.workers.getLast();
            worker.kill();
            script.runFor(15 * SECOND_NANOS);
            worker.start();

            assertCommitsTick(script, 1, script.getRun(1).getCommittedTick() + 10);
        }
    }

    private static void assertSecondRunCommits(int executorPercent) {
        try (ScriptedRun script = startRun(executorPercent)) {
            script.pauseRun();
            long runId = script.cluster.commitLog.getState().nextRunId();
            script.cluster.commitLog.applyDirectly(
                    new Command.SubmitRun("urgent", 0, script.cluster.workload.spec, 3, Optional.empty()));
            script.cluster.commitLog.applyDirectly(new Command.SetPriority(runId, Priority.HIGH));

            assertCommitsTick(script, runId, 2);
        }
    }

    /** Each executor takes {@code executorPercent} of a worker's limit. */
    private static ScriptedRun startRun(int executorPercent) {
        var script = new ScriptedRun(1, SIX_SHARD_VARIANT, 3);
        script.cluster.engine.executorHeapBytes = EXECUTOR_LIMIT_BYTES / 100 * executorPercent;
        script.runUntilTick(5);
        return script;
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
