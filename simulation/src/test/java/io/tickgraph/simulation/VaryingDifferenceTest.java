package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import org.junit.jupiter.api.Test;

/** Runs with {@code verify = "sampled"}, whose replays never differ twice in one tick. */
class VaryingDifferenceTest {
    /** {@code signal-audit} in 1 shard. */
    private static final int ONE_SHARD_VARIANT = 0;

    @Test
    void marksTickAfterSecondDifferenceInAnotherTick() {
        try (var script = new ScriptedRun(1, ONE_SHARD_VARIANT, 1)) {
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.cluster.engine.miscountsSecondExecutions = true;
            script.runUntil(
                    "the end of the run", () -> script.getRun(1).lifecycle().isRetired());

            RunRecord run = script.getRun(1);
            assertEquals(RunState.FAILED, run.lifecycle().getState());
            assertTrue(run.lifecycle().firstSuspectTick().isPresent());
        }
    }
}
