package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The recomputation of the rows that a jar's run had not sealed when it failed differs from the committed ticks. */
class FailedJarRepairTest {
    private static final int FIRST_WRONG_TICK = 3;

    @ParameterizedTest(name = "scenarioVersion={0}, replaysAll={1}, isCancelled={2}")
    @CsvSource({"3, true, false, false", "3, false, true, false", "4, false, true, false", "4, true, false, true"})
    void marksOnlyReplayedJarOfThisRelease(
            int scenarioVersion, boolean replaysAll, boolean isCancelled, boolean expectsMark) {
        var fixture = new StateFixture();
        var jar = new BlobRef("0".repeat(64), 1);
        String scenarioJson = "{\"format_version\":" + scenarioVersion
                + ",\"seed\":1,\"ticks\":10,\"model\":{\"name\":\"sum\",\"jar_sha256\":\"" + jar.sha256() + "\"}}";
        long targetId = fixture.startRun(fixture.submitRun(scenarioJson, Optional.of(jar), replaysAll));
        List<TickSummary> ticks = IntStream.rangeClosed(0, 5)
                .mapToObj(tick -> new TickSummary(tick, tick, new long[0], 0, 0, 1))
                .toList();
        var frontierWithRows = new Frontier(5, new long[0], List.of(), 0, 0, 5);
        fixture.updateRun(targetId, new RunChange.Commit(ticks, frontierWithRows, TickTimings.ZERO));
        if (isCancelled) {
            fixture.applyCommand(new Command.CancelRun(targetId));
        }
        fixture.updateRun(targetId, new RunChange.Fail("injected"));
        assertEquals(
                Optional.of(new OutputCoverage.TickRange(0, 5)),
                OutputCoverage.findUnsealedEnd(fixture.getRun(targetId)));

        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(targetId, Submission.Goal.OUTPUTS, 0), 5));
        fixture.finishRecomputation(targetId, FIRST_WRONG_TICK);
        long repairId = fixture.finishRecomputation(targetId, FIRST_WRONG_TICK);

        assertTrue(fixture.getRun(repairId).lifecycle().hasFailure());
        assertEquals(
                expectsMark ? OptionalInt.of(FIRST_WRONG_TICK) : OptionalInt.empty(),
                fixture.getRun(targetId).lifecycle().firstSuspectTick());
    }
}
