package io.tickgraph.protocol.state;

import static io.tickgraph.protocol.state.StateFixture.createCommit;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recomputation of a run that replays all ticks. */
class JarRecomputationTest {
    private static final int FIRST_WRONG_TICK = 3;

    /** Entries of version 3 keep their effect: the first difference marks the tick, unless its recomputation has failed. */
    @ParameterizedTest(name = "entryVersion={0}, failsAudit={1}")
    @CsvSource({"3, false, 1", "3, true, 2", "4, false, 2", "4, true, 2"})
    void marksTickThatRecomputationsDoNotReproduce(int entryVersion, boolean failsAudit, int expectedAttemptCount) {
        var fixture = new StateFixture(entryVersion);
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                10,
                List.of(),
                VerificationPolicy.JAR_TWO_PROCESSES,
                new long[1],
                new long[1],
                Optional.empty(),
                0,
                new byte[0]);
        long targetId = fixture.state.nextRunId();
        fixture.applyCommand(new Command.SubmitRun("target", 0, spec, 3, Optional.empty()));
        fixture.updateRun(fixture.startRun(targetId), createCommit(0, 8));

        fixture.applyCommand(Command.Recompute.createForSnapshot(targetId, 5));
        for (int attempt = 0; attempt < expectedAttemptCount; attempt++) {
            assertEquals(
                    OptionalInt.empty(), fixture.getRun(targetId).lifecycle().firstSuspectTick());
            if (failsAudit) {
                fixture.updateRun(
                        fixture.startRun(fixture.state
                                .getRecomputations(targetId)
                                .getFirst()
                                .id()),
                        createCommit(0, 5, tick -> tick < FIRST_WRONG_TICK ? tick : -1),
                        new RunChange.ReportFault(FIRST_WRONG_TICK, "A replay produced another result"));
            } else {
                fixture.finishRecomputation(targetId, FIRST_WRONG_TICK);
            }
        }

        assertEquals(
                OptionalInt.of(FIRST_WRONG_TICK),
                fixture.getRun(targetId).lifecycle().firstSuspectTick());
    }

    /** No stored hash covers the rows and the last signals of a run with scenario version 3. */
    @ParameterizedTest(name = "scenarioVersion={0}, replaysAll={1}, goal={2}")
    @CsvSource({
        "3, false, OUTPUTS, true",
        "3, true, OUTPUTS, true",
        "3, true, SNAPSHOT, true",
        "3, false, SNAPSHOT, false",
        "3, true, HISTORY, false",
        "4, true, OUTPUTS, false"
    })
    void replaysRecomputationThatNoHashVerifies(
            int scenarioVersion, boolean replaysAll, Submission.Goal goal, boolean expectsReplay) {
        var fixture = new StateFixture();
        var jar = new BlobRef("0".repeat(64), 1);
        long targetId = fixture.startRun(
                fixture.submitRun(createScenarioJson(scenarioVersion, jar), Optional.of(jar), replaysAll));
        fixture.updateRun(targetId, createCommit(0, 8));

        fixture.applyCommand(new Command.Recompute(new Submission.Recomputation(targetId, goal, 0), 5));

        assertEquals(
                expectsReplay,
                fixture.state
                        .getRecomputations(targetId)
                        .getFirst()
                        .getSpec()
                        .getPolicy()
                        .checksDeterminism());
    }

    @ParameterizedTest(name = "scenarioVersion={0}, replaysAll={1}, goal={2}")
    @CsvSource({
        "3, true, OUTPUTS, false",
        "3, true, SNAPSHOT, false",
        "4, false, OUTPUTS, false",
        "4, false, SNAPSHOT, true"
    })
    void marksNoTickOfAnEarlierReleaseOrInARepairOfASampledJar(
            int scenarioVersion, boolean replaysAll, Submission.Goal goal, boolean expectsMark) {
        var fixture = new StateFixture();
        var jar = new BlobRef("0".repeat(64), 1);
        String scenarioJson = createScenarioJson(scenarioVersion, jar);
        long targetId = fixture.startRun(fixture.submitRun(scenarioJson, Optional.of(jar), replaysAll));
        fixture.updateRun(targetId, createCommit(0, 8));

        fixture.applyCommand(new Command.Recompute(new Submission.Recomputation(targetId, goal, 0), 5));
        fixture.finishRecomputation(targetId, FIRST_WRONG_TICK);
        fixture.finishRecomputation(targetId, FIRST_WRONG_TICK);

        assertEquals(expectsMark, fixture.getRun(targetId).lifecycle().isSuspect(FIRST_WRONG_TICK));
    }

    @ParameterizedTest(name = "goal={0}")
    @CsvSource({"OUTPUTS, false", "HISTORY, false", "SNAPSHOT, true"})
    void marksNoTickOfASampledJarInTheSnapshotFromWhichARepairStarts(Submission.Goal goal, boolean expectsMark) {
        var fixture = new StateFixture();
        var jar = new BlobRef("0".repeat(64), 1);
        long parentId = fixture.startRun(fixture.submitRun(createScenarioJson(4, jar), Optional.of(jar), false));
        fixture.updateRun(parentId, createCommit(0, 5), StateFixture.createSnapshot(5));
        long forkId = fixture.startRun(fixture.submitRun(Optional.of(new Command.ForkPoint(parentId, 5))));
        fixture.updateRun(forkId, createCommit(6, 8));
        fixture.applyCommand(new Command.DropSnapshot(forkId, 5));

        fixture.applyCommand(new Command.Recompute(new Submission.Recomputation(forkId, goal, 6), 8));
        fixture.finishRecomputation(forkId, FIRST_WRONG_TICK);
        long retryId = fixture.finishRecomputation(forkId, FIRST_WRONG_TICK);

        assertEquals(5, fixture.getRun(retryId).getSpec().finalTick());
        assertTrue(fixture.getRun(retryId).lifecycle().hasFailure());
        assertEquals(expectsMark, fixture.getRun(forkId).lifecycle().isSuspect(FIRST_WRONG_TICK));
    }

    private static String createScenarioJson(int scenarioVersion, BlobRef jar) {
        return "{\"format_version\":" + scenarioVersion
                + ",\"seed\":1,\"ticks\":10,\"model\":{\"name\":\"sum\",\"jar_sha256\":\"" + jar.sha256() + "\"}}";
    }
}
