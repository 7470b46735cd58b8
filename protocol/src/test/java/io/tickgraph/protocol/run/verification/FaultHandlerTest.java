package io.tickgraph.protocol.run.verification;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.verification.FaultKind;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultHandlerTest {
    /** The fault is a difference that the barrier finds, or a model exception. */
    @ParameterizedTest
    @CsvSource({"true, true, 21", "true, false, 2", "false, true, 2"})
    void failsRunAfterRepeatedFaultInAnUncommittedTick(
            boolean prefersStandbys, boolean isDifference, int expectedAttemptCount) {
        var fixture = new StateFixture();
        long runId = startRun(
                fixture, prefersStandbys ? VerificationPolicy.PREFERRED : VerificationPolicy.SAMPLED, Optional.empty());

        int attemptCount = 0;
        while (fixture.getRun(runId).lifecycle().getState() != RunState.FAILED
                && attemptCount <= expectedAttemptCount) {
            var services = new FakeServices();
            var proposer = new RunUpdateProposer(services, services, fixture.state, fixture.getRun(runId));
            FaultKind kind = isDifference ? FaultKind.DIFFERENCE : FaultKind.EXCEPTION;
            new FaultHandler(proposer).reportFault(new Report.Fault(0, 0, "cause", kind), "a", List.of());
            proposer.proposeChanges();
            services.proposals.forEach(fixture::applyCommand);
            attemptCount++;
        }

        assertEquals(expectedAttemptCount, attemptCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksEarlierTickAfterDifferencesOfAJarOnTwoWorkers(boolean isJar) {
        var fixture = new StateFixture();
        Optional<BlobRef> jar = Optional.of(new BlobRef("1".repeat(64), 1)).filter(_ -> isJar);
        long runId = startRun(fixture, VerificationPolicy.SAMPLED, jar);
        fixture.updateRun(runId, StateFixture.createCommit(0, 8), new RunChange.DiscardTicks("Starts an epoch"));
        var services = new FakeServices();
        var proposer = new RunUpdateProposer(services, services, fixture.state, fixture.getRun(runId));
        var faults = new FaultHandler(proposer);

        faults.handleCorruption(createDifference("a", 3));
        faults.handleCorruption(createDifference("a", 3));
        assertFalse(proposer.hasFault());
        faults.handleCorruption(createDifference("b", 6));
        proposer.proposeChanges();
        services.proposals.forEach(fixture::applyCommand);

        assertEquals(
                isJar ? 3 : -1,
                fixture.getRun(runId).lifecycle().firstSuspectTick().orElse(-1));
    }

    private static long startRun(StateFixture fixture, VerificationPolicy policy, Optional<BlobRef> jar) {
        long runId = fixture.state.nextRunId();
        long[] sizes = {1000};
        var spec = new RunSpec(
                "graph",
                "{\"format_version\":4}",
                jar,
                new byte[0],
                10,
                List.of(),
                policy,
                sizes,
                sizes,
                Optional.empty());
        fixture.applyCommand(new Command.SubmitRun("request", 0, spec, 3, Optional.empty()));
        return fixture.startRun(runId);
    }

    private static Report.Corruption createDifference(String workerName, int tick) {
        return new Report.Corruption(new Report.Sender(new RunEpoch(1, 1), workerName, 1), 0, tick, "detail", true);
    }
}
