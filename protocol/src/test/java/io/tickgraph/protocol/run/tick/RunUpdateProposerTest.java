package io.tickgraph.protocol.run.tick;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.StateFixture;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunUpdateProposerTest {
    /** The fault is a difference that the barrier finds, or a model exception. */
    @ParameterizedTest
    @CsvSource({"true, true, 21", "true, false, 2", "false, true, 2"})
    void failsRunAfterRepeatedFaultInAnUncommittedTick(
            boolean prefersStandbys, boolean isDifference, int expectedAttemptCount) {
        var fixture = new StateFixture();
        long runId = fixture.state.nextRunId();
        long[] sizes = {1000};
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                10,
                List.of(),
                false,
                sizes,
                sizes,
                Optional.empty(),
                0,
                false,
                new byte[0],
                prefersStandbys);
        fixture.applyCommand(new Command.SubmitRun("request", 0, spec, 3, Optional.empty()));
        fixture.startRun(runId);

        int attemptCount = 0;
        while (fixture.getRun(runId).lifecycle().getState() != RunState.FAILED
                && attemptCount <= expectedAttemptCount) {
            var services = new FakeServices();
            var proposer = new RunUpdateProposer(services, services, fixture.state, fixture.getRun(runId));
            proposer.reportFault(new Report.Fault(0, 0, "cause", Report.Fault.Kind.UNCONFIRMED, isDifference), "a");
            proposer.proposeChanges();
            services.proposals.forEach(fixture::applyCommand);
            attemptCount++;
        }

        assertEquals(expectedAttemptCount, attemptCount);
    }
}
