package io.tickgraph.server.http;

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
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.WorkerRecord;
import io.tickgraph.server.api.RunSpecs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests that confirm stored data, or must not be overtaken by a delayed request. */
@Timeout(120)
class StoredDataRoutesTest {
    private static final String GRAPHS = "/api/v1/graphs";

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
        String outputs = "/api/v1/runs/" + runId + "/outputs";
        assertTrue(api.assertStatus(200, "GET", outputs).path("ready").asBoolean());
        var blobs = RunSpecs.createGraphRecord(generateGraph(5)).shards();
        applyCommand(new Command.UpdateRun(
                runId,
                run.ownership().epoch(),
                Long.MAX_VALUE,
                List.of(
                        new RunChange.SealOutputs(0, 1, List.of()),
                        new RunChange.SealOutputs(2, 3, blobs),
                        new RunChange.Fail("failed"))));
        JsonNode error = api.assertStatus(424, "GET", outputs);
        assertTrue(error.toString().contains("do not cover each of the ticks 0..3"), error::toString);
        api.assertStatus(204, "DELETE", "/api/v1/runs/" + runId);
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
                status -> status.path("committed_tick").asInt() >= 3);
        api.assertStatus(200, "POST", "/api/v1/runs/" + runId + "/pause");
        return runId;
    }

    private static long submitRun(long seed) throws Exception {
        Map<String, String> request = Map.of(
                "graph_id",
                registerGraph(seed).graphId(),
                "scenario_toml",
                "ticks = 100000000\n[model]\nname = \"signal-audit\"\n");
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
