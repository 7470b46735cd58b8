package io.tickgraph.protocol.run.verification;

import static io.tickgraph.protocol.run.TestReports.getPosition;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.tick.CommitRule;
import io.tickgraph.protocol.run.tick.CommitRule.Confirmation;
import io.tickgraph.protocol.run.tick.TestWindows;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.LogPosition;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** One shard, of which tick 4 is committed and ticks 5 and 6 are durable. */
class GraphChecksTest {
    private final TickWindow window = TestWindows.createWindow();
    private List<Confirmation> confirmations = List.of();
    private final GraphChecks checks = new GraphChecks(
            new FakeServices(),
            VerificationPolicy.PREFERRED,
            window,
            new CommitRule(window, VerificationPolicy.PREFERRED),
            _ -> confirmations);

    @Test
    void asksForNoCheckWhileStandbyKeepsUp() {
        confirmations = List.of(confirmTick("a", 6, -1), confirmTick("b", 6, -1));
        assertEquals(6, checks.limitCommit(6));
        assertFalse(isCheckRequested());
        assertTrue(checks.selectShards(new BitSet(), true).get(0));
        assertTrue(checks.selectShards(BitSet.valueOf(new long[] {1}), false).get(0));
    }

    @Test
    void passesLaggingStandbyOnlyAfterCheck() {
        confirmations = List.of(confirmTick("a", 6, -1), confirmTick("b", 4, -1));
        assertEquals(4, checks.limitCommit(6));
        assertTrue(isCheckRequested());

        confirmations = List.of(confirmTick("a", 6, 5), confirmTick("b", 4, -1));
        assertEquals(5, checks.limitCommit(6));
    }

    @Test
    void ignoresLocalReplayAndCheckOfAnotherHistory() {
        confirmations = List.of(
                new Confirmation("a", getPosition(6), 6, 6, -1, true),
                new Confirmation("b", new LogPosition(6, 999), 6, -1, 6, true));
        assertEquals(4, checks.limitCommit(6));
    }

    @Test
    void reportsDifferenceAfterCheckOfPrimary() {
        var isReported = new AtomicBoolean();
        confirmations = List.of(confirmTick("a", 6, 5), confirmTick("b", 5, -1));
        checks.diagnoseFault(Report.Fault.createDifference(0, 6, "differs"), false, () -> isReported.set(true));
        checks.handleStatus();
        assertFalse(isReported.get());
        assertTrue(checks.holdsFault());
        assertTrue(isCheckRequested());

        confirmations = List.of(confirmTick("a", 6, 6));
        checks.handleStatus();
        assertTrue(isReported.get());
    }

    private boolean isCheckRequested() {
        return checks.selectShards(new BitSet(), false).get(0);
    }

    private static Confirmation confirmTick(String machine, int executorTick, int graphVerifiedTick) {
        return new Confirmation(machine, getPosition(6), executorTick, -1, graphVerifiedTick, true);
    }
}
