package io.tickgraph.protocol.run.tick;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.TestReports.createShardReport;
import static io.tickgraph.protocol.run.TestReports.createTickReport;
import static io.tickgraph.protocol.run.TestReports.getPosition;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.engine.GlobalsLimitException;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.CountingEngine;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.TestReports;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 0 is on worker a and shard 1 on worker b. Tick 0 has been released. */
class BarrierTest implements Barrier.Host {
    private final FakeServices services = new FakeServices();
    private final TickWindow window = new TickWindow(Frontier.createInitial(2, new long[1]));
    private final Barrier barrier = new Barrier(
            services,
            TestReports.EPOCH,
            new CountingEngine(),
            window,
            new long[1],
            ClusterStateMachine.FORMAT_VERSION,
            this);
    private final Jobs jobs = new Jobs(services, TestReports.EPOCH);
    private final Map<String, Integer> lastTicks = new HashMap<>();
    private final List<String> mismatches = new ArrayList<>();
    private final List<Integer> completedTicks = new ArrayList<>();

    BarrierTest() {
        setPrimaries("a", "b");
        barrier.releaseNextTick(jobs);
        assertEquals(List.of("a tick=0 [0]", "b tick=0 [1]"), takeReleases());
    }

    @Test
    void countsRepeatedReportOnce() {
        reportTick("a", 0, 0);
        reportTick("a", 0, 0);
        reportTick("c", 0, 0);
        assertFalse(barrier.isIdle());

        reportTick("b", 1, 0);
        reportTick("b", 1, 0);
        assertEquals(List.of(0), completedTicks);
        assertArrayEquals(new long[] {2}, window.getCompleted().globals());
        assertEquals(List.of(), mismatches);
    }

    @Test
    void ignoresLateReportOfPreviousTick() {
        completeTickAndReleaseNext(0);
        reportTick("a", 0, 1);
        reportTick("b", 1, 0);

        assertEquals(List.of(0), completedTicks);
        assertEquals(List.of(), mismatches);
    }

    @Test
    void detectsSecondExecutionWithAnotherResultBeforeAndAfterCompletion() {
        Report.TickReport differing = createTickReport(
                "c", createShardReport(0, new Frontier.Shard(new LogPosition(0, 999), 0, 1, ShardSet.EMPTY), 0));
        reportTick("a", 0, 0);
        barrier.handleReport(differing);
        reportTick("b", 1, 0);
        barrier.handleReport(differing);

        assertEquals(List.of("c shard=0 tick=0", "c shard=0 tick=0"), mismatches);
    }

    @Test
    void detectsReportThatDoesNotContinueHistory() {
        barrier.handleReport(createTickReport(
                "a", createShardReport(0, new Frontier.Shard(new LogPosition(0, 999), 0, 1, ShardSet.EMPTY), 0)));
        reportTick("b", 1, 0);
        barrier.releaseNextTick(jobs);
        reportTick("b", 1, 1);
        reportTick("c", 0, 1);

        assertEquals(List.of("c shard=0 tick=1"), mismatches);
        assertEquals(List.of(0), completedTicks);
    }

    @Test
    void detectsReportExecutedWithOtherGlobals() {
        completeTickAndReleaseNext(0);
        reportTick("b", 1, 1);
        var result = new Frontier.Shard(getPosition(1), 0, 2, ShardSet.EMPTY);
        barrier.handleReport(createTickReport("a", createShardReport(0, result, 0, new long[] {3})));

        assertEquals(List.of("a shard=0 tick=1"), mismatches);
        assertEquals(List.of(0), completedTicks);
    }

    @Test
    void refusesTickThatLosesSignal() {
        barrier.handleReport(createTickReport(
                "a", createShardReport(0, new Frontier.Shard(getPosition(0), 0, 1, ShardSet.EMPTY), 1)));
        reportTick("b", 1, 0);
        barrier.releaseNextTick(jobs);
        reportTick("a", 0, 1);
        reportTick("b", 1, 1);

        assertEquals(List.of(" shard=-1 tick=1"), mismatches);
        assertEquals(List.of(0), completedTicks);
    }

    @Test
    void releasesSleepingShardOnlyForBatch() {
        barrier.handleReport(createTickReport(
                "a", createShardReport(0, new Frontier.Shard(getPosition(0), 0, 9, ShardSet.of(1)), 0)));
        barrier.handleReport(createTickReport(
                "b", createShardReport(1, new Frontier.Shard(getPosition(0), 0, 9, ShardSet.EMPTY), 0)));
        barrier.releaseNextTick(jobs);

        assertEquals(List.of("b tick=1 [1]"), takeReleases());
    }

    @Test
    void repeatsOnlyUnansweredRelease() {
        reportTick("a", 0, 0);
        barrier.resendOverdueReleases();
        assertEquals(List.of(), takeReleases());

        services.nowNanos += SECOND_NANOS;
        barrier.resendOverdueReleases();
        assertEquals(List.of("b tick=0 [1]"), takeReleases());
    }

    @Test
    void sendsNewPrimaryEveryTickThatItsLogLacks() {
        completeTickAndReleaseNext(0);
        completeTickAndReleaseNext(1);
        reportTick("a", 0, 2);
        lastTicks.put("c", 0);
        setPrimaries("c", "b");

        assertEquals(List.of("c tick=1 [0]", "c tick=2 [0]"), takeReleases());
    }

    @Test
    void limitsPhasesToTimeSinceReleaseOfThisEpoch() {
        reportTick("a", 0, 0);
        services.nowNanos += 500;
        Report.TickReport report = createTickReport("b", createShardReport(1, 0));
        barrier.handleReport(
                new Report.TickReport(report.sender(), 0, report.shards(), SECOND_NANOS, 12 * SECOND_NANOS, 7));

        assertEquals(
                new TickTimings(1, 0, 500, 0, 0, 0, 0, 0),
                window.getTicks().getFirst().timings());
    }

    @Test
    void derivesManifestsFromDestinations() {
        var random = new SplittableRandom(1);
        for (int shardCount : List.of(1, 63, 64, 65, 200)) {
            List<Integer> indexes = IntStream.range(0, shardCount).boxed().toList();
            List<Frontier.Shard> shards = indexes.stream()
                    .map(_ -> random.ints(random.nextInt(shardCount + 1), 0, shardCount)
                            .distinct()
                            .sorted()
                            .toArray())
                    .map(destinations -> new Frontier.Shard(getPosition(0), 0, 1, ShardSet.of(destinations)))
                    .toList();
            Order.Release release = new Manifests(new Frontier(0, new long[0], shards, 0, 0, -1))
                    .createRelease(TestReports.EPOCH, globals -> globals, new SetupRounds(), indexes, 0);

            for (Order.ShardRelease manifest : release.shards()) {
                assertEquals(
                        indexes.stream()
                                .filter(source -> Arrays.binarySearch(
                                                shards.get(source)
                                                        .destinations()
                                                        .toArray(),
                                                manifest.shard())
                                        >= 0)
                                .toList(),
                        Arrays.stream(manifest.sources().toArray()).boxed().toList());
            }
        }
    }

    @Override
    public int getLastTick(String workerName, int shard) {
        return lastTicks.getOrDefault(workerName, -1);
    }

    @Override
    public void handleCompletedTick(TickMeasurement measurement) {
        completedTicks.add(measurement.tick());
    }

    @Override
    public void handleLimit(int tick, GlobalsLimitException cause) {
        throw cause;
    }

    @Override
    public void handleMismatch(int shard, int tick, String workerName, String cause) {
        mismatches.add(workerName + " shard=" + shard + " tick=" + tick);
    }

    private void setPrimaries(String... names) {
        barrier.setRouting(new Routing(
                1,
                IntStream.range(0, names.length)
                        .mapToObj(shard -> new Routing.Target(TestReports.createIdentity(names[shard]), List.of(shard)))
                        .toList()));
    }

    private void reportTick(String workerName, int shard, int tick) {
        lastTicks.merge(workerName, tick, Math::max);
        barrier.handleReport(createTickReport(workerName, createShardReport(shard, tick)));
    }

    private void completeTickAndReleaseNext(int tick) {
        reportTick("a", 0, tick);
        reportTick("b", 1, tick);
        barrier.releaseNextTick(jobs);
        services.messages.clear();
    }

    private List<String> takeReleases() {
        var descriptions = new ArrayList<String>();
        for (Map.Entry<String, Message> sent : services.messages) {
            var release = (Order.Release) sent.getValue();
            descriptions.add(sent.getKey() + " tick=" + release.tick() + " "
                    + release.shards().stream().map(Order.ShardRelease::shard).toList());
        }
        services.messages.clear();
        return descriptions;
    }
}
