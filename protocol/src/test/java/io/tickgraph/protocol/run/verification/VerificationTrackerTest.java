package io.tickgraph.protocol.run.verification;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.TestReports.getPosition;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.tick.CommitRule;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.run.tick.TickWindows;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.ShardSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Two shards, whose ticks 0 to 5 have passed the barrier and are durable. */
class VerificationTrackerTest implements VerificationTracker.Reports {
    private static final int COMPLETED_TICK = 5;

    private final FakeServices services = new FakeServices();

    /** The ticks of the second executors, or {@link CommitRule#NO_TICK} while they load. */
    private final int[] secondTicks = {CommitRule.NO_TICK, CommitRule.NO_TICK};

    private TickWindow window = new TickWindow(Frontier.createInitial(2, new long[0]));
    private VerificationTracker tracker = createTracker(1000, 0);

    /** {@code replayNanos} is the compute time of tick 1, as after a takeover. */
    private VerificationTracker createTracker(long stateBytes, long replayNanos) {
        var fixture = new StateFixture();
        long runId = fixture.state.nextRunId();
        long[] sizes = {stateBytes, stateBytes};
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                10,
                List.of(),
                VerificationPolicy.PREFERRED,
                sizes,
                sizes,
                Optional.empty());
        fixture.applyCommand(new Command.SubmitRun("request", 0, spec, 3, Optional.empty()));
        var proposer =
                new RunUpdateProposer(services, services, fixture.state, fixture.getRun(fixture.startRun(runId)));
        window = new TickWindow(Frontier.createInitial(2, new long[0]));
        for (int tick = 0; tick <= COMPLETED_TICK; tick++) {
            var shard = new Frontier.Shard(getPosition(tick), 0, 0, ShardSet.EMPTY);
            TickWindows.completeTick(
                    window,
                    new Frontier(tick, new long[0], Collections.nCopies(2, shard), 0, 0, -1),
                    tick == 1 ? replayNanos : 0);
        }
        return new VerificationTracker(services, proposer, window, new CommitRule(window, spec.getPolicy()), this);
    }

    @Test
    void timesOutOnceForAllShardsOfACommit() {
        secondTicks[1] = 0;
        assertEquals(-1, findLimitAfter(8));
        secondTicks[1] = CommitRule.NO_TICK;
        assertEquals(-1, findLimitAfter(2));

        assertEquals(COMPLETED_TICK, findLimitAfter(1));
    }

    @Test
    void passesLostStandbyOfHeavyShardAtOnceAlsoAfterLongReplay() {
        tracker = createTracker(1L << 30, 20 * SECOND_NANOS);
        assertEquals(-1, findLimitAfter(5));

        TickWindows.setCommittedTick(window, 0);
        assertEquals(COMPLETED_TICK, findLimitAfter(1));
    }

    @Test
    void keepsTickVerifiedAfterItsSecondExecutorIsLost() {
        secondTicks[0] = 3;
        secondTicks[1] = 2;
        assertEquals(2, findLimitAfter(1));
        assertEquals(3, tracker.countAgreedTicks(2));

        secondTicks[1] = CommitRule.NO_TICK;
        assertEquals(2, findLimitAfter(1));
    }

    private int findLimitAfter(int secondCount) {
        int limitTick = -1;
        for (int second = 0; second < secondCount; second++) {
            services.runFor(SECOND_NANOS);
            tracker.updateShards();
            limitTick = tracker.limitCommit(COMPLETED_TICK);
        }
        return limitTick;
    }

    @Override
    public List<CommitRule.Confirmation> listConfirmations(int shard) {
        return List.of(
                new CommitRule.Confirmation("a", getPosition(COMPLETED_TICK), COMPLETED_TICK, -1, -1, true),
                new CommitRule.Confirmation("b", getPosition(COMPLETED_TICK), secondTicks[shard], -1, -1, true));
    }

    @Override
    public boolean defersReplay(int shard) {
        return false;
    }
}
