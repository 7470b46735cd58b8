package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.scenario.VerificationPolicy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifiedTickTest {
    private static final int FORK_TICK = 10;

    @ParameterizedTest
    @CsvSource({
        "true, true, 20, 20",
        "true, true, 5, 5",
        "true, false, 20, 10",
        "false, true, 20, -1",
        "false, false, 20, -1"
    })
    void endsBeforeFirstTickOfLineageThatWasExecutedOnce(
            boolean parentReplaysAll, boolean forkReplaysAll, int lastTick, int expectedTick) {
        RunSpec fork = createSpec(forkReplaysAll)
                .withOrigin(new RunSpec.Origin(createSpec(parentReplaysAll), FORK_TICK, 1, 1));

        assertEquals(expectedTick, fork.findVerifiedTick(lastTick));
    }

    /** The parent commits ticks 0 to 7, of which the first 5 are verified, and then the verified ticks 8 and 9. */
    @ParameterizedTest
    @CsvSource({"3, 3", "4, 4", "5, 4", "9, 4"})
    void endsBeforeFirstCommittedTickWithoutSecondExecution(int forkTick, int expectedTick) {
        var fixture = new StateFixture();
        long parentId = fixture.startNewRun();
        fixture.updateRun(parentId, createCommit(0, 2, 3));
        fixture.updateRun(parentId, new RunChange.DiscardTicks("test"));
        assertEquals(2, fixture.getRun(parentId).getVerifiedTick());
        fixture.updateRun(parentId, createCommit(3, 7, 2));
        fixture.updateRun(parentId, createCommit(8, 9, 2));
        long forkId = fixture.submitRun(Optional.of(new Command.ForkPoint(parentId, forkTick)));

        assertEquals(4, fixture.getRun(parentId).getVerifiedTick());
        assertEquals(expectedTick, fixture.getRun(forkId).getVerifiedTick());
    }

    /** Ticks 3 to 5 are committed after one execution. The fork at tick 7 verifies its tick 8, but not its tick 9. */
    @ParameterizedTest
    @CsvSource({
        "2, true, true",
        "3, false, false",
        "5, false, false",
        "6, true, true",
        "8, true, true",
        "9, true, false",
        "10, false, false"
    })
    void findsTicksOfTwoMachinesAfterAGap(int tick, boolean isExpectedInParent, boolean isExpectedInFork) {
        var fixture = new StateFixture();
        long runId = fixture.startNewRun();
        fixture.updateRun(runId, createCommit(0, 5, 3), createCommit(6, 9, 4), StateFixture.createSnapshot(7));
        long forkId = fixture.startRun(fixture.submitRun(Optional.of(new Command.ForkPoint(runId, 7))));
        fixture.updateRun(forkId, createCommit(8, 9, 1));

        assertEquals(9, fixture.getRun(forkId).getCommittedTick());
        assertEquals(isExpectedInParent, VerifiedTicks.isAgreedByTwoMachines(fixture.getRun(runId), tick));
        assertEquals(isExpectedInFork, VerifiedTicks.isAgreedByTwoMachines(fixture.getRun(forkId), tick));
    }

    private static RunChange createCommit(int firstTick, int lastTick, int verifiedTickCount) {
        var commit = (RunChange.Commit) StateFixture.createCommit(firstTick, lastTick);
        return new RunChange.Commit(
                commit.ticks(), commit.frontier(), commit.timings(), Optional.empty(), verifiedTickCount, false);
    }

    private static RunSpec createSpec(boolean replaysAll) {
        long[] sizes = {1};
        return new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                20,
                List.of(),
                replaysAll ? VerificationPolicy.JAR_TWO_PROCESSES : VerificationPolicy.SAMPLED,
                sizes,
                sizes,
                Optional.empty(),
                0,
                new byte[0]);
    }
}
