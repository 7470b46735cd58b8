package io.tickgraph.protocol.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster of eight machines, and a large graph of one shard, on which a run uses four machines. */
class RunSchedulerTest {
    private final StateFixture fixture = new StateFixture();
    private final FakeServices services = new FakeServices();
    private final RunServices runServices = services.createRunServices();
    private final RunScheduler scheduler = new RunScheduler(runServices);

    RunSchedulerTest() {
        fixture.applyCommand(new Command.DeleteGraph("graph"));
        fixture.applyCommand(new Command.RegisterGraph(
                new GraphRecord("graph", "{}", List.of(new BlobRef("0".repeat(64), 1L << 30)))));
        for (int index = 0; index < 8; index++) {
            services.sendHeartbeat(new NodeIdentity("worker-" + index, "machine-" + index, "address-" + index, 1));
        }
    }

    @Test
    void sharesWorkersOnlyOnceTheyHaveLoadedTheGraph() {
        IntStream.range(0, 3).forEach(_ -> fixture.submitRun(Optional.empty()));
        scheduleRuns();
        assertEquals(2, fixture.state.getLiveRuns().size());

        commitTicks(1, 0);
        commitTicks(2, 0);
        scheduleRuns();
        assertEquals(3, fixture.state.getLiveRuns().size());
    }

    @Test
    void reusesWorkersOfRunThatIsStoringItsFinalState() {
        fixture.submitRun(Optional.empty());
        scheduleRuns();
        commitTicks(1, fixture.getRun(1).getSpec().finalTick());
        fixture.updateRun(1, new RunChange.Complete());
        fixture.submitRun(Optional.empty());
        scheduleRuns();

        assertEquals(2, fixture.state.getLiveRuns().size());
        assertEquals(
                fixture.getRun(1).activity().workerNames(),
                fixture.getRun(2).activity().workerNames());
    }

    @ParameterizedTest
    @CsvSource({"0, 0, first", "7, 2, first", "8, 2, second", "30, 20, second", "0, 30, first"})
    void avoidsCoordinatorWithMuchMoreStolenTime(int firstStolenPercent, int secondStolenPercent, String expectedName) {
        sendCoordinatorHeartbeat("first", firstStolenPercent);
        sendCoordinatorHeartbeat("second", secondStolenPercent);
        long runId = fixture.submitRun(Optional.empty());

        scheduleRuns();
        scheduleRuns();

        assertEquals(
                Optional.of(expectedName),
                fixture.getRun(runId).ownership().coordinator().map(NodeIdentity::name));
    }

    private void sendCoordinatorHeartbeat(String name, int stolenPercent) {
        runServices
                .directory()
                .handleHeartbeat(new ClusterMessage.CoordinatorHeartbeat(
                        new NodeIdentity(name, name, name, 1), LogWitness.NONE, 8, stolenPercent));
    }

    private void commitTicks(long runId, int lastTick) {
        fixture.applyCommand(new Command.AssignRun(runId, 0, StateFixture.COORDINATOR));
        fixture.updateRun(runId, StateFixture.createCommit(0, lastTick));
    }

    private void scheduleRuns() {
        scheduler.scheduleRuns(fixture.state);
        services.proposals.forEach(fixture::applyCommand);
        services.proposals.clear();
    }
}
