package io.tickgraph.server.http;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.protocol.state.WorkerRecord;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.storage.BlobRef;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that confirm stored data, or must not be overtaken by a delayed request. */
@Timeout(120)
class StoredDataRoutesTest {
    private static final String GRAPHS = "/api/v1/graphs";
    private static final int LAST_TICK = 20;
    private static final RunChange SEAL_WITHOUT_PARTS = new RunChange.SealOutputs(6, LAST_TICK, List.of());
    private static final String EPIDEMIC_SCENARIO = """
            ticks = 100000000
            [model]
            name = "epidemic"
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.1 }]
            transitions = [{ from = "I", to = "S", dwell = { distribution = "geometric", mean = 5 } }]
            seeds = [{ tick = 0, state = "I", fraction = 0.3 }]
            outputs = { transitions = true }
            """;

    @TempDir
    private static Path directory;

    private static ApiFixture api;

    @BeforeAll
    @Timeout(120)
    static void startCluster() throws Exception {
        api = new ApiFixture(directory, true);
        api.waitUntil(
                "GET", "/api/v1/cluster", cluster -> cluster.path("workers").size() == 1);
    }

    @AfterAll
    static void stopCluster() {
        api.close();
    }

    @Test
    void refusesDeletionThatPrecedesARegistration() throws Exception {
        String fence = readFence();
        GraphManifest graph = registerGraph(1);
        api.assertStatus(503, "DELETE", GRAPHS + "/" + graph.graphId() + fence);

        fence = readFence();
        api.assertStatus(200, "POST", GRAPHS, graph.toJson());
        api.assertStatus(503, "DELETE", GRAPHS + "/" + graph.graphId() + fence);
    }

    @Test
    void doesNotConfirmRegisteredGraphWithoutCopies() throws Exception {
        GraphManifest graph = generateGraph(2);
        applyCommand(new Command.RegisterGraph(RunSpecs.createGraphRecord(graph)));
        api.assertStatus(424, "POST", GRAPHS, graph.toJson());
    }

    @Test
    void refusesResumptionThatPrecedesARepeatedPause() throws Exception {
        String run = "/api/v1/runs/" + submitRun(3);
        api.assertStatus(200, "POST", run + "/pause");
        String fence = readFence();
        api.assertStatus(200, "POST", run + "/pause" + fence);
        api.assertStatus(503, "POST", run + "/resume" + fence);
        api.assertStatus(204, "DELETE", run);
    }

    @Test
    void withholdsOutputsWithAGap() throws Exception {
        long runId = startPausedRun(4);
        RunRecord run = api.getCommitLog().getLocalState().findRun(runId).orElseThrow();
        int committedTick = run.getCommittedTick();
        String outputs = "/api/v1/runs/" + runId + "/outputs";
        assertTrue(api.assertStatus(200, "GET", outputs).path("ready").asBoolean());
        assertWithholdsGap(run, new RunChange.ReportFault(committedTick, "differs", 0));
    }

    @Test
    void withholdsOutputsOfAFailedRunUntilItsGapIsRepaired() throws Exception {
        long runId = startPausedRun(9);
        RunRecord run = api.getCommitLog().getLocalState().findRun(runId).orElseThrow();
        assertWithholdsGap(run, new RunChange.Fail("failed"));
    }

    /** Stores a gap in the parts of {@code run}, and applies {@code failure}. The drain keeps the repair from starting. */
    private void assertWithholdsGap(RunRecord run, RunChange failure) throws Exception {
        long runId = run.id();
        var blobs = RunSpecs.createGraphRecord(generateGraph(5)).shards();
        List<RunChange> changes =
                List.of(new RunChange.SealOutputs(0, 1, List.of()), new RunChange.SealOutputs(2, 3, blobs), failure);
        applyCommand(new Command.Batch(List.of(
                new Command.UpdateRun(runId, run.ownership().epoch(), Long.MAX_VALUE, changes),
                new Command.SetDrained("worker", true))));
        try {
            JsonNode outputs = api.assertStatus(200, "GET", "/api/v1/runs/" + runId + "/outputs");
            assertFalse(outputs.path("ready").asBoolean(), outputs::toString);
            assertTrue(
                    outputs.path("reason").asText().contains("do not cover each of the ticks 0..3"), outputs::toString);
            api.assertStatus(204, "DELETE", "/api/v1/runs/" + runId);
        } finally {
            applyCommand(new Command.SetDrained("worker", false));
        }
    }

    @Test
    void drainAwaitsUnreachableWorkerThatMayHaveTheOnlyReplica() throws Exception {
        long runId = startPausedRun(6);
        applyCommand(new Command.RegisterWorkers(List.of(new WorkerRecord("absent", "machine-1"))));
        assertEquals(
                "absent",
                api.assertStatus(200, "GET", "/api/v1/cluster")
                        .at("/unreachable_workers")
                        .findValues("name")
                        .getLast()
                        .asText());
        String drain = "/api/v1/workers/absent/drain";
        api.assertStatus(204, "POST", drain);
        JsonNode status =
                api.waitUntil("GET", drain, value -> value.path("replica_count").asInt() == 0);
        assertFalse(status.path("unreachable_workers").isEmpty());

        RunRecord run = api.getCommitLog().getLocalState().findRun(runId).orElseThrow();
        var layout =
                new RunChange.SetLayout(List.of("absent"), List.of(new Activity.ShardLayout("", List.of(), -1)), "");
        applyCommand(new Command.UpdateRun(runId, run.ownership().epoch(), Long.MAX_VALUE, List.of(layout)));
        assertEquals(
                1, api.assertStatus(200, "GET", drain).path("replica_count").asInt());
        api.assertStatus(204, "DELETE", "/api/v1/runs/" + runId);
    }

    @Test
    void storesHistoryWithoutTheNonVoter() throws Exception {
        long runId = submitRun(7);
        api.waitUntil(
                "GET",
                "/health/ready",
                _ -> api.getCommitLog()
                        .getLocalState()
                        .findRun(runId)
                        .orElseThrow()
                        .getHistory()
                        .findLastSegment()
                        .isPresent());
        api.assertStatus(204, "DELETE", "/api/v1/runs/" + runId);
    }

    @ParameterizedTest(name = "hasFailure={0}")
    @ValueSource(booleans = {false, true})
    void recomputesTicksAfterLastPartOfAnEarlierRelease(boolean hasFailure) throws Exception {
        long runId = storeRunWithoutLastParts(
                UnaryOperator.identity(),
                SEAL_WITHOUT_PARTS,
                new RunChange.Complete(),
                hasFailure ? new RunChange.Fail("failed") : new RunChange.Retire());
        assertHasAllRows(readOutputsAndDeleteRun(runId));
    }

    @ParameterizedTest(name = "isPreempted={0}")
    @ValueSource(booleans = {false, true})
    void verifiesDeferredTicksOfARunWithoutExecutorsOnRequest(boolean isPreempted) throws Exception {
        var event = new RunEvent(0, RunEvent.Type.PREEMPTION, -1, LAST_TICK, LAST_TICK, "", "");
        long runId = storeRun(
                UnaryOperator.identity(),
                true,
                id -> isPreempted
                        ? new Command.Batch(List.of(
                                new Command.SetPaused(id, true),
                                new Command.SetSuspension(id, 0, Lifecycle.Suspension.EXECUTORS, event)))
                        : new Command.UpdateRun(id, 0, 2, List.of(new RunChange.Fail("failed"))));
        String run = "/api/v1/runs/" + runId;
        String verification = run + "/verification/" + (LAST_TICK - 1);
        assertEquals(-1, api.assertStatus(200, "GET", run).path("verified_tick").asInt());
        assertEquals(
                "The ticks from 0 on await their second execution",
                api.assertStatus(200, "POST", verification).path("reason").asText());

        JsonNode status = api.waitUntil(
                "POST", verification, value -> value.path("reason").asText().isEmpty());
        assertEquals(LAST_TICK - 1, status.path("settled_tick").asInt());
        assertEquals(
                LAST_TICK - 1,
                api.assertStatus(200, "GET", run).path("verified_tick").asInt());
        api.assertStatus(204, "DELETE", run);
    }

    @Test
    void recomputesUnsealedRowsOfAFailedRun() throws Exception {
        long runId = storeRunWithoutLastParts(UnaryOperator.identity(), new RunChange.Fail("failed"));
        // The first request starts the recomputation. Without a reason, a client may read the ticks up to output_tick.
        JsonNode pending = api.assertStatus(200, "GET", "/api/v1/runs/" + runId + "/outputs");
        assertFalse(pending.path("ready").asBoolean());
        assertEquals("", pending.path("reason").asText());
        assertEquals(5, pending.path("output_tick").asInt());
        assertEquals(5, getLastPartTick(pending));
        assertHasAllRows(readOutputsAndDeleteRun(runId));
    }

    @Test
    void recomputesUnsealedRowsBeforeASuspectTick() throws Exception {
        long runId = storeRunWithoutLastParts(UnaryOperator.identity(), new RunChange.ReportFault(15, "differs", 0));
        JsonNode status = api.assertStatus(200, "GET", "/api/v1/runs/" + runId);
        assertEquals(15, status.path("first_suspect_tick").asInt(), status::toString);

        JsonNode outputs = readOutputsAndDeleteRun(runId);

        assertEquals(14, outputs.path("output_tick").asInt(), outputs::toString);
        assertEquals(14, getLastPartTick(outputs));
    }

    @Test
    void repairsGapInTheOutputsOfAFailedRun() throws Exception {
        List<BlobRef> wrongBlobs = RunSpecs.createGraphRecord(registerGraph(8)).shards();
        long runId = storeRunWithoutLastParts(
                UnaryOperator.identity(),
                new RunChange.SealOutputs(6, 9, List.of()),
                new RunChange.SealOutputs(10, LAST_TICK, wrongBlobs),
                new RunChange.Fail("failed"));
        JsonNode outputs = readOutputsAndDeleteRun(runId);
        assertHasAllRows(outputs);
        assertEquals(6, outputs.at("/parts/1/first_tick").asInt(), outputs::toString);
        assertFalse(outputs.toString().contains(wrongBlobs.getFirst().sha256()), outputs::toString);
    }

    @Test
    void servesSealedRowsOfAFailedRunThatCannotBeRecomputed() throws Exception {
        long runId = storeRunWithoutLastParts(StoredDataRoutesTest::addCorrectedRule, new RunChange.Fail("failed"));
        assertEquals(5, readOutputsAndDeleteRun(runId).path("output_tick").asInt());
    }

    @Test
    void recomputesTicksAfterLastPartOfARunWithACorrectedRule() throws Exception {
        JsonNode outputs = readOutputsAndDeleteRun(storeRunWithoutLastParts(
                StoredDataRoutesTest::addCorrectedRule,
                SEAL_WITHOUT_PARTS,
                new RunChange.Complete(),
                new RunChange.Retire()));
        assertNamesUnverifiedTicks(outputs);
        expectFailure(AssertionError.class, "The run lacks rows", () -> assertHasAllRows(outputs));
    }

    @Test
    void servesStoredRowsWhileTheirRecomputationCannotStart() throws Exception {
        long runId = storeRunWithoutLastParts(
                UnaryOperator.identity(), SEAL_WITHOUT_PARTS, new RunChange.Complete(), new RunChange.Retire());
        applyCommand(new Command.SetDrained("worker", true));
        try {
            assertNamesUnverifiedTicks(readOutputsAndDeleteRun(runId));
        } finally {
            applyCommand(new Command.SetDrained("worker", false));
        }
    }

    @Test
    void refusesDrainThatLeavesOneMachineToVerifyAll() throws Exception {
        applyCommand(new Command.RegisterWorkers(List.of(new WorkerRecord("second", "machine-2"))));
        long runId = submitRun(10, "ticks = 10\nverify = 'all'\n[model]\nname = 'signal-audit'");
        JsonNode error = api.assertStatus(409, "POST", "/api/v1/workers/worker/drain");
        assertTrue(error.toString().contains("Run " + runId + " has verify"), error::toString);
        api.assertStatus(204, "POST", "/api/v1/workers/second/drain");
        api.assertStatus(204, "DELETE", "/api/v1/runs/" + runId);
    }

    private static JsonNode readOutputsAndDeleteRun(long runId) throws Exception {
        String run = "/api/v1/runs/" + runId;
        JsonNode outputs = api.waitUntil(
                "GET", run + "/outputs", status -> status.path("ready").asBoolean());
        api.assertStatus(204, "DELETE", run);
        return outputs;
    }

    private static int getLastPartTick(JsonNode outputs) {
        return outputs.path("parts").findValues("last_tick").getLast().asInt();
    }

    private static void assertHasAllRows(JsonNode outputs) {
        assertEquals(LAST_TICK, getLastPartTick(outputs), "The run lacks rows");
        assertEquals(LAST_TICK, outputs.path("output_tick").asInt());
        assertEquals("", outputs.path("reason").asText());
    }

    private static void assertNamesUnverifiedTicks(JsonNode outputs) {
        assertEquals(5, getLastPartTick(outputs));
        assertTrue(outputs.path("reason").asText().contains("ticks 6..20"), outputs::toString);
    }

    /** Release 0.1.0 selected the people of overlapping {@code fraction} seeds by another rule. */
    private static String addCorrectedRule(String scenarioJson) {
        return Scenario.parseJson(scenarioJson)
                .withOverrides(List.of("model.seeds=[{state='S', fraction=0.9}, {state='I', fraction=0.5}]"))
                .toJson()
                .replaceFirst("\"format_version\":\\d", "\"format_version\":1");
    }

    /** Stores the first ticks of a run as format version 3 could leave it: without a snapshot, and without parts after tick 5. */
    private static long storeRunWithoutLastParts(UnaryOperator<String> changeScenario, RunChange... lastChanges)
            throws Exception {
        return storeRun(changeScenario, false, runId -> new Command.UpdateRun(runId, 0, 2, List.of(lastChanges)));
    }

    private static long storeRun(
            UnaryOperator<String> changeScenario, boolean isDeferred, LongFunction<Command> createLastCommand)
            throws Exception {
        long sourceId = submitRun(8, EPIDEMIC_SCENARIO);
        String run = "/api/v1/runs/" + sourceId;
        api.waitUntil("GET", run, status -> status.path("committed_tick").asInt() >= LAST_TICK);
        api.assertStatus(200, "POST", run + "/pause");
        api.waitUntil(
                "GET", run + "/outputs", status -> status.path("output_tick").asInt() >= LAST_TICK);
        var ticks = new ArrayList<TickSummary>();
        for (JsonNode node : api.assertStatus(200, "GET", "/api/v1/runs/" + sourceId + "/ticks?to=" + LAST_TICK)) {
            CommittedTick tick = ApiJson.MAPPER.treeToValue(node, CommittedTick.class);
            long[] counters =
                    tick.counters().values().stream().mapToLong(Long::longValue).toArray();
            ticks.add(new TickSummary(tick.tick(), Long.parseUnsignedLong(tick.digest(), 16), counters, 0, 0, 1));
        }
        JsonNode part = api.assertStatus(200, "GET", "/api/v1/runs/" + sourceId + "/outputs")
                .at("/parts/0/blob");
        RunSpec source = api.getCommitLog()
                .getLocalState()
                .findRun(sourceId)
                .orElseThrow()
                .getSpec();
        var spec = new RunSpec(
                source.graphId(),
                changeScenario.apply(
                        source.scenarioJson().replaceFirst("\"format_version\":\\d+", "\"format_version\":3")),
                Optional.empty(),
                source.globalPlan(),
                LAST_TICK,
                List.of(),
                VerificationPolicy.SAMPLED,
                source.stateBytes(),
                source.memoryBytes(),
                Optional.empty());
        List<Frontier.Shard> shards =
                Frontier.createInitial(spec.getShardCount(), new long[0]).shards();
        List<RunChange> changes = List.of(
                new RunChange.Commit(
                        ticks,
                        new Frontier(LAST_TICK, new long[0], shards, 0, 0, LAST_TICK),
                        TickTimings.ZERO,
                        Optional.empty(),
                        0,
                        isDeferred),
                new RunChange.SealOutputs(0, 5, List.of(ApiJson.MAPPER.treeToValue(part, BlobRef.class))));
        long runId = api.getCommitLog().getLocalState().nextRunId();
        applyCommand(new Command.Batch(List.of(
                new Command.SubmitRun("copy-" + runId, 0, spec, 1, Optional.empty()),
                new Command.AdmitRun(runId, List.of()),
                new Command.UpdateRun(runId, 0, 1, changes),
                createLastCommand.apply(runId),
                new Command.DeleteRun(sourceId))));
        return runId;
    }

    private static void applyCommand(Command command) {
        var result = new CompletableFuture<Optional<ClusterState>>();
        api.getCommitLog().propose(command, result::complete);
        assertTrue(result.join().isPresent());
    }

    private static String readFence() throws Exception {
        return "?sequence="
                + api.assertStatus(200, "GET", "/health/ready").path("sequence").asLong();
    }

    private static long startPausedRun(long seed) throws Exception {
        long runId = submitRun(seed);
        api.waitUntil(
                "GET",
                "/api/v1/runs/" + runId,
                status -> status.path("committed_tick").asInt() >= 4);
        api.assertStatus(200, "POST", "/api/v1/runs/" + runId + "/pause");
        return runId;
    }

    private static long submitRun(long seed) throws Exception {
        return submitRun(seed, "ticks = 100000000\n[model]\nname = \"signal-audit\"\n");
    }

    private static long submitRun(long seed, String scenarioToml) throws Exception {
        Map<String, String> request = Map.of("graph_id", registerGraph(seed).graphId(), "scenario_toml", scenarioToml);
        return api.assertStatus(200, "POST", "/api/v1/runs", request)
                .path("run_id")
                .asLong();
    }

    private static GraphManifest generateGraph(long seed) throws Exception {
        Path graphDirectory = directory.resolve("graph-" + seed);
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 1000, 1, seed)).writeGraph(graphDirectory);
        return GraphDirectory.readManifest(graphDirectory);
    }

    private static GraphManifest registerGraph(long seed) throws Exception {
        GraphManifest manifest = generateGraph(seed);
        api.assertStatus(
                204,
                "PUT",
                "/api/v1/blobs/" + manifest.shards().getFirst().sha256(),
                GraphDirectory.getShardPath(directory.resolve("graph-" + seed), 0));
        api.assertStatus(200, "POST", GRAPHS, manifest.toJson());
        return manifest;
    }
}
