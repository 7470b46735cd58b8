package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.client.SweepClient;
import io.tickgraph.cli.client.TransferListener;
import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.cli.run.InterceptingProxy;
import io.tickgraph.cli.run.TemporaryCluster;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.ShardMerger;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class SweepCommandTest {
    private static final String COMMAND = "sweep sweep.toml --graph graph --output ";
    private static final String[] SWEEP_FILES = {"sweep.csv", "runs.csv", "summary.csv", "report.html"};
    private static final String FORKED_SWEEP = """
            replicates = 2
            fork = { counters = "I", threshold = 60 }
            grid = { "model.transmissions.0.probability" = [0.0, 0.03] }
            [[scenarios]]
            name = "open"
            [[scenarios]]
            name = "=<script>"
            set = { "model.interventions.0" = { type = "closure", factor = 0.5 } }
            """;

    /** Its fork is valid only after the vaccination has ended. */
    private static final String WANING_SWEEP = """
            set."model.interventions" = [{ type = "vaccination", from = "S", to = "R", count = 50, end = 2 }]
            fork = { counters = "I", threshold = %d }
            [[scenarios]]
            name = "waning"
            set."model.transitions.1" = { from = "R", to = "S", dwell = { distribution = "fixed", ticks = 9 } }
            """;

    @TempDir
    Path directory;

    private CommandRunner runner;

    @BeforeEach
    void createInputs() throws Exception {
        runner = new CommandRunner(directory);
        runner.assertSuccess("graph generate --people 2000 --shards 3 --output graph");
        Files.writeString(directory.resolve("sir.toml"), """
                seed = 7
                ticks = 30
                output_formats = ["csv"]
                [model]
                name = "epidemic"
                states = ["S", "I", "R"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.03 }]
                transitions = [{ from = "I", to = "R", dwell = { distribution = "geometric", mean = 4 } }]
                seeds = [{ state = "I", count = 10 }]
                """);
    }

    @Test
    void forksAtTheThresholdWithEqualResultsOnACluster() throws Exception {
        writeSweep("set = { 'model.outputs.transitions' = true }\n" + FORKED_SWEEP);
        runner.assertSuccess(COMMAND + "local");

        // Columns of runs.csv: scenario, probability, replicate, seed, fork_tick, directory.
        List<String[]> runs = readRows("local/runs.csv");
        assertEquals(8, runs.size());
        assertEquals(8 * 31, readRows("local/sweep.csv").size());
        assertEquals(List.of("'=<script>", "0.0", "1", "8", "", runs.get(1)[5]), List.of(runs.get(3)));
        String[] parent = runs.get(5);
        String[] fork = runs.get(7);
        List<String[]> parentTicks = readRows("local/" + parent[5] + "/ticks.csv");
        assertEquals(
                parentTicks.stream()
                        .filter(row -> Long.parseLong(row[3]) >= 60)
                        .findFirst()
                        .orElseThrow()[0],
                fork[4]);
        assertNotEquals(
                parentTicks.getLast()[1],
                readRows("local/" + fork[5] + "/ticks.csv").getLast()[1]);
        runner.assertSuccess("reference sir.toml --graph graph --output reference --set seed=8"
                + " --set model.outputs.transitions=true"
                + " --set model.interventions.0={type='closure',factor=0.5,start=" + (Integer.parseInt(fork[4]) + 1)
                + "}");
        runner.assertSameFiles("reference", "local/" + fork[5], "ticks.csv", "transitions.csv");
        runner.assertSuccess("verify local/" + fork[5] + " --graph graph");
        String report = Files.readString(directory.resolve("local/report.html"));
        assertTrue(report.contains("=&lt;script&gt;")
                && report.contains("<polygon")
                && report.contains("No replicate reached"));
        assertFalse(report.contains("<script") || report.contains("NaN"));

        try (var cluster = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
            runner.assertSuccess(COMMAND + "separate --cluster cluster --delete-runs --separate-runs");
            runner.assertSuccess(COMMAND + "remote --cluster cluster --delete-runs");
            assertEquals(List.of(), cluster.getClient().listRuns());
            assertEquals(List.of(), cluster.getClient().listGraphs());

            try (Graph graph = Graph.load(directory.resolve("graph"))) {
                ShardMerger.writeMergedGraph(graph, directory.resolve("one-shard"));
            }
            cluster.getClient().uploadGraph(directory.resolve("one-shard"), TransferListener.NONE);
            runner.assertSuccess(COMMAND + "remote --cluster cluster --delete-runs");
            assertEquals(1, cluster.getClient().listGraphs().size());

            // The user's upload follows the sweep's.
            cluster.getClient()
                    .deleteGraph(cluster.getClient().listGraphs().getFirst().graphId());
            runner.assertSuccess(COMMAND + "remote --cluster cluster");
            cluster.getClient().uploadGraph(directory.resolve("one-shard"), TransferListener.NONE);
            runner.assertSuccess(COMMAND + "remote --cluster cluster --delete-runs");
            assertEquals(1, cluster.getClient().listGraphs().size());
        }
        for (String remote : List.of("remote/", "separate/")) {
            runner.assertSameFiles("local", remote, SWEEP_FILES);
            for (String[] run : runs) {
                runner.assertSameFiles(
                        "local/" + run[5], remote + run[5], "manifest.json", "transitions.csv", "rt.csv");
            }
        }
    }

    @Test
    void validatesForkAtTheTickOfItsThreshold() throws Exception {
        writeSweep(WANING_SWEEP.formatted(200));
        runner.assertSuccess(COMMAND + "late");
        writeSweep(WANING_SWEEP.formatted(1));
        runner.assertFailure(2, "whom this vaccination has reached", COMMAND + "early");
    }

    @Test
    void acceptsForkThatIsValidOnlyBetweenTheFirstAndTheLastTick() throws Exception {
        writeSweep("""
                set."model.interventions" = [{ type = "vaccination", from = "S", to = "R", count = 50, end = 2 }]
                set."model.seeds.1" = { state = "I", count = 1, tick = 25 }
                fork = { counters = "I", threshold = 200 }
                [[scenarios]]
                name = "waning"
                set."model.transitions.1" = { from = "R", to = "S", dwell = { distribution = "fixed", ticks = 9 } }
                set."model.seeds.1.tick" = 27
                """);
        runner.assertSuccess(COMMAND + "between");
    }

    @ParameterizedTest
    @CsvSource({"sweeps, --delete-runs", "runs, --delete-runs --separate-runs"})
    void uploadsGraphAgainThatIsDeletedBeforeTheFirstSubmission(String resource, String options) throws Exception {
        writeSweep("replicates = 2\nset.ticks = 3");
        var isDeleted = new AtomicBoolean();
        try (var cluster = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER);
                var _ = new InterceptingProxy(directory, request -> {
                    if (request.equals("POST /api/v1/" + resource) && !isDeleted.getAndSet(true)) {
                        cluster.getClient()
                                .deleteGraph(cluster.getClient()
                                        .listGraphs()
                                        .getFirst()
                                        .graphId());
                    }
                    return true;
                })) {
            runner.assertSuccess(COMMAND + "remote --cluster proxy.json --parallel 1 " + options);
            assertTrue(isDeleted.get());
            assertEquals(List.of(), cluster.getClient().listGraphs());
        }
    }

    @Test
    void keepsGraphThatADeletedRunMayHaveUsedOrThatIsOnAnotherCluster() throws Exception {
        writeSweep("replicates = 2\nset.ticks = 3");
        try (Graph graph = Graph.load(directory.resolve("graph"))) {
            ShardMerger.writeMergedGraph(graph, directory.resolve("one-shard"));
        }
        try (var cluster = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER);
                var other = TemporaryCluster.startCluster(directory.resolve("other"), TemporaryCluster.SINGLE_WORKER)) {
            runner.assertSuccess(COMMAND + "remote --cluster cluster");
            long sequence = cluster.getClient().listGraphs().getFirst().registrationSequence();
            long otherSequence = other.getClient()
                    .uploadGraph(directory.resolve("one-shard"), TransferListener.NONE)
                    .registrationSequence();
            Path marker;
            try (Stream<Path> files = Files.list(directory.resolve("remote/runs"))) {
                marker = files.filter(file -> file.getFileName().toString().startsWith(".graph-"))
                        .findFirst()
                        .orElseThrow();
            }
            // The sequences of two clusters can be equal by chance.
            String content = Files.readString(marker);
            Files.writeString(marker, content.replaceFirst("^" + sequence, Long.toString(otherSequence)));
            runner.assertSuccess(COMMAND + "remote --cluster other/cluster --delete-runs");
            assertEquals(1, other.getClient().listGraphs().size());
            Files.writeString(marker, content);

            String run = runner.assertSuccess("run sir.toml --graph one-shard --detach --cluster cluster");
            cluster.getClient().deleteRun(Long.parseLong(run));
            assertSweepReports("tickgraph graph delete", "remote --cluster cluster --delete-runs");
            assertEquals(1, cluster.getClient().listGraphs().size());
        }
    }

    @Test
    void keepsUploadThatHasTheSequenceOfAnUndoneOne() throws Exception {
        writeSweep("replicates = 2\nset.ticks = 3");
        try (Graph graph = Graph.load(directory.resolve("graph"))) {
            ShardMerger.writeMergedGraph(graph, directory.resolve("one-shard"));
        }
        try (var cluster = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
            runner.assertSuccess(COMMAND + "remote --cluster cluster");
            Path marker;
            try (Stream<Path> files = Files.list(directory.resolve("remote/runs"))) {
                marker = files.filter(file -> file.getFileName().toString().startsWith(".graph-"))
                        .findFirst()
                        .orElseThrow();
            }
            String content = Files.readString(marker);
            runner.assertSuccess(COMMAND + "remote --cluster cluster --delete-runs");
            assertEquals(List.of(), cluster.getClient().listGraphs());
            long sequence = cluster.getClient()
                    .uploadGraph(directory.resolve("one-shard"), TransferListener.NONE)
                    .registrationSequence();

            // As after a restoration: the sweep's runs are absent, no deletion follows lastRunId, the sequence is
            // equal.
            for (String undoneContent : List.of(content, "0 0")) {
                Files.writeString(marker, undoneContent.replaceFirst("^[0-9]+ [0-9]+", sequence + " 1000"));
                assertSweepReports("tickgraph graph delete", "remote --cluster cluster --delete-runs");
                assertEquals(1, cluster.getClient().listGraphs().size());
            }
        }
    }

    @Test
    void attachesToForkWhoseParentWasDeleted() throws Exception {
        writeSweep("""
                fork = { tick = 5 }
                scenarios = [{ name = "closed", set = { "model.interventions.0" = { type = "closure", factor = 0.5 } } }]
                """);
        try (var cluster = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
            runner.assertSuccess(COMMAND + "remote --cluster cluster --separate-runs");
            RunStatus fork = cluster.getClient().listRuns().getLast();
            cluster.getClient().deleteRun(fork.parentRunId());
            Files.delete(directory
                    .resolve("remote")
                    .resolve(readRows("remote/runs.csv").getFirst()[4])
                    .resolve("ticks.csv"));

            runner.assertSuccess(COMMAND + "remote --cluster cluster --separate-runs");
            assertEquals(List.of(fork), cluster.getClient().listRuns());
        }
    }

    @Test
    void forkedTaskBecomesARunWhenItIsNamedAndIsExecutedAgainAfterItsDeletion() throws Exception {
        writeSweep("""
                replicates = 2
                fork = { tick = 5 }
                set."model.outputs.transitions" = true
                scenarios = [{ name = "closed", set = { "model.interventions.0" = { type = "closure", factor = 0.5 } } }]
                """);
        try (var cluster = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
            runner.assertSuccess(COMMAND + "remote --cluster cluster");
            assertEquals(List.of(), cluster.getClient().listRuns());
            String fork = readRows("remote/runs.csv").getFirst()[4];
            String runId = findRunId(fork);

            runner.assertSuccess("results " + runId + " --output results --cluster cluster");
            runner.assertSameFiles("remote/" + fork, "results", "manifest.json", "ticks.csv", "transitions.csv");
            runner.assertSuccess("export " + runId + " --tick 9 --output state.csv --cluster cluster");
            runner.assertSuccess("delete " + runId + " --cluster cluster");
            runner.assertFailure(2, "does not exist", "status " + runId + " --cluster cluster");

            Files.delete(directory.resolve("remote").resolve(fork).resolve("ticks.csv"));
            assertSweepReports("Executed 1 runs", "remote --cluster cluster");
            assertNotEquals(runId, findRunId(fork));
            var sweeps = new SweepClient(cluster.getClient());
            long sweepId = sweeps.listSweeps().getFirst().sweepId();
            runner.assertSuccess("priority " + sweepId + " low --cluster cluster");
            assertTrue(runner.assertSuccess("status --cluster cluster").matches("(?s).*low +COMPLETED +5/5.*"));
            runner.assertSuccess("delete " + sweepId + " --cluster cluster");
            assertEquals(List.of(), sweeps.listSweeps());
        }
    }

    @Test
    void reportsTheErrorOfATaskAndContinuesWithoutItsScenario() throws Exception {
        try (var _ = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
            writeSweep(WANING_SWEEP.formatted(1));
            runner.assertFailure(1, "Scenario 'waning' with seed 7 failed", COMMAND + "remote --cluster cluster");
            writeSweep(WANING_SWEEP.formatted(200));
            runner.assertSuccess(COMMAND + "remote --cluster cluster");
        }
    }

    private String findRunId(String runDirectory) throws Exception {
        return readRows("remote/cluster-runs.csv").stream()
                .filter(row -> row[0].equals(runDirectory))
                .findFirst()
                .orElseThrow()[1];
    }

    @Test
    void runsEachSampleAndMergesTablesWithDifferentColumns() throws Exception {
        Files.writeString(
                directory.resolve("samples.csv"),
                "\"\",\"model.seeds.0.count\"\r\n\"1\",10\r\n\"2\",30\r\n\"3\",10\r\n");
        writeSweep("""
                samples = "samples.csv"
                set = { ticks = 0 }
                scenarios = [
                  { name = "a", set = { "model.outputs.counts" = [{ counters = "I" }] } },
                  { name = "b", set = { "model.outputs.counts" = [{ counters = "S" }] } },
                ]
                """);
        assertSweepReports("Executed 4 runs", "merged");
        assertEquals(
                List.of(
                        "scenario,sample,model.seeds.0.count,replicate,seed,tick,I,S",
                        "a,0,10,0,7,0,10,",
                        "b,0,10,0,7,0,,1990",
                        "a,1,30,0,7,0,30,",
                        "b,1,30,0,7,0,,1970",
                        "a,2,10,0,7,0,10,",
                        "b,2,10,0,7,0,,1990"),
                Files.readAllLines(directory.resolve("merged/sweep-counts.csv")));

        writeSweep("set = { ticks = 0 }");
        runner.assertSuccess(COMMAND + "merged");
        assertFalse(Files.exists(directory.resolve("merged/sweep-counts.csv")));
    }

    @Test
    void mergesColumnsOfOneNameAndKeepsTheDateLast() throws Exception {
        Files.writeString(directory.resolve("edges.csv"), "source,target\n1,2\n");
        Files.writeString(directory.resolve("people.csv"), "id,age,seed\n1,30,4\n2,30,4\n");
        runner.assertSuccess("graph import edges.csv --people people.csv --output graph");
        writeSweep("""
                set = { ticks = 0, 'model.seeds.0.count' = 1, 'model.start_date' = 2024-03-01 }
                [[scenarios]]
                name = "years"
                set."model.outputs.counts" = [{ name = "cases", by = ["age"], counters = "I" }]
                [[scenarios]]
                name = "bands"
                set."model.outputs.counts" = [{ name = "cases", by = [{ attribute = "age", breaks = [18] }, "seed"], counters = "I" }]
                """);
        runner.assertSuccess(COMMAND + "merged");
        List<String> lines = Files.readAllLines(directory.resolve("merged/sweep-cases.csv"));
        assertEquals("scenario,replicate,seed,tick,age,I,seed_1,date", lines.getFirst());
        assertEquals("years,0,7,0,30,1,,2024-03-01", lines.get(1));
        assertEquals("bands,0,7,0,18+,1,4,2024-03-01", lines.getLast());
    }

    @Test
    void writesTheDatesOfEachScenario() throws Exception {
        writeSweep("""
                set = { ticks = 2 }
                scenarios = [
                  { name = "none" },
                  { name = "daily", set = { "model.start_date" = 2024-02-28 } },
                  { name = "twice", set = { "model.start_date" = 2023-12-31, "model.ticks_per_day" = 2 } },
                ]
                """);
        runner.assertSuccess(COMMAND + "dates");
        assertEquals(
                "date,,,,2024-02-28,2024-02-29,2024-03-01,2023-12-31,2023-12-31,2024-01-01",
                Files.readAllLines(directory.resolve("dates/sweep.csv")).stream()
                        .map(line -> line.substring(line.lastIndexOf(',') + 1))
                        .collect(Collectors.joining(",")));
        String report = Files.readString(directory.resolve("dates/report.html"));
        // S is largest at tick 0.
        assertTrue(report.contains("daily</span><td>0.0 (2024-02-28)<td>"));
        assertTrue(report.contains("twice</span><td>0.0 (2023-12-31)<td>"));
        assertFalse(report.contains("-28</text>"));

        writeSweep("set = { ticks = 2, 'model.start_date' = 2024-02-28 }\nfork.tick = 1");
        runner.assertSuccess(COMMAND + "dates");
        report = Files.readString(directory.resolve("dates/report.html"));
        assertTrue(report.contains("at tick 1 (2024-02-29).") && report.contains(">2024-03-01</text>"));
    }

    @Test
    void convertsDatesWithTheCalendarOfEachGridPoint() throws Exception {
        writeSweep("""
                set = { 'model.start_date' = 2024-03-01, ticks = 2024-03-10 }
                grid = { 'model.start_date' = [2024-03-02, 2024-03-05, 2024-02-29] }
                fork = { tick = 2024-03-07 }
                report_counters = ["S"]
                """);
        runner.assertSuccess(COMMAND + "dates");
        assertEquals(
                List.of("5", "2", "7"),
                readRows("dates/runs.csv").stream().map(row -> row[4]).toList());
        assertEquals(List.of(9, 6, 11), countCurvePoints());

        writeSweep("""
                set = { 'model.start_date' = 2024-03-01, ticks = 2024-03-10 }
                scenarios = [{ name = "a", grid = { 'model.start_date' = [2024-03-02, 2024-03-05, 2024-02-29] } }]
                report_counters = ["S"]
                """);
        runner.assertSuccess(COMMAND + "dates");
        // The paired differences end with the shorter run.
        assertEquals(List.of(9, 6, 11, 6, 9), countCurvePoints());
    }

    @Test
    void reportsInfectionsOfAnEpiHiperModelAsTheMainEffect() throws Exception {
        Files.writeString(directory.resolve("disease.json"), """
                {"states": [{"id": "S", "infectivity": 0, "susceptibility": 1},
                            {"id": "I", "infectivity": 1, "susceptibility": 0}],
                 "initialState": "S", "transmissibility": 0.1, "transitions": [],
                 "transmissions": [{"id": "a", "entryState": "S", "exitState": "I", "contactState": "I", "transmissibility": 1}]}
                """);
        Files.writeString(directory.resolve("sir.toml"), """
                seed = 7
                ticks = 3
                model = { name = "epidemic", epihiper_file = "disease.json", seeds = [{ state = "I", count = 10 }] }
                """);
        writeSweep("scenarios = [{ name = 'a' }, { name = 'b', set = { 'model.seeds.0.count' = 5 } }]");
        runner.assertSuccess(COMMAND + "epihiper");
        assertTrue(Files.readString(directory.resolve("epihiper/report.html")).contains("Main effect: total of new_I"));
    }

    private List<Integer> countCurvePoints() throws IOException {
        return Pattern.compile("<polyline [^>]*points=\"([^\"]*) \"")
                .matcher(Files.readString(directory.resolve("dates/report.html")))
                .results()
                .map(curve -> curve.group(1).split(" ", -1).length)
                .toList();
    }

    @Test
    void resumesAfterAKillAndReusesOnlyEqualInputs() throws Exception {
        writeSweep("replicates = 300");
        Process killed = runner.startCommand(COMMAND + "resumed --parallel 1").process();
        try {
            while (killed.isAlive() && countCompletedRuns("resumed") < 2) {
                Thread.sleep(2);
            }
        } finally {
            killed.destroyForcibly().waitFor();
        }
        long completedCount = countCompletedRuns("resumed");
        assertTrue(completedCount >= 2 && completedCount < 300, "completedCount=" + completedCount);

        assertSweepReports("Executed " + (300 - completedCount) + " runs and reused " + completedCount, "resumed");
        runner.assertSuccess(COMMAND + "uninterrupted");
        runner.assertSameFiles("uninterrupted", "resumed", SWEEP_FILES);

        writeSweep("replicates = 2\ngrid.'model.seeds.0.count' = [10, 11]");
        assertSweepReports("Executed 2 runs and reused 2", "resumed");
        Path ticksFile =
                directory.resolve("resumed", readRows("resumed/runs.csv").getFirst()[5], "ticks.csv");
        Files.write(ticksFile, Files.readAllLines(ticksFile).subList(0, 5));
        String expectedTable = Files.readString(directory.resolve("resumed/sweep.csv"));
        assertSweepReports("Executed 1 runs and reused 3", "resumed");
        assertEquals(expectedTable, Files.readString(directory.resolve("resumed/sweep.csv")));
        Files.delete(ticksFile);
        assertSweepReports("Executed 1 runs and reused 3", "resumed");
    }

    @Test
    void attachesToItsRunsOnAClusterAndReplacesCancelledOnes() throws Exception {
        writeSweep("set.ticks = 1000000000");
        try (var cluster = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
            for (int expectedRunCount = 1; expectedRunCount <= 2; expectedRunCount++) {
                CommandRunner.Execution execution =
                        runner.startCommand(COMMAND + "results --cluster cluster --separate-runs");
                while (execution.process().isAlive()
                        && cluster.getClient().listRuns().size() < expectedRunCount) {
                    Thread.sleep(20);
                }
                runner.assertFailure(2, "Another sweep is writing", COMMAND + "results");
                cluster.getClient()
                        .cancelRun(cluster.getClient().listRuns().getLast().runId());
                execution.assertExitStatus(1);
                assertTrue(execution.readErrors().contains("CANCELLED"), execution.readErrors());
            }
            writeSweep("replicates = 1");
            runner.assertSuccess(COMMAND + "results --cluster cluster --separate-runs");
            Files.delete(
                    directory.resolve("results", readRows("results/runs.csv").getFirst()[4], "manifest.json"));
            assertSweepReports("Executed 1 runs", "results --cluster cluster --separate-runs");
            Path ticks =
                    directory.resolve("results", readRows("results/runs.csv").getFirst()[4], "ticks.csv");
            Files.writeString(ticks, Files.readString(ticks).replace(",1990,", ",1991,"));
            assertSweepReports("Executed 1 runs", "results --cluster cluster --separate-runs");
            assertEquals(
                    "[CANCELLED, CANCELLED, COMPLETED]",
                    cluster.getClient().listRuns().stream()
                            .map(RunStatus::state)
                            .toList()
                            .toString());
        }
    }

    @Test
    void keepsUsersFilesInTheOutputDirectory() throws Exception {
        Path samples = Files.writeString(directory.resolve("sweep.csv"), "model.seeds.0.count\n10\n");
        writeSweep("samples = 'sweep.csv'");
        runner.assertFailure(2, "that no sweep.json lists: sweep.csv.", COMMAND + ".");
        assertEquals("model.seeds.0.count\n10\n", Files.readString(samples));
    }

    @Test
    void keepsAllTablesIfWritingOneFails() throws Exception {
        writeSweep("set = { ticks = 2, 'model.outputs.counts' = [{ counters = 'I' }] }");
        runner.assertSuccess(COMMAND + "study");
        PathUtils.copyDirectory(directory.resolve("study"), directory.resolve("previous"));
        // Only the report, which is written after the tables, exceeds the limit of 64 KiB.
        writeSweep("set = { ticks = 300, 'model.outputs.counts' = [{ counters = 'I' }] }");
        runner.startInShell("ulimit -f 64", COMMAND + "study").assertExitStatus(1);
        assertEquals(2, countCompletedRuns("study"));
        runner.assertSameFiles("previous", "study", SWEEP_FILES);
        runner.assertSameFiles("previous", "study", "sweep-counts.csv", "sweep.json");
    }

    @Test
    void executesRunsWithDamagedOrForeignResultsAgain() throws Exception {
        writeSweep("replicates = 4\nset = { output_formats = ['parquet'], 'model.outputs.transitions' = true }");
        runner.assertSuccess(COMMAND + "study");
        PathUtils.copyDirectory(directory.resolve("study"), directory.resolve("previous"));
        List<String> runs =
                readRows("study/runs.csv").stream().map(row -> row[4]).toList();
        Path study = directory.resolve("study");
        Files.writeString(study.resolve(runs.get(0), "transitions.parquet"), "damaged");
        Files.delete(study.resolve(runs.get(1), "manifest.json"));
        PathUtils.deleteDirectory(study.resolve(runs.get(2)));
        PathUtils.copyDirectory(study.resolve(runs.get(3)), study.resolve(runs.get(2)));

        assertSweepReports("Executed 3 runs and reused 1", "study");
        for (String run : runs) {
            runner.assertSameFiles("previous/" + run, "study/" + run, "manifest.json", "transitions.parquet");
        }
        Files.writeString(study.resolve(runs.get(3), "manifest.json"), "{\"format_ver");
        assertSweepReports("Executed 1 runs and reused 3", "study");
    }

    @Test
    void refusesInvalidScenariosBeforeAnyRun() throws Exception {
        writeSweep(FORKED_SWEEP.replace("factor", "factr"));
        runner.assertFailure(2, "Did you mean 'factor'?", COMMAND + "results");
        writeSweep(FORKED_SWEEP.replace("\"I\"", "\"X\""));
        runner.assertFailure(2, "sweep.toml:3: fork.counters: unknown counter 'X'", COMMAND + "results");
        writeSweep("set.'model.seeds.1' = { state = 'I', ids = [999999] }");
        runner.assertFailure(2, "no vertex with id 999999", COMMAND + "results");
        assertEquals(0, countCompletedRuns("results"));
    }

    /** With probability 0, no replicate reaches the threshold, so the variant's runs are the parent's. */
    @Test
    void writesTablesOfForkThatAddsColumnsAndSeeds() throws Exception {
        writeSweep("""
                set = { "model.variants" = [{ name = "a" }] }
                fork = { counters = "I", threshold = 20 }
                grid = { "model.transmissions.0.probability" = [0.0, 0.1] }
                [[scenarios]]
                name = "vaccination"
                set."model.interventions.0" = { type = "vaccination", efficacy = 0.5, doses_per_day = 7 }
                set."model.seeds.1" = { state = "I", count = 3, among = "S" }
                """);
        runner.assertSuccess(COMMAND + "local");
        int column = List.of(Files.readAllLines(directory.resolve("local/sweep.csv"))
                        .getFirst()
                        .split(",", -1))
                .indexOf("doses");
        assertEquals(
                List.of("0", "7"),
                readRows("local/sweep.csv").stream()
                        .filter(row -> row[4].equals("30"))
                        .map(row -> row[column])
                        .toList());
    }

    private void assertSweepReports(String expectedText, String arguments) throws Exception {
        CommandRunner.Execution execution = runner.startCommand(COMMAND + arguments);
        execution.assertExitStatus(0);
        assertTrue(execution.readErrors().contains(expectedText), execution.readErrors());
    }

    private void writeSweep(String text) throws IOException {
        Files.writeString(directory.resolve("sweep.toml"), "scenario = 'sir.toml'\n" + text);
    }

    private List<String[]> readRows(String file) throws IOException {
        return Files.readAllLines(directory.resolve(file)).stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .toList();
    }

    private long countCompletedRuns(String outputDirectory) throws IOException {
        try (Stream<Path> runs = Files.list(Files.createDirectories(directory.resolve(outputDirectory, "runs")))) {
            return runs.filter(run -> Files.exists(run.resolve("manifest.json")))
                    .count();
        }
    }
}
