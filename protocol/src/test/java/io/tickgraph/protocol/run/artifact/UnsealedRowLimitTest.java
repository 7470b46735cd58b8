package io.tickgraph.protocol.run.artifact;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnsealedRowLimitTest {
    private static final int MEBIBYTE = 1 << 20;

    @Test
    void followsLargestShardWhateverTheWorkerCount() {
        var limit = new UnsealedRowLimit();
        limit.setHeapBytes(2048L * MEBIBYTE);
        limit.addTick(createTick(0, 16, 0));
        limit.addTick(createTick(1, 32, 1, 1, 1, 1, 1, 1, 1));

        assertEquals(1.5, limit.computeFillFraction(-1));
        assertEquals(1, limit.computeFillFraction(0));
        limit.setHeapBytes(512L * MEBIBYTE);
        assertEquals(4, limit.computeFillFraction(0));
        assertEquals(0, limit.computeFillFraction(1));
    }

    @Test
    void limitsAllShardsByTheFreeDisk() {
        var limit = new UnsealedRowLimit();
        limit.setHeapBytes(2048L * MEBIBYTE);
        limit.setFreeDiskBytes(32L * MEBIBYTE);
        limit.addTick(createTick(0, 1, 1, 1, 1));
        limit.addTick(createTick(1, 1, 1));

        assertEquals(1.5, limit.computeFillFraction(-1));
        assertEquals(0.5, limit.computeFillFraction(0));
    }

    /** Each shard is on a worker of its own. */
    private static TickMeasurement createTick(int tick, int... outputMebibytes) {
        var result = new Frontier.Shard(new LogPosition(tick, 0), 0, tick + 1, ShardSet.EMPTY);
        var flow = new Report.Flow(0, 0);
        List<TickMeasurement.Arrival> arrivals = IntStream.range(0, outputMebibytes.length)
                .mapToObj(shard -> {
                    var report = new Report.ShardReport(
                            shard,
                            0,
                            0,
                            result,
                            new long[0],
                            flow,
                            flow,
                            0,
                            0,
                            outputMebibytes[shard] * MEBIBYTE,
                            1,
                            0,
                            0);
                    var sender = new Report.Sender(new RunEpoch(1, 1), "worker-" + shard, 1);
                    return new TickMeasurement.Arrival(
                            new Report.TickReport(sender, tick, List.of(report), 0, 0, 0), 0);
                })
                .toList();
        return new TickMeasurement(tick, 0, false, arrivals);
    }
}
