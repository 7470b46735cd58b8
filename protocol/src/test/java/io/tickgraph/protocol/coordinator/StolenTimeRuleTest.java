package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.StateFixture;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The rule's effect on the scheduler's assignments. */
class StolenTimeRuleTest {
    private static final NodeIdentity OTHER_COORDINATOR = new NodeIdentity("other", "other", "other", 1);
    private static final long DURATION_SECONDS = StolenTimeRule.MIN_DURATION_NANOS / SECOND_NANOS;
    private static final int WORKER_COUNT = 32;

    private final StateFixture fixture = new StateFixture();
    private final FakeServices services = new FakeServices();
    private final RunServices runServices = services.createRunServices();
    private final RunScheduler scheduler = new RunScheduler(runServices);
    private int otherWorkerCount = WORKER_COUNT;

    @Test
    void movesLargeRunOnceAfterLastingExcess() {
        long runId = fixture.startRunWithShards(StolenTimeRule.MIN_SHARD_COUNT);

        advanceTime(DURATION_SECONDS, StolenTimeRule.MIN_EXCESS_PERCENT);
        assertOwner(runId, StateFixture.COORDINATOR, 1);

        advanceTime(3 * DURATION_SECONDS, StolenTimeRule.MIN_EXCESS_PERCENT);
        assertOwner(runId, OTHER_COORDINATOR, 2);
    }

    @Test
    void keepsRunWhileExcessIsSmallOrInterrupted() {
        long runId = fixture.startRunWithShards(StolenTimeRule.MIN_SHARD_COUNT);

        advanceTime(DURATION_SECONDS, 50);
        advanceTime(2 * DURATION_SECONDS, StolenTimeRule.MIN_EXCESS_PERCENT - 1);
        advanceTime(DURATION_SECONDS, 50);

        assertOwner(runId, StateFixture.COORDINATOR, 1);
    }

    @Test
    void keepsSmallRun() {
        long runId = fixture.startRunWithShards(StolenTimeRule.MIN_SHARD_COUNT - 1);

        advanceTime(2 * DURATION_SECONDS, 50);

        assertOwner(runId, StateFixture.COORDINATOR, 1);
    }

    @Test
    void keepsRunIfTheOtherCoordinatorHasOne() {
        long runId = fixture.startRunWithShards(StolenTimeRule.MIN_SHARD_COUNT);
        fixture.applyCommand(new Command.AssignRun(fixture.startNewRun(), 1, OTHER_COORDINATOR));

        advanceTime(2 * DURATION_SECONDS, 50);

        assertOwner(runId, StateFixture.COORDINATOR, 1);
    }

    @Test
    void keepsRunIfTheOtherCoordinatorReachesFewerWorkers() {
        long runId = fixture.startRunWithShards(StolenTimeRule.MIN_SHARD_COUNT);
        otherWorkerCount = WORKER_COUNT - 1;

        advanceTime(2 * DURATION_SECONDS, 50);

        assertOwner(runId, StateFixture.COORDINATOR, 1);
    }

    private void advanceTime(long seconds, int excessPercent) {
        for (int second = 0; second < seconds; second++) {
            services.runFor(SECOND_NANOS);
            sendHeartbeat(StateFixture.COORDINATOR, WORKER_COUNT, 10 + excessPercent);
            sendHeartbeat(OTHER_COORDINATOR, otherWorkerCount, 10);
            scheduler.scheduleRuns(fixture.state);
            services.proposals.forEach(fixture::applyCommand);
            services.proposals.clear();
        }
    }

    private void sendHeartbeat(NodeIdentity coordinator, int workerCount, int stolenPercent) {
        runServices
                .directory()
                .handleHeartbeat(new ClusterMessage.CoordinatorHeartbeat(
                        coordinator, LogWitness.NONE, workerCount, stolenPercent));
    }

    private void assertOwner(long runId, NodeIdentity expectedOwner, int expectedEpoch) {
        assertEquals(
                Optional.of(expectedOwner), fixture.getRun(runId).ownership().coordinator());
        assertEquals(expectedEpoch, fixture.getRun(runId).ownership().epoch());
    }
}
