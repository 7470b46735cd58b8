package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.state.ClusterState;
import org.junit.jupiter.api.Test;

class UsageMonitorTest {
    private final UsageMonitor monitor =
            new UsageMonitor(new NodeDirectory(new FakeServices(), TestReports.createIdentity("coordinator")), 1);

    @Test
    void followsFasterTicksAtOnceAndSlowerOnesGradually() {
        assertEquals(0, recordTick(0, 0));
        assertEquals(900, recordTick(900, 1));
        assertEquals(100, recordTick(100, 2));
        assertEquals(101, recordTick(900, 4));
        assertEquals(202, recordTick(900, 124));
    }

    private long recordTick(long tickNanos, int nowSeconds) {
        monitor.updateUsage(ClusterState.INITIAL, tickNanos, nowSeconds * SECOND_NANOS);
        return monitor.getUsage().tickNanos();
    }
}
