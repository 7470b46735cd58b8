package io.tickgraph.protocol.run.tick;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.TestReports;
import io.tickgraph.protocol.state.Frontier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobsTest {
    private final FakeServices services = new FakeServices();
    private final Jobs jobs = new Jobs(services, TestReports.EPOCH);

    @ParameterizedTest
    @CsvSource({"256, 2", "4096, 1"})
    void repeatsRequestPerShardOnlyIfAllTermsFitTogether(int shardCount, int expectedRequestCount) {
        jobs.setRouting(new Routing(1, List.of(new Routing.Target(TestReports.createIdentity("w0"), List.of(0, 1)))));
        jobs.startJob(
                new Job.Setup(new long[0], 60_000, shardCount),
                Frontier.createInitial(shardCount, new long[0]),
                _ -> {});
        assertEquals(List.of(List.of(0, 1)), takeRequests());
        services.nowNanos += services.getSettings().run().jobResendIntervalNanos();
        jobs.resendOverdueRequests();
        assertEquals(expectedRequestCount, takeRequests().size());
    }

    @Test
    void requestsLargeTermsFromFewWorkersAndMergesThemOnArrival() {
        jobs.setRouting(new Routing(
                1,
                Stream.of(0, 2, 4)
                        .map(shard ->
                                new Routing.Target(TestReports.createIdentity("w" + shard), List.of(shard, shard + 1)))
                        .toList()));
        var results = new ArrayList<Report.JobResult>();
        jobs.startJob(
                new Job.Setup(new long[0], 100 << 20, 6), Frontier.createInitial(6, new long[0]), results::addAll);
        assertEquals(List.of(List.of(0, 1), List.of(2, 3)), takeRequests());

        sendTerm(0, 1);
        services.nowNanos += services.getSettings().run().jobResendIntervalNanos();
        jobs.resendOverdueRequests();
        assertEquals(List.of(List.of(2, 3), List.of(4, 5)), takeRequests());

        sendTerm(4, 10);
        sendTerm(4, 10);
        sendTerm(2, 100);
        assertEquals(1, results.size());
        assertArrayEquals(new long[] {111, 0}, results.getFirst().values());
        assertEquals(3, results.getFirst().termHashes().size());
    }

    private void sendTerm(int firstShard, long summand) {
        jobs.handleResult(new Report.JobResult(
                new Report.Sender(TestReports.EPOCH, "w" + firstShard, 1),
                1,
                List.of(firstShard, firstShard + 1),
                new long[] {summand, 0},
                List.of(),
                List.of(new Report.TermHash(firstShard, summand))));
    }

    private List<List<Integer>> takeRequests() {
        List<List<Integer>> requests = services.messages.stream()
                .map(sent -> ((Order.JobRequest) sent.getValue()).shards())
                .toList();
        services.messages.clear();
        return requests;
    }
}
