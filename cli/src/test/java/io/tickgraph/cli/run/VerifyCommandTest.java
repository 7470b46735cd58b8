package io.tickgraph.cli.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Verifies the result directories that a cluster's clients write, without access to the cluster. */
@Timeout(300)
class VerifyCommandTest {
    private static final String CLUSTER = " --cluster cluster/cluster.json";
    private static final String SCENARIO = """
            seed = 3
            ticks = 40

            [model]
            name = "epidemic"
            start_date = 2020-03-02
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.01 }]
            transitions = [{ from = "I", to = "S", dwell = { distribution = "uniform", min = 4, max = 8 } }]
            seeds = [{ state = "I", count = 20 }]
            outputs = { transitions = true, counts = [{ by = ["region"], period = "week" }] }
            """;
    private static final String ALL_FILES = "rt.csv, rt.parquet, ticks.csv, transitions.csv, transitions.parquet,"
            + " weekly_counts_by_region.csv, weekly_counts_by_region.parquet";

    @TempDir
    private static Path directory;

    private static CommandRunner cli;
    private static String completedRun;

    @BeforeAll
    @Timeout(300)
    static void completeRun() throws Exception {
        cli = new CommandRunner(directory);
        Files.writeString(directory.resolve("sis.toml"), SCENARIO);
        cli.assertSuccess("graph generate --people 1000 --shards 2 --profile regional --output graph");
        cli.assertSuccess("cluster start --directory cluster --coordinators 1 --machines 1");
        completedRun =
                cli.assertSuccess("run sis.toml --graph graph --name baseline --owner ann --output 2020" + CLUSTER);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cli.assertSuccess("cluster stop --directory cluster");
    }

    @Test
    void keepsLabelsAndTimesOutOfTheManifest() throws Exception {
        assertVerified("2020", "0..40: " + ALL_FILES);
        cli.assertSuccess("reference sis.toml --graph graph --output reference");
        cli.assertSameFiles("reference", "2020", "manifest.json");
        JsonNode run = readJson("2020/run.json");
        assertEquals(
                List.of(completedRun, "baseline", "ann", "sis"),
                Stream.of("run_id", "name", "owner", "scenario_name")
                        .map(key -> run.path(key).asText())
                        .toList());
        assertFalse(Instant.parse(run.path("submitted_at").asText())
                .isAfter(Instant.parse(run.path("written_at").asText())));
        assertTrue(run.path("build_commit").asText().matches("null|[0-9a-f]{40}(-dirty)?"), run::toString);
    }

    @Test
    void confirmsForkOfForkWithAddedCounters() throws Exception {
        String fork =
                completeFork(completedRun + " --tick 10 --set seed=4 --set model.transmissions.0.probability=0.02");
        String nested = completeFork(
                fork + " --tick 25 --set ticks=50" + " --set model.outputs.derived={changes=['new_S','new_I']}");
        cli.assertSuccess("results " + fork + " --output fork" + CLUSTER);
        assertVerified("fork", "0..40: " + ALL_FILES);
        cli.assertSuccess("results " + nested + " --output nested" + CLUSTER);
        cli.assertSuccess("export " + nested + " --tick 12 --output nested/state-12.parquet" + CLUSTER);
        assertVerified("nested", "0..50: " + ALL_FILES.replace("ticks", "state-12.parquet, ticks"));
        assertTrue(readJson("nested/manifest.json")
                        .at("/files/ticks.csv/columns")
                        .size()
                > readJson("fork/manifest.json").at("/files/ticks.csv/columns").size());
        assertEquals(fork, readJson("nested/run.json").path("parent_run_id").asText());
    }

    @Test
    void confirmsRangeWhoseTablesDependOnLaterTicks() throws Exception {
        String command = "results " + completedRun + CLUSTER + " --from 9 --to 23 --output range --table ";
        cli.assertSuccess(command + "rt --format parquet");
        assertVerified("range", "9..23: rt.parquet, ticks.csv");
        cli.assertSuccess(command + "weekly_counts_by_region");
        assertVerified("range", "9..23: rt.parquet, ticks.csv, weekly_counts_by_region.csv");
    }

    @Test
    void confirmsUnfinishedAndCancelledRun() throws Exception {
        String run = cli.assertSuccess("run sis.toml --graph graph --detach --set ticks=1000000" + CLUSTER);
        int lastTick;
        try (var client = new ClusterClient(ClusterFile.readFile(directory.resolve("cluster/cluster.json")))) {
            client.waitUntil(Long.parseLong(run), status -> status.committedTick() > 10);
            lastTick = client.setPaused(Long.parseLong(run), true).committedTick();
        }
        cli.assertSuccess("results " + run + " --output paused" + CLUSTER);
        cli.assertSuccess("cancel " + run + CLUSTER);
        cli.assertSuccess("results " + run + " --output cancelled" + CLUSTER);
        assertVerified("paused", "0.." + lastTick + ": " + ALL_FILES);
        assertVerified("cancelled", "0.." + lastTick + ": " + ALL_FILES);
    }

    @Test
    void executesOnlyTheRecordedJar() throws Exception {
        Path jar = PartnerModelJar.writeJar(directory.resolve("model.jar"));
        String name = "model-" + DigestUtils.sha256Hex(Files.readAllBytes(jar)).substring(0, 16) + ".jar";
        Files.writeString(
                directory.resolve("jar.toml"),
                "ticks = 1\nmodel = { jar = 'model.jar', class = '%s', person = 3, partner = 7 }\n"
                        .formatted(PartnerModel.class.getName()));
        cli.assertSuccess("reference jar.toml --graph graph --output jar-reference");
        String run = cli.assertSuccess("run jar.toml --graph graph" + CLUSTER);
        Files.delete(jar);
        cli.assertSuccess("results " + run + " --output jar" + CLUSTER);
        cli.assertSameFiles("jar-reference", "jar", "manifest.json", name);
        cli.assertFailure(2, "pass --execute-jar", "verify jar --graph graph");
        String verification = "verify jar --graph graph --execute-jar";
        assertEquals(
                "jar matches the reference engine in ticks 0..1: partners.csv, partners.parquet, ticks.csv",
                cli.assertSuccess(verification));

        Files.writeString(directory.resolve("jar", name), " ", StandardOpenOption.APPEND);
        cli.assertFailure(1, name + " was altered", verification);
        Files.delete(directory.resolve("jar", name));
        cli.assertFailure(1, name + " is missing", verification);

        cli.assertSuccess("reference sis.toml --graph graph --output jar-reference");
        assertFalse(Files.exists(directory.resolve("jar-reference", name)));
    }

    @Test
    void bindsRequestIdToVerifyModeOfJar() throws Exception {
        PartnerModelJar.writeJar(directory.resolve("mode.jar"));
        Files.writeString(
                directory.resolve("mode.toml"),
                "ticks = 1\nmodel = { jar = 'mode.jar', class = '%s', person = 3, partner = 7 }\n"
                        .formatted(PartnerModel.class.getName()));
        String submission = "run mode.toml --graph graph --detach --request-id mode" + CLUSTER;
        cli.assertSuccess(submission + " --set verify=sampled");
        cli.assertFailure(2, "which has other inputs", submission);
    }

    @Test
    void printsOnlyTheRunIdOfJarThatPrints() throws Exception {
        PartnerModelJar.writeJar(directory.resolve("printing.jar"));
        Files.writeString(
                directory.resolve("printing.toml"),
                "ticks = 1\nmodel = { jar = 'printing.jar', class = '%s', person = 3, partner = 7, prints = true }\n"
                        .formatted(PartnerModel.class.getName()));
        String output = cli.assertSuccess("run printing.toml --graph graph --detach" + CLUSTER);
        assertTrue(output.matches("[0-9]+"), output);
    }

    @Test
    void completesResultsAfterOutageThatFollowsTheRun() throws Exception {
        ClusterFile cluster = ClusterFile.readFile(directory.resolve("cluster/cluster.json"));
        List<Long> pids =
                cluster.processes().stream().map(ClusterFile.ProcessEntry::pid).toList();
        var outageCount = new AtomicInteger();
        try (var client = new ClusterClient(cluster);
                var failingClient = new ClusterClient(cluster, Duration.ZERO);
                var output = OutputDirectory.lockDirectory(directory.resolve("outage"), OutputDirectory.Kind.RUN)) {
            RunStatus ended = client.getRun(Long.parseLong(completedRun));
            sendSignal("STOP", pids);
            try (var follower = new ResultsFollower(failingClient, ended, output)) {
                follower.finishResults(ended, () -> {
                    outageCount.incrementAndGet();
                    sendSignal("CONT", pids);
                });
            } finally {
                sendSignal("CONT", pids);
            }
        }
        assertTrue(outageCount.get() > 0);
        cli.assertSameFiles("2020", "outage", "manifest.json");
    }

    private static void sendSignal(String signal, List<Long> pids) throws IOException {
        for (long pid : pids) {
            assertEquals(
                    0,
                    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                            .start()
                            .onExit()
                            .join()
                            .exitValue());
        }
    }

    @Test
    void refusesUnknownTarget() throws Exception {
        cli.assertFailure(2, "absent is neither a run id nor a directory", "verify absent --graph graph");
        cli.assertFailure(2, "No cluster is specified", "verify 77 --graph graph");
    }

    private static String completeFork(String arguments) throws Exception {
        String fork = cli.assertSuccess("fork " + arguments + CLUSTER);
        cli.assertSuccess("wait " + fork + CLUSTER);
        return fork;
    }

    private static void assertVerified(String name, String expectedExtent) throws Exception {
        assertEquals(
                name + " matches the reference engine in ticks " + expectedExtent,
                cli.assertSuccess("verify " + name + " --graph graph"));
    }

    private static JsonNode readJson(String name) throws IOException {
        return ApiJson.MAPPER.readTree(directory.resolve(name).toFile());
    }
}
