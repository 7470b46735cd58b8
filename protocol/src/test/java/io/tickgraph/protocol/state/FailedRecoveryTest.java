package io.tickgraph.protocol.state;

import static io.tickgraph.protocol.state.StateFixture.createCommit;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class FailedRecoveryTest {
    @Test
    void cancelledRunRecomputesUnsealedRowsAfterTwoFailedRecoveries() {
        var fixture = new StateFixture();
        long runId = fixture.startNewRun();
        var commit = (RunChange.Commit) createCommit(0, 5);
        var frontier = new Frontier(5, new long[0], List.of(), 0, 0, /* lastOutputTick= */ 5);
        fixture.updateRun(runId, new RunChange.Commit(commit.ticks(), frontier, commit.timings()));
        fixture.applyCommand(new Command.CancelRun(runId));
        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(runId, Submission.Goal.RECOVERY, 0), 5));
        for (int attempt = 0; attempt < 2; attempt++) {
            fixture.updateRun(fixture.startRun(fixture.state.nextRunId() - 1), new RunChange.Fail("killed"));
        }
        RunRecord run = fixture.getRun(runId);
        assertTrue(run.lifecycle().isRetired());
        assertEquals(-1, run.getOutputTick());
        assertTrue(run.lacksOutputs(), "The leader does not recompute the unsealed rows");
    }
}
