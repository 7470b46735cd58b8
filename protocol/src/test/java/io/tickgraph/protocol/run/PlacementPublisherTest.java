package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.health.WorkerPoller;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.ShardAssignment;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.StateFixture;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One shard and one worker, which has confirmed placement 1. */
class PlacementPublisherTest {
    private static final long PLAN_INTERVAL_NANOS = 250 * MILLISECOND_NANOS;
    private static final Placement INITIAL = Placement.createEmpty(1);
    private static final Placement CHANGED =
            new Placement(List.of(new ShardAssignment(0, List.of(), "a", Optional.empty(), false)));

    private final FakeServices services = new FakeServices();
    private final PlacementPublisher publisher = new PlacementPublisher(services, TestReports.EPOCH, 1);
    private final WorkerPoller poller;
    private long pollId;

    PlacementPublisherTest() {
        var fixture = new StateFixture();
        long runId = fixture.submitRun(Optional.empty());
        services.sendHeartbeat(TestReports.createIdentity("a"));
        poller = services.createPoller(fixture, runId, new FailureDetector(services, runId, _ -> {}));
        poller.addWorker("a");
        publishAfterStatus(0, INITIAL);
        publishAfterStatus(1, INITIAL);
    }

    @Test
    void sendsDifferenceToWorkerThatIsUpToDate() {
        assertEquals(List.of(Order.PlacementChange.class), publishAfterStatus(1, CHANGED));
        assertEquals(List.of(), publishAfterStatus(2, CHANGED));
    }

    @Test
    void sendsWholePlacementIfDifferenceIsNotConfirmed() {
        publishAfterStatus(1, CHANGED);
        assertEquals(List.of(Order.Placement.class), publishAfterStatus(1, CHANGED));
    }

    /** Returns the classes of the messages that were sent. */
    private List<?> publishAfterStatus(int confirmedVersion, Placement placement) {
        services.runFor(PLAN_INTERVAL_NANOS);
        services.messages.clear();
        poller.acceptReport(TestReports.createStatus("a", ++pollId, confirmedVersion, List.of(), 0, List.of()));
        publisher.publishPlacement(placement, poller.getWorkers(), _ -> true, Frontier.createInitial(1, new long[0]));
        return services.messages.stream()
                .map(entry -> entry.getValue().getClass())
                .toList();
    }
}
