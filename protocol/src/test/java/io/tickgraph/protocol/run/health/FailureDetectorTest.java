package io.tickgraph.protocol.run.health;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.TestReports;
import io.tickgraph.protocol.run.health.WorkerHealth.Impairment;
import io.tickgraph.protocol.run.health.WorkerHealth.Liveness;
import io.tickgraph.protocol.state.StateFixture;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectorTest {
    private static final List<String> WORKER_NAMES = List.of("a", "b", "c");
    private static final long STEP_NANOS = 10 * MILLISECOND_NANOS;

    private final FakeServices services = new FakeServices();
    private final FailureDetector detector = new FailureDetector(services, 1, _ -> {});
    private final WorkerPoller poller;
    private long pollId;

    FailureDetectorTest() {
        var fixture = new StateFixture();
        poller = services.createPoller(fixture, fixture.startNewRun(), detector);
        WORKER_NAMES.forEach(this::addWorker);
        WORKER_NAMES.forEach(name -> sendStatus(name, 0));
    }

    @Test
    void suspectsWorkerBeforeItFails() {
        endLoading();
        detector.recordPoll("a");
        assertEquals(3, countStepsUntil(Liveness.SUSPECT, STEP_NANOS));
        assertTrue(detector.getHealth("a").isAvailable());
        assertEquals(10, countStepsUntil(Liveness.FAILED, STEP_NANOS));
        assertFalse(detector.getHealth("a").isAvailable());
    }

    /** While a run loads, no silence alone makes a worker suspect. */
    @Test
    void suspectsAllSilentWorkersWhenTheFirstTimesOut() {
        detector.recordPoll("a");
        for (int step = 0; detector.getHealth("a").isAvailable(); step++) {
            if (step == 8) {
                List.of("b", "c").forEach(detector::recordPoll);
            }
            assertFalse(detector.hasSuspect());
            services.nowNanos += STEP_NANOS;
            detector.checkTimeouts(true, 0);
        }

        assertTrue(detector.getHealth("b").isSuspect());
        assertTrue(detector.getHealth("c").isSuspect());
    }

    @Test
    void raisesBothThresholdsAfterLateAnswer() {
        endLoading();
        detector.recordPoll("a");
        int stepCount = countStepsUntil(Liveness.FAILED, STEP_NANOS);
        sendStatus("a", 0);
        detector.recordPoll("a");

        assertEquals(5, countStepsUntil(Liveness.SUSPECT, STEP_NANOS));
        assertTrue(countStepsUntil(Liveness.FAILED, STEP_NANOS) >= 2 * stepCount);
    }

    @Test
    void raisesTimeoutOfPrimariesOnlyAfterLateAnswerOfOne() {
        endLoading();
        detector.setPrimaryNames(Set.of("a"));
        detector.recordPoll("b");
        advanceTime(300 * MILLISECOND_NANOS);
        sendStatus("b", 0);

        detector.recordPoll("c");
        detector.recordPoll("a");
        sendStatus("b", 0);
        assertEquals(13, countStepsUntil(Liveness.FAILED, STEP_NANOS));
        assertTrue(detector.getHealth("c").isAvailable());
        sendStatus("a", 0);

        detector.recordPoll("a");
        assertTrue(countStepsUntil(Liveness.FAILED, STEP_NANOS) >= 26);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void raisesTimeoutOfEightPrimariesOnlyIfSeveralAnswerLate(int lateCount, boolean isRaised) {
        List<String> names = List.of("a", "b", "c", "d", "e", "f", "g", "h");
        names.forEach(this::addWorker);
        names.forEach(name -> sendStatus(name, 0));
        endLoading();
        detector.setPrimaryNames(Set.copyOf(names));
        List<String> lateNames = names.subList(1, 1 + lateCount);
        lateNames.forEach(detector::recordPoll);
        advanceTime(300 * MILLISECOND_NANOS);
        lateNames.forEach(name -> sendStatus(name, 0));

        List.of("a", "b").forEach(detector::recordPoll);
        advanceTime(200 * MILLISECOND_NANOS);

        assertEquals(isRaised, detector.getHealth("a").isAvailable());
        assertTrue(detector.getHealth("b").isAvailable());
    }

    @Test
    void detectsSilenceAlthoughEveryStepIsLate() {
        detector.recordPoll("a");
        endLoading();
        assertEquals(Liveness.RESPONSIVE, detector.getHealth("a").liveness());
        assertEquals(6, countStepsUntil(Liveness.FAILED, 10 * STEP_NANOS));
    }

    @Test
    void shortensTimeoutOnlyIfWorkersWereExecutingTheRun() {
        assertEquals(SECOND_NANOS, detector.getTimeoutNanos());
        addWorker("d");
        poller.acceptReport(
                TestReports.createStatus("d", 1, 0, List.of(TestReports.createReplica(4, true)), 0, List.of()));

        assertEquals(120 * MILLISECOND_NANOS, detector.getTimeoutNanos());
    }

    @Test
    void renewsLoadingTimeoutTemporarily() {
        endLoading();
        detector.renewLoadingTimeout();
        assertEquals(SECOND_NANOS, detector.getTimeoutNanos());

        endLoading();
        assertEquals(120 * MILLISECOND_NANOS, detector.getTimeoutNanos());
    }

    @Test
    void isolatesWorkerAtMostBrokenLinksUnlessPrimaryIsRebuilding() {
        sendStatus("a", 0, "c");
        sendStatus("b", 0, "c");
        endLoading();
        assertEquals(List.of(), listImpaired(Impairment.NETWORK, true));

        endLoading();
        assertEquals(List.of("c"), listImpaired(Impairment.NETWORK, false));
        assertFalse(detector.getHealth("c").isAvailable());
    }

    @Test
    void isolatesNoWorkerWhileDifferentPeersAreLateInTurn() {
        endLoading();
        for (int index = 0; index < 100; index++) {
            sendStatus("a", 0, index % 2 == 0 ? "b" : "c");
            assertEquals(List.of(), listImpaired(Impairment.NETWORK, false));
            advanceTime(10 * STEP_NANOS);
        }
    }

    @Test
    void rarelyFailsWorkerWhoseShortPausesRecur() {
        endLoading();
        int failureCount = 0;
        for (int pause = 0; pause < 40; pause++) {
            detector.recordPoll("a");
            advanceTime(300 * MILLISECOND_NANOS);
            failureCount += detector.getHealth("a").isAvailable() ? 0 : 1;
            sendStatus("a", 0);
            advanceTime(15 * SECOND_NANOS);
        }
        assertTrue(failureCount <= 10, "failureCount=" + failureCount);

        advanceTime(120 * SECOND_NANOS);
        assertEquals(120 * MILLISECOND_NANOS, detector.getTimeoutNanos());
    }

    @Test
    void toleratesLongerSilenceAndLogBacklogUnderDenseTraffic() {
        endLoading();
        sendStatus("a", 4 * SECOND_NANOS);
        detector.checkTimeouts(false, 3 * SECOND_NANOS);
        assertTrue(detector.getTimeoutNanos() > 2 * SECOND_NANOS);
        assertEquals(List.of(), listImpaired(Impairment.DISK, false));

        detector.checkTimeouts(false, MILLISECOND_NANOS);
        assertTrue(detector.getTimeoutNanos() < SECOND_NANOS / 2);
        assertEquals(List.of("a"), listImpaired(Impairment.DISK, false));
    }

    @Test
    void avoidsRecoveredDiskUnlessMostDisksHadFailed() {
        endLoading();
        sendStatus("a", 4 * SECOND_NANOS);
        assertEquals(List.of("a"), listImpaired(Impairment.DISK, false));
        sendStatus("a", 0);
        assertEquals(List.of("a"), listImpaired(Impairment.DISK, false));

        sendStatus("c", 4 * SECOND_NANOS);
        assertEquals(List.of(), listImpaired(Impairment.DISK, false));
    }

    private void addWorker(String name) {
        services.sendHeartbeat(TestReports.createIdentity(name));
        poller.addWorker(name);
    }

    private void endLoading() {
        services.nowNanos += 60 * SECOND_NANOS;
        detector.checkTimeouts(false, 0);
    }

    private void advanceTime(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += STEP_NANOS) {
            services.nowNanos += STEP_NANOS;
            detector.checkTimeouts(false, 0);
        }
    }

    private int countStepsUntil(Liveness liveness, long stepNanos) {
        int stepCount = 0;
        for (; detector.getHealth("a").liveness() != liveness && stepCount < 1000; stepCount++) {
            services.nowNanos += stepNanos;
            detector.checkTimeouts(false, 0);
        }
        assertEquals(liveness, detector.getHealth("a").liveness());
        return stepCount;
    }

    private List<String> listImpaired(Impairment impairment, boolean isRebuilding) {
        detector.checkImpairments(poller.getWorkers(), WORKER_NAMES, List.of(), false, isRebuilding);
        return WORKER_NAMES.stream()
                .filter(name -> detector.getHealth(name).hasImpairment(impairment))
                .toList();
    }

    private void sendStatus(String name, long logBacklogNanos, String... unreachableAddresses) {
        poller.acceptReport(
                TestReports.createStatus(name, ++pollId, 0, List.of(), logBacklogNanos, List.of(unreachableAddresses)));
    }
}
