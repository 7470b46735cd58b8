package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stored results of a jar's run do not depend on what the jar does in this release. */
class StoredJarTest extends SystemTestBase {
    /** Written by {@code system-tests/create-jar-fixture}. */
    private static final Path ARCHIVE = CompatibilityTest.FIXTURE_DIRECTORY.resolve("jars-0.1.0.zip");

    private static final int PORTABLE_RUN_ID = 1;
    private static final int CLOCK_RUN_ID = 2;
    private static final int TIME_ZONE_RUN_ID = 3;
    private static final int PAUSED_TIME_ZONE_RUN_ID = 4;

    @Test
    void keepsResultsOfJarsThatNoLongerReproduceThem() throws Exception {
        Path fixture = startFixture(ARCHIVE);
        var portable = new Workload(fixture.resolve("scenario.toml"), fixture.resolve("graph"), List.of());
        assertExportMatches(observeRun(Integer.toString(PORTABLE_RUN_ID), portable), 10);
        assertExportFails(CLOCK_RUN_ID, "System.nanoTime");
        assertExportFails(TIME_ZONE_RUN_ID, "0\\.1\\.0.*To upgrade");
        cluster.getClient().setPaused(PAUSED_TIME_ZONE_RUN_ID, false);
        RunStatus resumed = Polling.waitUntil(
                "the failure of the resumed run",
                () -> cluster.getClient().getRun(PAUSED_TIME_ZONE_RUN_ID),
                run -> run.state() == RunState.FAILED);
        assertMatches("0\\.1\\.0.*To upgrade", resumed.reason());

        for (int runId : List.of(CLOCK_RUN_ID, TIME_ZONE_RUN_ID, PAUSED_TIME_ZONE_RUN_ID)) {
            assertFalse(cluster.getClient().getRun(runId).hasSuspectTicks());
            Path results = createPath("results");
            cluster.runCommand("results", runId, "--output", results);
            if (runId != PAUSED_TIME_ZONE_RUN_ID) {
                cluster.runCommand("export", runId, "--tick", 20, "--output", results.resolve("state.csv"));
            }
            assertSameTables(fixture.resolve("results-" + runId), results);
        }
    }

    @Test
    void readsResultsWithoutExecutingTheJar() throws Exception {
        Path source = Files.writeString(directory.resolve("LoggingModel.java"), """
                import io.tickgraph.api.*;

                public final class LoggingModel implements Model {
                    public String getName() {
                        return "logging";
                    }

                    public VertexProgram configure(ModelBuilder builder) {
                        System.err.println("configuring the model");
                        Field value = builder.addField("value", FieldType.INT64);
                        RowTable table = builder.addRowTable("values", "id", java.util.List.of(Column.ofInteger("value")));
                        return new VertexProgram() {
                            public void initialize(Vertex vertex) {
                                vertex.setLong(value, vertex.getId() + 5);
                                vertex.emitRow(table, 7);
                            }

                            public void update(Vertex vertex) {}
                        };
                    }
                }
                """);
        Workload workload = createWorkload(
                importGraph("0,1\n"),
                "ticks = 2\n[model]\njar = '%s'\nclass = 'LoggingModel'\n"
                        .formatted(ModelJars.buildJar(source, createPath("model"))));
        cluster.createCluster(1, 1);
        Cli.Result submission =
                cluster.startCommand("run", workload.listArguments()).waitForExit(0);
        assertMatches("configuring the model", submission.stderr());
        String runId = submission.stdout().strip();

        Path results = createPath("results");
        for (List<Object> command : List.<List<Object>>of(
                List.of("results", runId, "--output", results),
                List.of("export", runId, "--tick", 2, "--output", results.resolve("state.csv")))) {
            assertFalse(cluster.startCommand(command).waitForExit(0).stderr().contains("configuring the model"));
        }
        assertEquals("tick,id,value\n0,0,7\n0,1,7\n", Files.readString(results.resolve("values.csv")));
        assertEquals("id,value\n0,5\n1,6\n", Files.readString(results.resolve("state.csv")));
    }

    private void assertExportFails(int runId, String expectedPattern) throws Exception {
        Cli.Invocation export =
                cluster.startCommand("export", runId, "--tick", 10, "--output", createPath("state.csv"));
        assertMatches(expectedPattern, export.waitForExit(1).stderr());
    }
}
