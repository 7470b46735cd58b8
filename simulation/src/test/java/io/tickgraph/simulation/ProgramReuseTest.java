package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunState;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** Each program of a jar is a JVM, whose start takes seconds of CPU time. */
class ProgramReuseTest {
    /** {@code signal-audit} in 6 shards, none of which sleeps. */
    private static final Workload WORKLOAD = Workload.getVariant(12, true);

    private static final int MACHINE_COUNT = 3;
    private static final int PROGRAM_COUNT = 2 * MACHINE_COUNT;

    @Test
    void keepsProgramsAfterCorruptMemory() {
        try (var script = startRun()) {
            TrackingEngine engine = script.cluster.engine;
            engine.miscountingShard = 0;
            script.runUntilTick(WORKLOAD.spec.finalTick());

            assertEquals(1, script.getRun(1).progress().discards().size());
            assertEquals(PROGRAM_COUNT, engine.programCount);
            assertEquals(0, engine.stoppedProgramCount);

            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
            script.runUntil("the stop of all programs", () -> engine.stoppedProgramCount == PROGRAM_COUNT);
        }
    }

    @Test
    void stopsProgramsWhoseTasksOutlastTheirGeneration() {
        try (var script = startRun()) {
            TrackingEngine engine = script.cluster.engine;
            engine.blockedTick = 100;
            var blockedWorkerNames = new HashSet<String>();
            script.cluster.workers.forEach(worker -> worker.blocksTask = () -> {
                boolean isBlocked = engine.takeBlockedCall();
                if (isBlocked) {
                    blockedWorkerNames.add(worker.name);
                }
                return isBlocked;
            });
            script.runUntilTick(engine.blockedTick - 1);

            script.applyChange(new RunChange.DiscardTicks("Corrupt memory"));
            script.runFor(15 * SECOND_NANOS);

            assertFalse(blockedWorkerNames.isEmpty());
            assertEquals(2 * blockedWorkerNames.size(), engine.stoppedProgramCount);
        }
    }

    @Test
    void replacesProgramsAfterUnconfirmedFault() {
        try (var script = startRun()) {
            script.applyChange(new RunChange.ReportFault(script.getRun(1).getCommittedTick() + 1, "An exception"));
            script.runUntilTick(WORKLOAD.spec.finalTick());

            assertTrue(script.getRun(1).progress().discards().getFirst().hasUnconfirmedFault());
            assertEquals(PROGRAM_COUNT, script.cluster.engine.stoppedProgramCount);
            assertEquals(2 * PROGRAM_COUNT, script.cluster.engine.programCount);
        }
    }

    private static ScriptedRun startRun() {
        var script = new ScriptedRun(1, WORKLOAD, MACHINE_COUNT, SimulatedCluster.AMPLE_MEMORY_BYTES);
        script.runUntilTick(10);
        return script;
    }
}
