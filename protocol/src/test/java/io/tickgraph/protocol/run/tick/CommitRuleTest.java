package io.tickgraph.protocol.run.tick;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.TestReports.getPosition;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.protocol.state.VerifiedTicks;
import io.tickgraph.storage.LogPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One shard, of which tick 4 is committed and ticks 5 and 6 have passed the barrier. */
class CommitRuleTest {
    private static final long TIMEOUT_NANOS = SECOND_NANOS;

    private final TickWindow window = new TickWindow(createFrontier(4, 4, new long[0]));
    private CommitRule rule = new CommitRule(window, false, false);
    private long nowNanos;

    CommitRuleTest() {
        window.addTick(createTick(5, 5, new long[0]));
        window.addTick(createTick(6, 6, new long[0]));
    }

    @Test
    void commitsOnlyWhatTwoMachinesHave() {
        var forked = new CommitRule.Confirmation("c", new LogPosition(6, 999), 6, -1, true);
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
                        new CommitRule.Confirmation("c", getPosition(4), 4, -1, false)));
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
        rule = new CommitRule(window, true, false);
        var primary = new CommitRule.Confirmation("a", getPosition(6), 6, -1, true);

        assertEquals(4, findTick(primary, confirmTick("b", 6)));
        assertEquals(5, findTick(primary, new CommitRule.Confirmation("b", getPosition(6), 5, -1, true)));
    }

    @Test
    void requiresSecondJvmOnAnyMachineIfAllTicksAreReplayed() {
        rule = new CommitRule(window, false, true);
        var primary = new CommitRule.Confirmation("a", getPosition(6), 6, -1, true);

        assertEquals(4, findTick(primary, confirmTick("b", 6)));
        assertEquals(5, findTick(primary, new CommitRule.Confirmation("b", getPosition(6), 5, -1, true)));
        assertEquals(5, findTick(new CommitRule.Confirmation("a", getPosition(6), 6, 5, true), confirmTick("b", 6)));
        assertEquals(4, findTick(new CommitRule.Confirmation("a", getPosition(6), 6, 6, true)));
    }

    @Test
    void requiresProposedTickUntilItsOutcomeIsKnown() {
        var commits = new CommitTracker(new FakeServices(), window, true);
        commits.startCommit(5, 0, 1, 0);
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
                .startCommit(full.getCompleted().tick(), 0, 1, 0);

        int sizeBytes = new ClusterStateMachine().encodeCommand(new Command.UpdateRun(1, 1, 1, List.of(commit))).length;
        assertTrue(sizeBytes < 8 << 20, "sizeBytes=" + sizeBytes);
    }

    @Test
    void announcesVerifiedCommitsOnlyWithACommit() {
        var earlier = new RunEvent(0, RunEvent.Type.VERIFICATION, -1, 0, 0, "", VerifiedTicks.UNVERIFIED_PREFIX);
        var details = new ArrayList<String>();
        var standbyRule = new StandbyRule(window, rule, List.of(earlier), details::add, 0);
        standbyRule.setAwaitedShards(BitSet.valueOf(new long[] {1}));
        for (int standbyTick = 4; standbyTick <= 5; standbyTick++) {
            List<CommitRule.Confirmation> confirmations = List.of(
                    new CommitRule.Confirmation("a", getPosition(6), 6, -1, true),
                    new CommitRule.Confirmation("b", getPosition(6), standbyTick, -1, true));

            assertEquals(
                    standbyTick,
                    standbyRule.limitCommit(6, _ -> confirmations, 0).lastTick());
            assertEquals(standbyTick - 4, details.size());
        }
    }

    private int findTick(CommitRule.Confirmation... confirmations) {
        return rule.findCommittableTick(_ -> List.of(confirmations), 2, TIMEOUT_NANOS, nowNanos);
    }

    private static CommitRule.Confirmation confirmTick(String machine, int tick) {
        return new CommitRule.Confirmation(machine, getPosition(tick), Integer.MIN_VALUE, -1, true);
    }

    private static Frontier createFrontier(int tick, int positionTick, long[] globals) {
        return new Frontier(
                tick, globals, List.of(new Frontier.Shard(getPosition(positionTick), 0, 0, new BitSet())), 0, 0, -1);
    }

    private static TickWindow.CompletedTick createTick(int tick, int positionTick, long[] counters) {
        Frontier after = createFrontier(tick, positionTick, counters);
        return new TickWindow.CompletedTick(
                after, after, new TickSummary(tick, 0, counters, 0, 0, 1), 0, 0, TickTimings.ZERO, 0);
    }
}
