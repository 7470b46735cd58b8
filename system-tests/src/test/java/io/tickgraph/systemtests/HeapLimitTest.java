package io.tickgraph.systemtests;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P6: a valid scenario that exceeds a heap fails or waits alone, and names the limit. */
class HeapLimitTest extends SystemTestBase {
    private static final String EPIDEMIC = """
            ticks = 2
            [model]
            name = "epidemic"
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.3 }]
            """;

    @BeforeEach
    void startClusterWithSmallHeaps() throws Exception {
        cli.addJavaOption("-Xmx384m");
        cluster.createCluster(1, 1, "--worker-memory", "2G");
    }

    /** The first exceeds the limit of a commit, and the second that of the coordinator's tables. */
    @Test
    void failsRunsWhoseThresholdsByGroupAreTooLarge() throws Exception {
        String people = IntStream.range(0, 50_000)
                .mapToObj(id -> id + "," + id + "," + id % 15_650 + "\n")
                .collect(Collectors.joining("", "id,household,area\n", ""));
        Path graph = importGraph("1,2\n", "--people", writeFile("people.csv", people));
        Workload workload = createWorkload(graph, EPIDEMIC + "seeds = [{ state = 'I', fraction = 0.01 }]\n");
        String closure = "model.interventions=[{type='closure', factor=0.5,"
                + " threshold={by='%s', counters='new_I', window=1000, on=1, off=1}}]";

        assertFailsWith(workload.withOverrides(closure.formatted("area")), "its commit needs .* the limit is");
        assertFailsWith(workload.withOverrides(closure.formatted("household")), "fewer groups or a shorter window");
        assertRunCompletes(submitRun(workload));
    }

    @Test
    void completesRunWhoseSetupTermsExceedTheHeapTogether() throws Exception {
        String seeds = IntStream.range(0, 1000)
                .mapToObj(index -> "{ state = 'I', count = 1, tick = " + (1 + index) + " }")
                .collect(Collectors.joining(",", "seeds = [", "]\n"));
        assertRunCompletes(submitRun(createWorkload(generateGraph(512, 256, "--mean-degree", 2), EPIDEMIC + seeds)));
    }

    @Test
    void stopsRunWhoseFieldsExceedTheHeap() throws Exception {
        Workload workload = createAuditWorkload(generateGraph(128, 64, "--mean-degree", 1));
        TestRun run = submitRun(workload.withOverrides("model.history_words=50000"));
        waitForReason(run, "no room for the fields");
        cluster.getClient().cancelRun(run.id());
        assertRunCompletes(submitRun(workload.withOverrides("ticks=3")));
    }

    @Test
    void stopsRunWhoseRowsExceedTheHeap() throws Exception {
        Path jar = ModelJars.buildJar(writeModelSource(8000), createPath("jar"));
        Path graph = generateGraph(6400, 64, "--mean-degree", 2);
        TestRun run = submitRun(createWorkload(
                graph, "ticks = 1\nverify = 'sampled'\n[model]\njar = '" + jar + "'\nclass = 'RowsModel'\n"));
        waitForReason(run, "no room for the output rows");
        cluster.getClient().cancelRun(run.id());
        assertRunCompletes(submitRun(createAuditWorkload(graph).withOverrides("ticks=3")));
    }

    /** Each tick has about 70 MB of rows, and the backpressure allows several ticks whatever the heap. */
    @Test
    void completesRunWhoseRowsOfSeveralTicksExceedTheHeap() throws Exception {
        expectsHalt = true;
        String worker = cluster.listWorkers().getFirst();
        Path jar = ModelJars.buildJar(writeModelSource(1100), createPath("jar"));
        TestRun run = submitRun(createWorkload(
                generateGraph(6400, 64, "--mean-degree", 2),
                "ticks = 30\nverify = 'sampled'\n[model]\njar = '" + jar + "'\nclass = 'RowsModel'\n"));
        expectFailure(AssertionError.class, "the completion", () -> {
            Polling.waitUntil(
                    "the completion",
                    run::getStatus,
                    status ->
                            status.hasSucceeded() || status.reason().contains("no room") || !cluster.isRunning(worker));
            assertTrue(run.getStatus().hasSucceeded(), "The heap prevented the completion");
        });
    }

    private Path writeModelSource(int rowCount) throws Exception {
        return Files.writeString(directory.resolve("RowsModel.java"), """
                import io.tickgraph.api.*;
                import java.util.List;

                public final class RowsModel implements Model {
                    public String getName() {
                        return "rows";
                    }

                    public VertexProgram configure(ModelBuilder builder) {
                        RowTable rows = builder.addRowTable("rows", "id", List.of(Column.ofInteger("value")));
                        return new VertexProgram() {
                            public void initialize(Vertex vertex) {
                                update(vertex);
                            }

                            public void update(Vertex vertex) {
                                vertex.stayActive();
                                for (int index = 0; index < %d; index++) {
                                    vertex.emitRow(rows, Hashing.mix64(index + (vertex.getId() << 40)));
                                }
                            }
                        };
                    }
                }
                """.formatted(rowCount));
    }

    private static void waitForReason(TestRun run, String expectedText) throws Exception {
        Polling.waitUntil(
                "the reason " + expectedText,
                run::getStatus,
                status -> status.reason().contains(expectedText));
    }

    private void assertFailsWith(Workload workload, String expectedReason) throws Exception {
        RunStatus status = submitRun(workload).waitForState(RunState.FAILED);
        assertMatches(expectedReason, status.reason());
        assertFalse(status.hasSuspectTicks());
    }
}
