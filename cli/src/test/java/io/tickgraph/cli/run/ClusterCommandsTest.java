package io.tickgraph.cli.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.client.SizeEstimate;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.results.LockFile;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.OutputFormat;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.AuditStatus;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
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

    /** The outage lasts until the retry timeout has expired twice. */
    @Test
    void runOutlastsOutageBeforeItsSubmission() throws Exception {
        var command = new CompletableFuture<CommandRunner.Execution>();
        try (var _ = new InterceptingProxy(
                directory, request -> !request.startsWith("POST") || countExpiredTimeouts(command.join()) >= 2)) {
            command.complete(cli.startCommand(
                    "run sir.toml --graph graph --set ticks=1 --cluster proxy.json --retry-timeout 10"));
            String run = command.join().assertExitStatus(0);
            assertTrue(countExpiredTimeouts(command.join()) >= 2);
            cli.assertSuccess("delete " + run + CLUSTER);
        }
    }

    private static long countExpiredTimeouts(CommandRunner.Execution command) throws IOException {
        return command.readErrors()
                .lines()
                .filter(line -> line.startsWith("Still waiting. No coordinator completed the request within"))
                .count();
    }

    @Test
    void writesRangeOfTicksInOneFormat() throws Exception {
        String command = "results " + completedRun + CLUSTER + " --output range";
        cli.assertSuccess(command + " --from 9 --to 21");
        for (String name : List.of("ticks.csv", "transitions.csv", "counts_by_region.csv", "rt.csv")) {
            assertEquals(
                    Files.readAllLines(directory.resolve("expected", name)).stream()
                            .filter(line -> line.matches("(tick|9|1[0-9]|2[01]),.*"))
                            .toList(),
                    Files.readAllLines(directory.resolve("range", name)),
                    name);
        }

        cli.assertSuccess(command + " --to 21 --table rt --format parquet");
        try (var files = Files.list(directory.resolve("range"))) {
            assertEquals(
                    List.of("manifest.json", "rt.parquet", "run.json", "ticks.csv"),
                    files.map(file -> file.getFileName().toString()).sorted().toList());
        }
        cli.assertFailure(2, "only ticks 0..40", command + " --from 41");
        cli.assertFailure(2, "before the first selected tick 5", command + " --from 5 --to 4");
        cli.assertFailure(2, "requires model.start_date", command + " --from 2020-03-16");
    }

    @Test
    void refusesToExportToFileThatAnotherCommandIsWriting() throws Exception {
        try (var _ = LockFile.lockOutputFile(directory.resolve("locked.csv"))) {
            cli.assertFailure(
                    2,
                    "Another tickgraph command is writing locked.csv",
                    "export " + completedRun + " --tick 40 --output locked.csv" + CLUSTER);
        }
    }

    @Test
    void refusesToExportOverAFileOfAResultDirectory() throws Exception {
        cli.assertSuccess("results " + completedRun + " --output published" + CLUSTER);
        String command = "export " + completedRun + " --tick 40" + CLUSTER + " --output published/";
        cli.assertFailure(2, "belongs to the results", command + "ticks.csv");
        cli.assertSameFiles("expected", "published", RESULT_FILES);
        cli.assertSuccess(command + "people.csv");
        cli.assertSuccess(command + "people.csv");
    }

    @Test
    void refusesForkWhoseTableWouldHaveAGap() throws Exception {
        String fork = completeFork(completedRun + " --tick 10 --set model.outputs.transitions=false", "no-transitions");
        String override = " --set model.outputs.transitions=true" + CLUSTER;
        cli.assertFailure(2, "output table 'transitions' again", "fork " + fork + " --tick 20" + override);
        cli.assertSuccess("fork " + fork + " --tick 10" + override);
    }

    @Test
    void downloadsOnlyTheSelectedTable() throws Exception {
        try (var client = new ClusterClient(ClusterFile.readFile(directory.resolve("cluster/cluster.json")))) {
            long runId = Long.parseLong(completedRun);
            Map<String, Long> bytesByTable = client.getOutputs(runId).parts().stream()
                    .collect(Collectors.groupingBy(
                            Artifacts.OutputPart::tableName,
                            Collectors.summingLong(part -> part.blob().sizeBytes())));
            assertEquals(Set.of("transitions", "counts_by_region"), bytesByTable.keySet());

            var downloadedBytes = new AtomicLong();
            new RunResults(client, runId)
                    .selectTable("counts_by_region")
                    .writeResults(directory.resolve("one-table"), (bytes, _) -> downloadedBytes.set(bytes), _ -> {});
            assertEquals(bytesByTable.get("counts_by_region"), downloadedBytes.get());
        }
        cli.assertSameFiles("expected", "one-table", "counts_by_region.csv");
    }

    @Test
    void refusesFilesThatCannotFitOnTheDisk() throws Exception {
        long tableBytes = Files.size(directory.resolve("expected/transitions.csv"))
                + Files.size(directory.resolve("expected/counts_by_region.csv"));
        String message =
                String.valueOf(assertThrows(InvalidInputException.class, () -> checkSpace(0, tableBytes * 3 / 4))
                        .getMessage());
        assertTrue(message.matches(".*need about [0-9.]+ kB.*--table.*--from.*--format.*"), message);
        checkSpace(0, tableBytes * 4 / 3);
        checkSpace(35, tableBytes * 3 / 4);
    }

    private static void checkSpace(int firstTick, long usableBytes) throws IOException {
        try (var client = new ClusterClient(ClusterFile.readFile(directory.resolve("cluster/cluster.json")))) {
            long runId = Long.parseLong(completedRun);
            GraphManifest graph = GraphDirectory.readManifest(directory.resolve("graph"));
            ResultSchema schema = ModelLoader.loadModel(Scenario.parseToml(SCENARIO), graph, new byte[0]);
            var selection = new ResultSelection(null, List.of(OutputFormat.CSV), firstTick, 40);
            new SizeEstimate(
                            client,
                            new TreeMap<>(Map.of(0, schema)),
                            selection,
                            IdDictionary.EMPTY,
                            graph.vertexCount())
                    .checkSpace(client.getOutputs(runId).parts(), directory, usableBytes);
        }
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
        // The rate acts on the attempts of tick 11, and so on the infections of tick 12. Row 0 is the header.
        assertEquals(parentRows.subList(0, 13), forkRows.subList(0, 13));
        assertNotEquals(parentRows.get(13), forkRows.get(13));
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
    void writesPartialPeriodOnlyAtTheEndOfARunAndCountsItsRecordedTicks() throws Exception {
        String run = cli.assertSuccess("fork " + completedRun + " --tick 26 --set ticks=100000000 --set"
                + " model.outputs.counts.1={name='sums',counters='new_R',period=99999999}" + CLUSTER);
        Path table = directory.resolve("partial/sums.csv");
        try (var client = new ClusterClient(ClusterFile.readFile(directory.resolve("cluster/cluster.json")))) {
            long runId = Long.parseLong(run);
            client.waitUntil(runId, status -> status.committedTick() > 40);
            client.setPaused(runId, true);
            while (client.getOutputs(runId).outputTick() <= 40) {
                Thread.sleep(50);
            }
            cli.assertSuccess("results " + run + " --table sums --output partial" + CLUSTER);
            assertEquals(List.of("tick,new_R,tick_count"), Files.readAllLines(table));
            cli.assertSuccess("verify partial --graph graph");
            assertTrue(downloadRt(run).contains("rt lacks the secondary cases after tick"));

            cli.assertSuccess("cancel " + run + CLUSTER);
            assertFalse(downloadRt(run).contains("lacks"));
            cli.assertSuccess("results " + run + " --table sums --output partial" + CLUSTER);
            int lastTick = client.getRun(runId).committedTick();
            String row = Files.readAllLines(table).getLast();
            assertTrue(row.matches(lastTick + ",[1-9][0-9]*," + (lastTick - 26)), row);
            cli.assertSuccess("verify partial --graph graph");
            client.deleteRun(runId);
        }
    }

    /** Returns stderr. */
    private static String downloadRt(String run) throws Exception {
        CommandRunner.Execution execution =
                cli.startCommand("results " + run + " --table rt --to 20 --output partial-rt" + CLUSTER);
        execution.assertExitStatus(0);
        return execution.readErrors();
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
