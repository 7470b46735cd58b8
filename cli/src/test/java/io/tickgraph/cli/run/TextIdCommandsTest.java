package io.tickgraph.cli.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows text ids from an edge list to every output, on a cluster whose client has only the graph's manifest. */
@Timeout(300)
class TextIdCommandsTest {
    private static final String CLUSTER = " --cluster cluster/cluster.json";

    /** A path whose first two ids have the same hash, and a separate self-loop. */
    private static final String EDGES = """
            source,target
            69d44029211f77eb,385d838fc9853154
            385d838fc9853154,-1
            -1,007
            -1,7
            -1,@ann
            7,"Zoë, B"
            alone,alone
            """;

    private static final String SCENARIO = """
            seed = 1
            ticks = 4
            output_formats = ["csv", "parquet"]

            [model]
            name = "epidemic"
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 1 }]
            seeds = [{ tick = 0, state = "I", ids = ["69d44029211f77eb"] }]
            outputs = { transitions = true }
            """;
    private static final String EXPECTED_TRANSITIONS = """
            tick,pid,exit_state,contact_pid
            0,69d44029211f77eb,I,
            1,385d838fc9853154,I,69d44029211f77eb
            2,-1,I,385d838fc9853154
            3,007,I,-1
            3,7,I,-1
            3,'@ann,I,-1
            4,"Zoë, B",I,7
            """;

    @TempDir
    private static Path directory;

    private static CommandRunner cli;
    private static String completedRun;

    @BeforeAll
    @Timeout(300)
    static void completeRun() throws Exception {
        cli = new CommandRunner(directory);
        Files.writeString(directory.resolve("edges.csv"), EDGES);
        Files.writeString(directory.resolve("si.toml"), SCENARIO);
        cli.assertSuccess("graph import edges.csv --output graph");
        cli.assertSuccess("reference si.toml --graph graph --export-tick 3 --output expected");
        cli.assertSuccess("graph import edges.csv --shards 2 --output uploaded");
        cli.assertSuccess("cluster start --directory cluster --coordinators 1 --machines 1");
        cli.assertSuccess("graph upload uploaded" + CLUSTER);
        Files.copy(
                directory.resolve("uploaded/graph.json"),
                Files.createDirectory(directory.resolve("manifest")).resolve("graph.json"));
        PathUtils.deleteDirectory(directory.resolve("uploaded"));
        completedRun = cli.assertSuccess("run si.toml --graph manifest --output actual" + CLUSTER);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cli.assertSuccess("cluster stop --directory cluster");
    }

    @Test
    void writesTextIdsInTransitionList() throws Exception {
        assertEquals(EXPECTED_TRANSITIONS, readFile("actual/transitions.csv"));
        assertTrue(readFile("actual/rt.csv").contains("\n2,1,3,3.0\n"));
        cli.assertSameFiles(
                "expected", "actual", "ticks.csv", "manifest.json", "transitions.csv", "transitions.parquet", "rt.csv");
        assertEquals(
                "007<-1|7<-1|@ann<-1",
                queryParquet("string_agg(pid || '<' || contact_pid, '|') FILTER (tick = 3)", "actual/transitions"));
    }

    @Test
    void exportsStateInOrderOfText() throws Exception {
        cli.assertSuccess("export " + completedRun + " --tick 3 --output exports/state-3.csv" + CLUSTER);
        cli.assertSameFiles("expected", "exports", "state-3.csv");
        assertTrue(cli.assertSuccess("verify expected --graph graph").contains("state-3.csv"));
        cli.assertSuccess("export " + completedRun + " --tick 3 --output exports/state.parquet" + CLUSTER);
        assertEquals(
                "-1 I|007 I|385d838fc9853154 I|69d44029211f77eb I|7 I|@ann I|Zoë, B S|alone S",
                queryParquet("string_agg(id || ' ' || state, '|')", "exports/state"));
    }

    @Test
    void seedsTextIdInFork() throws Exception {
        String forkCommand = "fork " + completedRun + " --tick 2" + CLUSTER + " --set model.seeds.1=";
        cli.assertFailure(2, "no vertex with id \"07\"", forkCommand + "{tick=4,state='I',ids=['07']}");
        String fork = cli.assertSuccess(forkCommand + "{tick=4,state='I',ids=['alone']}");
        cli.assertSuccess("wait " + fork + CLUSTER);
        cli.assertSuccess("results " + fork + " --output fork" + CLUSTER);
        assertEquals(EXPECTED_TRANSITIONS + "4,alone,I,\n", readFile("fork/transitions.csv"));
    }

    @Test
    void acceptsTextSourceAndLabelsComponentsWithText() throws Exception {
        Files.writeString(directory.resolve("wcc.toml"), "seed = 1\nticks = 5\nmodel = { name = 'wcc' }\n");
        cli.assertSuccess("reference wcc.toml --graph graph --export-tick 5 --output wcc");
        assertTrue(readFile("wcc/state-5.csv").endsWith("\nalone,alone\n"));
        cli.assertSuccess(
                "reference wcc.toml --graph graph --export-tick 5 --output bfs --set model.name=bfs --set model.source=-1");
        assertTrue(readFile("bfs/state-5.csv").contains("\n-1,0\n007,1\n385d838fc9853154,1\n69d44029211f77eb,2\n"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesTextIdsInSweep(boolean usesCluster) throws Exception {
        String output = usesCluster ? "cluster-sweep" : "local-sweep";
        Files.writeString(directory.resolve("sweep.toml"), "scenario = 'si.toml'\nreplicates = 1\n");
        cli.assertSuccess("sweep sweep.toml --graph graph --output " + output + (usesCluster ? CLUSTER : ""));
        try (var files = Files.walk(directory.resolve(output, "runs"))) {
            assertEquals(
                    EXPECTED_TRANSITIONS,
                    Files.readString(files.filter(file -> file.endsWith("transitions.csv"))
                            .findAny()
                            .orElseThrow()));
        }
    }

    @Test
    void writesTextIdsInTableAndFailureOfModelJar() throws Exception {
        PartnerModelJar.writeJar(directory.resolve("model.jar"));
        Files.writeString(
                directory.resolve("jar.toml"),
                "seed = 1\nticks = 1\nmodel = { jar = 'model.jar', class = '%s', person = '007', partner = 7 }\n"
                        .formatted(PartnerModel.class.getName()));
        cli.assertSuccess("run jar.toml --graph manifest --output jar" + CLUSTER);
        assertEquals("tick,id,partner\n0,007,7\n0,007,\n", readFile("jar/partners.csv"));
        String submission = "run jar.toml --graph manifest --request-id failing" + CLUSTER;
        for (String command : new String[] {submission, "reference jar.toml --graph graph --output failed"}) {
            CommandRunner.Execution execution = cli.startCommand(command + " --set model.fails=true");
            assertEquals(1, execution.process().waitFor());
            assertTrue(execution.readErrors().contains("d=\"007\""), execution.readErrors());
        }
        String failedRun = cli.assertSuccess(submission + " --set model.fails=true --detach");
        String statusAndEvents = cli.assertSuccess("status " + failedRun + CLUSTER);
        assertTrue(
                statusAndEvents.lines().anyMatch(line -> line.matches(".*\\berror\\b.*d=\"007\".*")), statusAndEvents);
    }

    private static String readFile(String name) throws Exception {
        return Files.readString(directory.resolve(name));
    }

    private static String queryParquet(String aggregate, String table) throws Exception {
        try (var connection = DriverManager.getConnection("jdbc:duckdb:");
                var statement = connection.prepareStatement("SELECT " + aggregate + " FROM read_parquet(?)")) {
            statement.setString(1, directory.resolve(table + ".parquet").toString());
            try (var result = statement.executeQuery()) {
                assertTrue(result.next());
                return result.getString(1);
            }
        }
    }
}
