package io.tickgraph.cli.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.AuditStatus;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Drives a cluster of real processes through the command line. */
@Timeout(300)
class ClusterCommandsTest {
    private static final String CLUSTER = " --cluster cluster/cluster.json";
    private static final String[] RESULT_FILES = {
        "ticks.csv", "manifest.json", "transitions.csv", "counts_by_region.csv", "rt.csv"
    };
    private static final String SCENARIO = """
            seed = 3
            ticks = 40
            output_formats = ["csv"]

            [model]
            name = "epidemic"
            states = ["S", "I", "R"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.01 }]
            transitions = [{ from = "I", to = "R", dwell = { distribution = "uniform", min = 4, max = 8 } }]
            seeds = [{ tick = 0, state = "I", count = 20 }]
            outputs = { transitions = true, counts = [{ by = ["region"] }] }
            """;

    @TempDir
    private static Path directory;

    private static CommandRunner cli;
    private static String completedRun;

    @BeforeAll
    @Timeout(300)
    static void completeRun() throws Exception {
        cli = new CommandRunner(directory);
        Files.writeString(directory.resolve("sir.toml"), SCENARIO);
        cli.assertSuccess("graph generate --people 6000 --shards 3 --profile regional --output graph");
        Files.copy(
                directory.resolve("graph/graph.json"),
                Files.createDirectory(directory.resolve("manifest-only")).resolve("graph.json"));
        cli.assertSuccess("reference sir.toml --graph graph --export-tick 17 --export-tick 40 --output expected");
        cli.assertSuccess("cluster start --directory cluster --coordinators 1 --machines 4");
        cli.assertFailure(2, "shard-0000.bin", "run sir.toml --graph manifest-only" + CLUSTER);
        completedRun = cli.assertSuccess("run sir.toml --graph graph --output actual" + CLUSTER);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cli.assertSuccess("cluster stop --directory cluster");
    }

    @Test
    void writesSameResultsAsReference() throws Exception {
        cli.assertSameFiles("expected", "actual", RESULT_FILES);
        assertTrue(cli.assertSuccess("verify " + completedRun + " --graph graph" + CLUSTER)
                .contains("0..40"));
    }

    @Test
    void exportsSameStateAsReference() throws Exception {
        for (int tick : new int[] {17, 40}) {
            String fileName = "state-" + tick + ".csv";
            cli.assertSuccess("export " + completedRun + " --tick " + tick + " --output exports/" + fileName + CLUSTER);
            cli.assertSameFiles("expected", "exports", fileName);
        }
        cli.assertFailure(2, "0..40", "export " + completedRun + " --tick 41 --output late.csv" + CLUSTER);
    }

    @Test
    void unchangedForkEqualsParent() throws Exception {
        String fork = completeFork(completedRun + " --tick 12", "unchanged");
        assertNotEquals(completedRun, fork);
        cli.assertSameFiles("expected", "unchanged", "ticks.csv", "transitions.csv", "counts_by_region.csv", "rt.csv");
        // The manifests differ, because that of the fork has its lineage.
        assertEquals(
                ApiJson.MAPPER
                        .readTree(directory.resolve("expected/manifest.json").toFile())
                        .required("final_digest"),
                ApiJson.MAPPER
                        .readTree(directory.resolve("unchanged/manifest.json").toFile())
                        .required("final_digest"));
    }

    @Test
    void changedForkSharesOnlyTicksUpToForkTick() throws Exception {
        String fork = completeFork(
                completedRun + " --tick 10 --set ticks=50 --set model.transmissions.0.probability=0.03", "changed");
        List<String> parentRows = Files.readAllLines(directory.resolve("expected/ticks.csv"));
        List<String> forkRows = Files.readAllLines(directory.resolve("changed/ticks.csv"));
        assertEquals(parentRows.subList(0, 12), forkRows.subList(0, 12));
        assertNotEquals(parentRows.get(12), forkRows.get(12));
        assertTrue(
                cli.assertSuccess("verify " + fork + " --graph graph" + CLUSTER).contains("0..50"));
    }

    @Test
    void controlsRunThatWasSubmittedWithOnlyManifest() throws Exception {
        String run = submitEndlessRun();
        try (var client = new ClusterClient(ClusterFile.readFile(directory.resolve("cluster/cluster.json")))) {
            long runId = Long.parseLong(run);
            client.waitUntil(runId, status -> status.committedTick() > 0);

            cli.assertSuccess("pause " + run + CLUSTER);
            RunStatus paused = client.getRun(runId);
            assertTrue(cli.assertSuccess("status " + run + CLUSTER).contains("PAUSED"));
            assertEquals(
                    paused.committedTick(),
                    ApiJson.MAPPER
                            .readTree(cli.assertSuccess("status --json " + run + CLUSTER))
                            .path("committed_tick")
                            .asInt());
            cli.assertSuccess("resume " + run + CLUSTER);
            client.waitUntil(runId, status -> status.committedTick() > paused.committedTick());
        }
        cli.assertSuccess("cancel " + run + CLUSTER);
        cli.assertFailure(1, "CANCELLED", "wait " + run + CLUSTER);
        cli.assertFailure(2, "CANCELLED", "resume " + run + CLUSTER);
        cli.assertSuccess("results " + run + " --output cancelled" + CLUSTER);
        cli.assertSuccess("delete " + run + CLUSTER);
        cli.assertFailure(2, "does not exist", "status " + run + CLUSTER);
    }

    @Test
    void labelsRunAndLogsWhoChangedIt() throws Exception {
        String command = "fork " + completedRun + " --tick 40 --set ticks=100000000 --name forecast --priority ";
        cli.assertFailure(2, "low, normal or high", command + "urgent" + CLUSTER);
        String run = cli.assertSuccess(command + "low" + CLUSTER);
        cli.assertSuccess("priority " + run + " high" + CLUSTER);
        RunStatus status =
                ApiJson.MAPPER.readValue(cli.assertSuccess("status --json " + run + CLUSTER), RunStatus.class);
        assertEquals(
                List.of("forecast", ClusterClient.LOGIN_NAME, "high", completedRun),
                List.of(status.name(), status.owner(), status.priority(), Long.toString(status.parentRunId())));
        cli.assertSuccess("cancel " + run + CLUSTER);
        cli.assertSuccess("delete " + run + CLUSTER);
        assertEquals(
                List.of("priority high", "cancel", "delete"),
                Stream.of(ApiJson.MAPPER.readValue(
                                cli.assertSuccess("audit-log --json" + CLUSTER), AuditStatus[].class))
                        .filter(entry ->
                                entry.name().equals("forecast") && entry.user().equals(ClusterClient.LOGIN_NAME))
                        .map(AuditStatus::action)
                        .toList());
    }

    @Test
    void drainsWorkerWithShardsAndResults() throws Exception {
        long runId = Long.parseLong(submitEndlessRun());
        try (var client = new ClusterClient(ClusterFile.readFile(directory.resolve("cluster/cluster.json")))) {
            client.waitUntil(runId, status -> status.committedTick() > 0);
            String worker = client.getShards(runId).getFirst().worker();
            cli.assertSuccess("drain " + worker + CLUSTER);
            assertTrue(client.getShards(runId).stream()
                    .noneMatch(shard -> shard.replicas().contains(worker)));
            cli.assertSuccess("drain --undo " + worker + CLUSTER);
            client.deleteRun(runId);
        }
    }

    @Test
    void managesGraphs() throws Exception {
        cli.assertSuccess("graph generate --people 1000 --shards 2 --output other");
        String graphId = cli.assertSuccess("graph upload other" + CLUSTER);
        assertTrue(cli.assertSuccess("graph list" + CLUSTER).contains(graphId.substring(0, 12)));
        cli.assertFailure(2, "is not the run's graph", "verify " + completedRun + " --graph other" + CLUSTER);
        cli.assertSuccess("graph delete " + graphId.substring(0, 12) + CLUSTER);
        cli.assertFailure(2, "matches 0 graphs", "graph delete other" + CLUSTER);
        cli.assertFailure(2, "is used by the runs", "graph delete graph" + CLUSTER);
    }

    @Test
    void refusesUnknownVertexId() throws Exception {
        String override = " --set model.seeds.1={tick=20,state='I',ids=[987654321]}" + CLUSTER;
        cli.assertFailure(2, "987654321", "run sir.toml --graph graph" + override);
        cli.assertFailure(2, "987654321", "run sir.toml --graph manifest-only" + override);
        cli.assertFailure(2, "987654321", "fork " + completedRun + " --tick 5" + override);
    }

    @Test
    void describesCluster() throws Exception {
        assertTrue(cli.assertSuccess("status" + CLUSTER).contains("(leader)"));
        assertTrue(cli.assertSuccess("estimate sir.toml --graph manifest-only" + CLUSTER)
                .contains("in 3 shards"));
    }

    private static String submitEndlessRun() throws Exception {
        return cli.assertSuccess("run sir.toml --graph manifest-only --detach --set ticks=100000000"
                + " --set model.outputs={} --set model.transitions.0.to='S'" + CLUSTER);
    }

    /** Returns the id of the fork. */
    private static String completeFork(String arguments, String outputDirectory) throws Exception {
        String fork = cli.assertSuccess("fork " + arguments + CLUSTER);
        cli.assertSuccess("wait " + fork + CLUSTER);
        cli.assertSuccess("results " + fork + " --output " + outputDirectory + CLUSTER);
        return fork;
    }
}
