package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.TickResult;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.storage.LogPosition;
import org.junit.jupiter.api.Test;

final class TickHashesTest {
    @Test
    void coversStateOutsideTheDigest() {
        assertNotEquals(computePosition(1), computePosition(2));
    }

    private static LogPosition computePosition(long auxiliaryHash) {
        var result = new TickResult(BatchSet.EMPTY, 7, auxiliaryHash, new long[0], 1, 0, 0, new byte[0]);
        var flow = new Report.Flow(0, 0);
        return TickHashes.computePosition(LogPosition.INITIAL, 0, new long[0], result, flow, flow, 0);
    }
}
