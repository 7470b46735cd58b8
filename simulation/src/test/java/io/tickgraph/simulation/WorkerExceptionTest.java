package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.ModelException;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunState;
import java.io.IOException;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exceptions on a worker, which say nothing about the results of completed executions. */
class WorkerExceptionTest {
    /** {@code signal-audit} in 2 shards. */
    private static final int AUDIT_VARIANT = 8;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void continuesAfterReadErrorsInIntactCheckpoint(int machineCount) {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, machineCount)) {
            script.runUntilTick(100);
            script.cluster.engine.failure = new IOException("Input/output error");
            injectFailures(script, "restoreState", 8);
            restartWorkers(script);
            assertCompletes(script);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void continuesAfterUncheckedExceptionsInTicks(int machineCount, boolean isReplay) {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, machineCount)) {
            script.runUntilTick(60);
            injectFailures(script, "executeTick", 4);
            if (isReplay) {
                restartWorkers(script);
            }
            assertCompletes(script);
        }
    }

    @Test
    void continuesAfterUncheckedExceptionsWhileLoadingModel() {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, 1)) {
            script.runUntilTick(60);
            script.cluster.engine.programFailureCount = 4;
            restartWorkers(script);
            assertCompletes(script);
            assertEquals(0, script.cluster.engine.programFailureCount);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void failsRunIfNoWorkerCanExecuteTick(int machineCount) {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, machineCount)) {
            injectFailures(script, "executeTick", Integer.MAX_VALUE);
            assertFailsWithoutSuspectTick(script, "InjectedException");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void failsRunIfNoWorkerCanDecodeCheckpoint(int machineCount) {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, machineCount)) {
            script.runUntilTick(100);
            script.cluster.engine.failure = new IOException("Unknown state format");
            injectFailures(script, "restoreState", Integer.MAX_VALUE);
            restartWorkers(script);
            assertFailsWithoutSuspectTick(script, "Cannot restore");
        }
    }

    @Test
    void marksNoTickAfterModelExceptionInReplay() {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, 1)) {
            script.runUntilTick(60);
            script.cluster.engine.failure = new ModelException("Injected failure", null);
            injectFailures(script, "executeTick", Integer.MAX_VALUE);
            restartWorkers(script);
            assertFailsWithoutSuspectTick(script, "a replay failed");
        }
    }

    private static void injectFailures(ScriptedRun script, String methodName, int failureCount) {
        script.cluster.engine.failingMethodName = methodName;
        script.cluster.engine.failureCount = failureCount;
    }

    private static void restartWorkers(ScriptedRun script) {
        script.cluster.workers.forEach(Host::kill);
        script.cluster.workers.forEach(Host::start);
    }

    private static void assertCompletes(ScriptedRun script) {
        script.finishRuns();
        Lifecycle lifecycle = script.getRun(1).lifecycle();
        assertEquals(RunState.COMPLETED, lifecycle.phase(), lifecycle.failure());
        assertEquals(0, script.cluster.engine.failureCount);
    }

    private static void assertFailsWithoutSuspectTick(ScriptedRun script, String expectedCause) {
        script.cluster.checker.isEnabled = false;
        script.runUntil("the failure", () -> script.getRun(1).lifecycle().isRetired());
        Lifecycle lifecycle = script.getRun(1).lifecycle();
        assertEquals(RunState.FAILED, lifecycle.phase());
        assertEquals(OptionalInt.empty(), lifecycle.firstSuspectTick());
        assertTrue(lifecycle.failure().contains(expectedCause), lifecycle.failure());
    }
}
