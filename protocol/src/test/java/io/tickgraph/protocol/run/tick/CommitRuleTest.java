package io.tickgraph.protocol.run.tick;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.TestReports.getPosition;
import static io.tickgraph.protocol.run.tick.TestWindows.createFrontier;
import static io.tickgraph.protocol.run.tick.TestWindows.createTick;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.LogPosition;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One shard, of which tick 4 is committed and ticks 5 and 6 have passed the barrier. */
class CommitRuleTest {
    private static final long TIMEOUT_NANOS = SECOND_NANOS;

    private final TickWindow window = TestWindows.createWindow();
    private CommitRule rule = new CommitRule(window, VerificationPolicy.SAMPLED);
    private long nowNanos;

    @Test
    void commitsOnlyWhatTwoMachinesHave() {
        var forked = new CommitRule.Confirmation("c", new LogPosition(6, 999), 6, -1, -1, true);
        for (int round = 0; round < 2; round++) {
            assertEquals(4, findTick(confirmTick("a", 6), confirmTick("a", 6), confirmTick("b", 3), forked));
            nowNanos += 60 * TIMEOUT_NANOS;
        }
        assertEquals(5, findTick(confirmTick("a", 6), confirmTick("a", 6), confirmTick("d", 5), forked));
    }

    @Test
    void waitsForThirdReplicaUntilTimeout() {
        assertEquals(5, findTick(confirmTick("a", 6), confirmTick("b", 6), confirmTick("c", 5)));
        nowNanos += TIMEOUT_NANOS;
        assertEquals(5, findTick(confirmTick("a", 6), confirmTick("b", 6), confirmTick("c", 5)));
        nowNanos++;
        assertEquals(6, findTick(confirmTick("a", 6), confirmTick("b", 6), confirmTick("c", 5)));
    }

    @Test
    void doesNotWaitForSlowDisk() {
        assertEquals(
                6,
                findTick(
                        confirmTick("a", 6),
                        confirmTick("b", 6),
                        new CommitRule.Confirmation("c", getPosition(4), 4, -1, -1, false)));
    }

    @Test
    void requiresTwoMachinesForSleepingShard() {
        window.setCommittedTick(6);
        window.addTick(createTick(7, 6, new long[0]));

        assertEquals(6, findTick(confirmTick("a", 6)));
        assertEquals(7, findTick(confirmTick("a", 6), confirmTick("b", 6)));
    }

    @Test
    void requiresTwoExecutionsIfAllTicksAreVerified() {
        rule = new CommitRule(window, VerificationPolicy.TWO_MACHINES);
        var primary = new CommitRule.Confirmation("a", getPosition(6), 6, -1, -1, true);

        assertEquals(4, findTick(primary, confirmTick("b", 6)));
        assertEquals(5, findTick(primary, new CommitRule.Confirmation("b", getPosition(6), 5, -1, -1, true)));
    }

    @Test
    void requiresSecondJvmOnAnyMachineIfAllTicksAreReplayed() {
        rule = new CommitRule(window, VerificationPolicy.JAR_TWO_PROCESSES);
        var primary = new CommitRule.Confirmation("a", getPosition(6), 6, -1, -1, true);

        assertEquals(4, findTick(primary, confirmTick("b", 6)));
        assertEquals(5, findTick(primary, new CommitRule.Confirmation("b", getPosition(6), 5, -1, -1, true)));
        assertEquals(
                5, findTick(new CommitRule.Confirmation("a", getPosition(6), 6, 5, -1, true), confirmTick("b", 6)));
        assertEquals(4, findTick(new CommitRule.Confirmation("a", getPosition(6), 6, 6, -1, true)));
    }

    @Test
    void requiresProposedTickUntilItsOutcomeIsKnown() {
        var commits = new CommitTracker(new FakeServices(), window, true);
        commits.startCommit(5, 0, false, 1, 0);
        assertEquals(
                List.of(4, 5),
                List.of(window.getCommitted().tick(), window.getRequired().tick()));

        commits.handleApplied(4);
        assertEquals(
                List.of(4, 6),
                List.of(window.getRequired().tick(), window.getCompleted().tick()));
    }

    @Test
    void fitsFullWindowOfManyCountersInOneCommand() {
        var counters = new long[1000];
        Arrays.fill(counters, Long.MIN_VALUE);
        var full = new TickWindow(createFrontier(4, 4, counters));
        for (int tick = 5; full.getFillFraction(1) < 1; tick++) {
            full.addTick(createTick(tick, tick, counters));
        }
        RunChange commit = new CommitTracker(new FakeServices(), full, true)
                .startCommit(full.getCompleted().tick(), 0, false, 1, 0);

        int sizeBytes = new ClusterStateMachine().encodeCommand(new Command.UpdateRun(1, 1, 1, List.of(commit))).length;
        assertTrue(sizeBytes < 8 << 20, "sizeBytes=" + sizeBytes);
    }

    private int findTick(CommitRule.Confirmation... confirmations) {
        return rule.findCommittableTick(_ -> List.of(confirmations), 2, TIMEOUT_NANOS, nowNanos);
    }

    private static CommitRule.Confirmation confirmTick(String machine, int tick) {
        return new CommitRule.Confirmation(machine, getPosition(tick), Integer.MIN_VALUE, -1, -1, true);
    }
}
