package io.tickgraph.cli.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.CommittedTick;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryCheckerTest {
    private static final int FINAL_TICK = 100;
    private static final String SHORTAGE = "No worker has the memory to execute shard 3";
    private static final String USER_PAUSE = "Paused by the user";

    private final HistoryChecker checker = new HistoryChecker(
            IntStream.rangeClosed(0, FINAL_TICK)
                    .mapToObj(tick -> new ReferenceTick(createTick(tick).digest(), Map.of("updated", (long) tick)))
                    .toList(),
            new ProgressChecker.Timeouts(Duration.ofSeconds(60), Optional.of(Duration.ofSeconds(30))),
            _ -> {});
    private long nowMillis;

    static CommittedTick createTick(int tick) {
        return new CommittedTick(
                tick, HexFormat.of().toHexDigits(tick * 31L), Map.of("updated", (long) tick), tick + 1, tick, 1);
    }

    @Test
    void acceptsValidHistoryWithFaults() {
        addStatus(RunState.QUEUED, "", -1);
        addRunning(5);
        addTicks(0, 50, 5);
        addResponse(new Response.Failure(503, "no quorum"));
        addResponse(new Response.Failure(0, "timeout"));
        addStatus(RunState.PAUSED, SHORTAGE, 6);
        addRunning(6);
        addStatus(RunState.PAUSED, SHORTAGE, 9);
        addStatus(RunState.PAUSED, SHORTAGE, 12);
        addResponse(new Response.Events(List.of(9)));
        addStatus(RunState.COMPLETED, "", FINAL_TICK);
        addTicks(0, 1000, FINAL_TICK);
        addTicks(10, 20, 20);
        addTicks(101, 200, FINAL_TICK);
        CheckReport report = assertViolated();
        assertEquals(FINAL_TICK + 1, report.comparedTickCount());
        assertEquals(3, report.pauseCount());
        assertEquals(2, report.failedOperationCount());
    }

    @Test
    void rejectsWrongDigest() {
        addTick(new CommittedTick(3, "00000000000000ff", Map.of("updated", 3L), 4, 3, 1));
        assertViolated(Promise.P1);
    }

    @Test
    void rejectsWrongCounter() {
        addTick(new CommittedTick(3, createTick(3).digest(), Map.of("updated", 4L), 4, 3, 1));
        assertViolated(Promise.P1);
    }

    @ParameterizedTest
    @CsvSource({"2,true", "4,true", "2,false", "4,false"})
    void rejectsLostOrRepeatedSignal(long appliedCount, boolean isSenderReadFirst) {
        var receiver =
                new CommittedTick(3, createTick(3).digest(), createTick(3).counters(), 4, appliedCount, 1);
        List<CommittedTick> ticks = List.of(createTick(2), receiver);
        (isSenderReadFirst ? ticks : ticks.reversed()).forEach(this::addTick);
        assertViolated(Promise.P2);
    }

    @Test
    void rejectsSignalAppliedInTickZero() {
        addTick(new CommittedTick(0, createTick(0).digest(), createTick(0).counters(), 1, 1, 1));
        assertViolated(Promise.P2);
    }

    @Test
    void rejectsChangedTick() {
        addTick(createTick(3));
        addTick(new CommittedTick(3, createTick(3).digest(), createTick(3).counters(), 4, 3, 2));
        assertViolated(Promise.P3);
    }

    @ParameterizedTest
    @CsvSource({"0,9", "10,9", "0,-1"})
    void rejectsLostTick(int fromTick, int lastTick) {
        addRunning(10);
        addTicks(fromTick, 50, lastTick);
        assertViolated(Promise.P3);
    }

    @ParameterizedTest
    @CsvSource({"424,true", "500,true", "424,false"})
    void rejectsTicksThatAreRefusedUntilTheEnd(int httpStatus, boolean remainUnread) {
        addStatus(RunState.COMPLETED, "", FINAL_TICK);
        addResponse(new Response.Failure(httpStatus, "a history blob is lost"));
        addTicks(0, remainUnread ? 50 : FINAL_TICK, remainUnread ? 50 : FINAL_TICK);
        assertViolated(remainUnread ? new Promise[] {Promise.P3} : new Promise[0]);
    }

    @ParameterizedTest
    @CsvSource({"PAUSED,0,true", "RUNNING,5000,true", "RUNNING,0,false"})
    void rejectsUnreadableTicksOfAnUnfinishedRun(RunState state, int failureMillis, boolean isViolation) {
        addStatus(state, USER_PAUSE, 50);
        addResponse(new Response.Failure(424, "a history blob is lost"));
        nowMillis += failureMillis;
        addResponse(new Response.Failure(424, "a history blob is lost"));
        assertViolated(isViolation ? new Promise[] {Promise.P3} : new Promise[0]);
    }

    @Test
    void attributesNoUnreadTickToAFailureBeforeItsCommit() {
        addRunning(10);
        addResponse(new Response.Failure(500, "transient"));
        addTicks(0, 50, 10);
        addStatus(RunState.COMPLETED, "", FINAL_TICK);
        assertViolated();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, FINAL_TICK})
    void rejectsCounterThatTheReferenceLacksUnlessAForkCanHaveDroppedIt(int tick) {
        addResponse(new Response.Status(RunState.COMPLETED, "", FINAL_TICK, FINAL_TICK, 3));
        addTick(new CommittedTick(
                tick, createTick(tick).digest(), Map.of("updated", (long) tick, "doses", 5L), tick + 1, tick, 1));
        assertViolated(tick > 3 ? new Promise[] {Promise.P1} : new Promise[0]);
    }

    @Test
    void rejectsSkippedTick() {
        addResponse(new Response.Ticks(0, 2, List.of(createTick(0), createTick(2))));
        assertViolated(Promise.P3);
    }

    @Test
    void rejectsLostRun() {
        addRunning(10);
        addResponse(new Response.Failure(404, "no such run"));
        assertViolated(Promise.P3);
    }

    @Test
    void rejectsEarlyCompletion() {
        addStatus(RunState.COMPLETED, "", FINAL_TICK - 1);
        assertViolated(Promise.P3);
    }

    @Test
    void rejectsRestartOfEndedRun() {
        addStatus(RunState.CANCELLED, "", 10);
        addRunning(10);
        assertViolated(Promise.P3);
    }

    @Test
    void rejectsStaleStatusOfAnotherClient() {
        addRunning(10);
        addOperation(1, nowMillis + 1, nowMillis + 2, new Response.Status(RunState.RUNNING, "", 9, FINAL_TICK, -1));
        assertViolated(Promise.P4);
    }

    @Test
    void rejectsStatusBehindTickList() {
        addTicks(0, 50, 10);
        addRunning(9);
        assertViolated(Promise.P4);
    }

    @Test
    void acceptsOlderStatusOfConcurrentRequest() {
        addRunning(10);
        addOperation(1, nowMillis - 1, nowMillis + 5000, new Response.Status(RunState.RUNNING, "", 9, FINAL_TICK, -1));
        assertViolated();
    }

    @Test
    void rejectsPauseWithoutReason() {
        addStatus(RunState.PAUSED, "", 5);
        assertViolated(Promise.P5);
    }

    @ParameterizedTest
    @ValueSource(strings = {SHORTAGE, USER_PAUSE})
    void rejectsCommitWhilePaused(String reason) {
        addRunning(5);
        addStatus(RunState.PAUSED, reason, 5);
        addStatus(RunState.PAUSED, reason, 6);
        addRunning(6);
        addResponse(new Response.Events(List.of(2, 6)));
        assertViolated(Promise.P5);
    }

    @Test
    void acceptsUserResumptionDuringOutage() {
        addStatus(RunState.PAUSED, USER_PAUSE, 5);
        nowMillis += 5000;
        addStatus(RunState.PAUSED, USER_PAUSE, 6);
        assertViolated();
    }

    @ParameterizedTest
    @CsvSource({
        "RUNNING,'',59,false",
        "RUNNING,'',62,true",
        "PAUSED,memory,29,false",
        "PAUSED,memory,32,true",
        "PAUSED,Paused by the user,500,false",
        "QUEUED,'',500,false"
    })
    void enforcesTimeouts(RunState state, String reason, int durationSeconds, boolean isViolation) {
        for (int second = 0; second < durationSeconds; second++) {
            nowMillis = second * 1000L;
            addStatus(state, reason, 5);
        }
        assertViolated(isViolation ? new Promise[] {Promise.P5} : new Promise[0]);
    }

    @ParameterizedTest
    @CsvSource({"5,false", "40,true"})
    void rejectsLastingProgressWithoutReplica(int durationSeconds, boolean isViolation) {
        for (int second = 0; second < durationSeconds; second++) {
            nowMillis = second * 1000L;
            addRunning(second);
            addResponse(new Response.Shards(List.of(3)));
        }
        assertViolated(isViolation ? new Promise[] {Promise.P5} : new Promise[0]);
    }

    @Test
    void measuresGapsAcrossOutagesButNotUserPauses() {
        addRunning(1);
        nowMillis += 100_000;
        addRunning(1);
        addRunning(2);
        addStatus(RunState.PAUSED, USER_PAUSE, 2);
        nowMillis += 500_000;
        addRunning(3);
        addRunning(4);
        assertEquals(
                List.of(new CommitGaps.Gap(1, 10, 100_020), new CommitGaps.Gap(3, 600_050, 10)),
                assertViolated().commitGaps().longest());
    }

    @Test
    void reportsFailedRunWithNonzeroExitStatus() {
        addStatus(RunState.FAILED, "The model threw", 5);
        assertEquals(1, checker.createReport().computeExitStatus());
    }

    @Test
    void refusesHistoryWithoutStatus() {
        addResponse(new Response.Failure(0, "timeout"));
        assertThrows(InvalidInputException.class, checker::createReport);
    }

    private CheckReport assertViolated(Promise... expected) {
        // A request that spans the whole history is concurrent with every other, so it adds no violation.
        addOperation(2, 0, nowMillis + 10_000, new Response.Status(RunState.QUEUED, "", -1, FINAL_TICK, -1));
        CheckReport report = checker.createReport();
        assertEquals(
                Set.of(expected),
                report.violations().stream().map(Violations.Violation::promise).collect(Collectors.toSet()),
                report.formatText());
        assertEquals(Math.min(1, expected.length), report.computeExitStatus());
        return report;
    }

    private void addRunning(int tick) {
        addStatus(RunState.RUNNING, "", tick);
    }

    private void addStatus(RunState state, String reason, int tick) {
        addResponse(new Response.Status(state, reason, tick, FINAL_TICK, -1));
    }

    private void addTick(CommittedTick tick) {
        addResponse(new Response.Ticks(tick.tick(), tick.tick(), List.of(tick)));
    }

    private void addTicks(int fromTick, int toTick, int lastTick) {
        addResponse(new Response.Ticks(
                fromTick,
                toTick,
                IntStream.rangeClosed(fromTick, lastTick)
                        .mapToObj(HistoryCheckerTest::createTick)
                        .toList()));
    }

    private void addResponse(Response response) {
        addOperation(0, nowMillis + 5, nowMillis + 10, response);
        nowMillis += 10;
    }

    private void addOperation(int client, long invocationMillis, long responseMillis, Response response) {
        checker.checkOperation(new Operation(
                client, "coordinator-" + client, invocationMillis * 1_000_000, responseMillis * 1_000_000, response));
    }
}
