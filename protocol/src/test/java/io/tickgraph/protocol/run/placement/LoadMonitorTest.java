package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.TestReports;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Eight workers with one shard of 10 ms each. */
class LoadMonitorTest {
    private static final int WORKER_COUNT = 8;
    private static final long BUSY_NANOS = 10 * MILLISECOND_NANOS;

    private final LoadMonitor monitor =
            new LoadMonitor(Collections.nCopies(WORKER_COUNT, new ShardSize(1, 1, 1, 1, false)), 0);

    @Test
    void chargesOnlyWorkerThatRepeatedlyStallsOutsideItsExecutors() {
        for (int tick = 10; tick < 110; tick++) {
            var arrivals = new ArrayList<TickMeasurement.Arrival>();
            arrivals.add(createArrival(0, 10 * BUSY_NANOS, 0, 0));
            arrivals.add(createArrival(1, BUSY_NANOS, 0, 10 * BUSY_NANOS));
            arrivals.add(createArrival(2, BUSY_NANOS, 0, tick == 50 ? 30 * SECOND_NANOS : 0));
            IntStream.range(3, WORKER_COUNT)
                    .forEach(worker -> arrivals.add(createArrival(worker, BUSY_NANOS, worker * BUSY_NANOS, 0)));
            monitor.recordTick(new TickMeasurement(tick, 0, false, arrivals));
        }
        assertTrue(monitor.updateEstimate(_ -> 2, 10 * SECOND_NANOS));

        LoadEstimate load = monitor.getEstimate();
        assertEquals(
                List.of("1"),
                load.speeds().keySet().stream()
                        .filter(name -> load.getSpeed(name).stallNanos() > 0)
                        .toList());
        assertEquals(10, load.getSpeed("0").slowness(), 0.2);
        assertEquals((double) BUSY_NANOS, load.shardNanos()[0], 1e4);
    }

    @Test
    void forgetsSpeedOfRestartedWorkerUntilItReportsAgain() {
        recordTicks(WORKER_COUNT, SECOND_NANOS);
        monitor.forgetSpeed("7");
        assertFalse(monitor.getEstimate().isMeasured("7"));
        assertTrue(monitor.getEstimate().isMeasured("6"));

        recordTicks(WORKER_COUNT - 1, 2 * SECOND_NANOS);
        assertFalse(monitor.getEstimate().isMeasured("7"));
        recordTicks(WORKER_COUNT, 3 * SECOND_NANOS);
        assertTrue(monitor.getEstimate().isMeasured("7"));
    }

    @Test
    void chargesMoreForShardThatStartsFurtherRoundOfCores() {
        var load = new LoadEstimate(DoubleStream.generate(() -> 1).limit(10).toArray(), new long[10], Map.of(), 0, 0);
        var health = new WorkerHealth(WorkerHealth.Liveness.RESPONSIVE, 0, Set.of());
        var worker = new WorkerState(
                "a", "a", "", true, health, new WorkerState.Resources(2, 0, 0, 0, 0, true), 0, Map.of());
        double[] times = IntStream.of(8, 9, 10)
                .mapToDouble(count ->
                        load.estimateTickNanos(worker, IntStream.range(0, count).toArray(), -1, -1))
                .toArray();

        assertTrue(times[1] - times[0] > 2 * (times[2] - times[1]), Arrays.toString(times));
    }

    private void recordTicks(int workerCount, long nowNanos) {
        List<TickMeasurement.Arrival> arrivals = IntStream.range(0, workerCount)
                .mapToObj(worker -> createArrival(worker, BUSY_NANOS, 0, 0))
                .toList();
        IntStream.range(10, 20).forEach(tick -> monitor.recordTick(new TickMeasurement(tick, 0, false, arrivals)));
        assertTrue(monitor.updateEstimate(_ -> 2, nowNanos));
    }

    private static TickMeasurement.Arrival createArrival(
            int worker, long busyNanos, long exchangeNanos, long stallNanos) {
        var flow = new Report.Flow(0, 0);
        var result = new Frontier.Shard(LogPosition.INITIAL, 0, 0, ShardSet.EMPTY);
        var shard = new Report.ShardReport(worker, 0, 0, result, new long[0], flow, flow, 0, 0, 0, 1000, 0, busyNanos);
        var sender = new Report.Sender(TestReports.EPOCH, String.valueOf(worker), 1);
        return new TickMeasurement.Arrival(
                new Report.TickReport(sender, 0, List.of(shard), exchangeNanos, busyNanos + stallNanos, 0),
                exchangeNanos + busyNanos + stallNanos);
    }
}
