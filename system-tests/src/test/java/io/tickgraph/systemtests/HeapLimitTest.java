package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P6: a valid scenario that exceeds a heap completes, or fails or waits alone and names the limit. */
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
        assertRunCompletes(submitRun(workload.withOverrides("ticks=3")));
        // This run needs half of the limit for executors, which the first one holds.
        waitForSuccess(submitRun(workload.withOverrides("ticks=1", "model.history_words=3000")));
    }

    /** The first run is paused with 60% of the limit for executors, and the second needs as much. */
    @Test
    void suspendsRunWhoseExecutorsTakeTheHeapOfAnother() throws Exception {
        Workload workload = createAuditWorkload(generateGraph(128, 16, "--mean-degree", 1))
                .withOverrides("model.history_words=15000");
        TestRun first = submitRun(workload);
        first.waitForTick(1);
        cluster.runCommand("pause", first.id());
        waitForSuccess(submitRun(workload.withOverrides("ticks=2")));
    }

    /** Each tick has about 230 MB of rows. */
    @Test
    void completesRunWhoseRowsOfOneTickExceedHalfOfTheHeap() throws Exception {
        waitForSuccess(submitRun(createRowsWorkload(3500, 1)));
    }

    /** Each tick has about 520 MB of rows. The jar's process has a heap of the same size as the worker's. */
    @Test
    void survivesRunWhoseRowsOfOneTickExceedTheHeap() throws Exception {
        String worker = cluster.listWorkers().getFirst();
        Path graph = generateGraph(6400, 64, "--mean-degree", 2);
        TestRun run = submitRun(createRowsWorkload(graph, 8000, 1));
        RunStatus lastStatus = Polling.waitUntil(
                "the end or the pause of the run",
                run::getStatus,
                status ->
                        status.state().isTerminal() || status.state() == RunState.PAUSED || !cluster.isRunning(worker));
        assertTrue(cluster.isRunning(worker), lastStatus::toString);
        assertEquals(RunState.COMPLETED, lastStatus.state(), lastStatus::toString);

        assertRunCompletes(submitRun(createAuditWorkload(graph).withOverrides("ticks=3")));
        assertTrue(cluster.isRunning(worker));
    }

    /** Each tick has about 70 MB of rows. */
    @Test
    void completesRunWhoseRowsOfSeveralTicksExceedTheHeap() throws Exception {
        waitForSuccess(submitRun(createRowsWorkload(1100, 30)));
    }

    /** One tick of each run fits in half of the heap, but not one of all three. */
    @Test
    void completesRunsWhoseRowsTogetherExceedTheHeap() throws Exception {
        Workload workload = createRowsWorkload(1400, 2);
        var runs = new ArrayList<TestRun>();
        for (int seed = 0; seed < 3; seed++) {
            runs.add(submitRun(workload.withOverrides("seed=" + seed)));
        }
        for (TestRun run : runs) {
            waitForSuccess(run);
        }
    }

    /** The tick's 6.4 million rows take 102 MB when decoded. */
    @Test
    void writesResultsWhoseRowsOfOneTickExceedTheClientsHeap() throws Exception {
        TestRun run = submitRun(createRowsWorkload(1000, 0));
        waitForSuccess(run);
        Path expected = createPath("expected");
        Path actual = createPath("actual");
        cli.addJavaOption("-Xmx4g"); // The rows are sorted on the heap.
        cluster.runCommand("results", run.id(), "--output", expected);

        cli.addJavaOption("-Xmx96m");
        cluster.runCommand("results", run.id(), "--output", actual);

        for (String name : List.of("rows.csv", "rows.parquet")) {
            assertEquals(-1, Files.mismatch(expected.resolve(name), actual.resolve(name)), name);
        }
    }

    /** The only shard has about 58 MB of rows, and an eighth of the heap is 50 MB. */
    @Test
    void namesLimitThatResultOfOneShardExceeds() throws Exception {
        Path graph = generateGraph(6400, 1, "--mean-degree", 2, "--cut-fraction", 0);
        waitForReason(submitRun(createRowsWorkload(graph, 900, 1)), "an eighth of its heap");
    }

    /** Each of eight shards sends 10 MB to the hub, whose inbox exceeds an eighth of the heap before any tick reports it. */
    @Test
    void pausesOnceWhileInboxOfOneShardExceedsTheLimit() throws Exception {
        String edges = IntStream.rangeClosed(1, 40_000)
                .mapToObj(id -> "0," + id + "\n")
                .collect(Collectors.joining());
        Path jar = ModelJars.buildJar(writeWideModelSource(), createPath("jar"));
        TestRun run = submitRun(createWorkload(
                importGraph(edges, "--shards", 8),
                "ticks = 2\nverify = 'sampled'\n[model]\njar = '" + jar + "'\nclass = 'WideModel'\n"));

        run.waitForPause("of heap for signals");
        int pauseCount = run.getEvents("pause").size();
        assertRunCompletes(submitRun(createAuditWorkload().withOverrides("ticks=3")));

        assertEquals(RunState.PAUSED, run.getStatus().state());
        var pauses = run.getEvents("pause");
        assertEquals(pauseCount, pauses.size());
        // A loaded worker may cause an earlier pause, which has no second event if only its reason changes.
        assertTrue(
                pauses.subList(0, pauses.size() - 1).stream()
                        .noneMatch(event -> event.detail().contains("of heap for signals")),
                pauses::toString);
    }

    private Path writeWideModelSource() throws Exception {
        return Files.writeString(directory.resolve("WideModel.java"), """
                import io.tickgraph.api.*;

                public final class WideModel implements Model {
                    public String getName() {
                        return "wide";
                    }

                    public VertexProgram configure(ModelBuilder builder) {
                        SignalType signal = builder.addSignalType("wide", 2048)
                                .withEdgeFunction(edge -> {
                                    edge.setWord(0, 1);
                                    return true;
                                })
                                .buildCombined(Combiner.of(Reduction.SUM));
                        return new VertexProgram() {
                            public void initialize(Vertex vertex) {
                                long[] payload = new long[256];
                                java.util.Arrays.fill(payload, Hashing.mix64(vertex.getId()));
                                vertex.broadcast(signal, payload);
                            }

                            public void update(Vertex vertex) {}
                        };
                    }
                }
                """);
    }

    /** One unit of {@code rowCount} is about 65 KB of rows per tick. */
    private Workload createRowsWorkload(int rowCount, int tickCount) throws Exception {
        return createRowsWorkload(generateGraph(6400, 64, "--mean-degree", 2), rowCount, tickCount);
    }

    private Workload createRowsWorkload(Path graph, int rowCount, int tickCount) throws Exception {
        Path jar = ModelJars.buildJar(writeModelSource(rowCount), createPath("jar"));
        return createWorkload(
                graph,
                "ticks = " + tickCount + "\nverify = 'sampled'\n[model]\njar = '" + jar + "'\nclass = 'RowsModel'\n");
    }

    private void waitForSuccess(TestRun run) throws Exception {
        String worker = cluster.listWorkers().getFirst();
        RunStatus lastStatus = Polling.waitUntil(
                "the completion",
                run::getStatus,
                status -> status.state().isTerminal()
                        || status.reason().contains("no room")
                        || !cluster.isRunning(worker));
        assertEquals(RunState.COMPLETED, lastStatus.state(), lastStatus::toString);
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
