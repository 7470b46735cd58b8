package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.directory.NodeDirectory;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Heartbeats of two processes with one name. */
class WorkerNameTest {
    private static final NodeIdentity FIRST = new NodeIdentity("worker", "machine", "address-1", 1);
    private static final NodeIdentity SECOND = new NodeIdentity("worker", "machine", "address-2", 2);

    private final FakeServices services = new FakeServices();
    private final NodeDirectory directory = services.createRunServices().directory();

    @Test
    void keepsFirstOfTwoRunningWorkers() {
        for (int second = 0; second < 4; second++) {
            services.runFor(SECOND_NANOS);
            services.sendHeartbeat(FIRST);
            services.sendHeartbeat(SECOND);
            assertEquals(List.of(FIRST), directory.getWorkers());
        }
        assertEquals(Optional.of(FIRST), directory.findNameOwner(SECOND));
    }

    @Test
    void acceptsSuccessorOfSilentWorker() {
        services.sendHeartbeat(FIRST);
        for (int second = 0; second < 4; second++) {
            services.sendHeartbeat(SECOND);
            assertEquals(Optional.empty(), directory.findNameOwner(SECOND));
            services.runFor(SECOND_NANOS);
        }
        assertEquals(List.of(SECOND), directory.getWorkers());
    }

    @Test
    void acceptsSuccessorOfDisconnectedWorkerAtOnce() {
        services.sendHeartbeat(FIRST);
        directory.handleDisconnect(FIRST.address());
        services.sendHeartbeat(SECOND);
        assertEquals(List.of(SECOND), directory.getWorkers());
    }
}
