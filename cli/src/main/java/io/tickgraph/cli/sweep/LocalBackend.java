package io.tickgraph.cli.sweep;

import com.sun.management.OperatingSystemMXBean;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.member.LocalExecution;
import io.tickgraph.results.member.MemberWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Executes runs in this process, on one shared copy of the graph. */
final class LocalBackend implements RunBackend, AutoCloseable {
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final Graph graph;
    private final RunLabels labels;
    private final StateStore states;
    private final int parallelism;
    private final LocalExecution.Host host;
    private final LocalVerifier verifier;

    /** Prefers one thread per run, which needs no barrier, while the runs fit into half of the memory. */
    LocalBackend(
            LocalExecution.ProgramFactory programs,
            Path graphDirectory,
            Path scratchDirectory,
            StateStore states,
            SweepModels models,
            RunLabels labels,
            int runCount,
            @Nullable Integer requestedParallelism)
            throws IOException {
        this.labels = labels;
        this.states = states;
        int coreCount = Runtime.getRuntime().availableProcessors();
        long budgetBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 2;
        long runBytes = models.getModels().stream()
                .mapToLong(model -> estimateMemoryBytes(programs, model, models.getGraph()))
                .max()
                .orElseThrow();
        parallelism = Math.min(
                runCount,
                Objects.requireNonNullElse(requestedParallelism, Math.clamp(budgetBytes / runBytes, 1, coreCount)));
        int threadsPerRun = Math.max(1, coreCount / parallelism);
        // A state needs the same sharding in the next sweep, which may have another number of runs.
        boolean mayMerge = threadsPerRun == 1 || states.sharesStates();
        try (var input = SweepGraph.openGraph(graphDirectory, scratchDirectory, models, mayMerge)) {
            graph = Graph.load(input.directory());
        }
        models.checkSameGraph(graphDirectory, graph.getManifest());
        host = new LocalExecution.Host(programs, graph, threadsPerRun);
        verifier = new LocalVerifier(host, graphDirectory, models.getGraph().shardCount());
    }

    @Override
    public int getParallelism() {
        return parallelism;
    }

    @Override
    public void executeRun(RunTask task) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                attemptRun(task, attempt == 1);
                return;
            } catch (CorruptStateException exception) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw new IOException(
                            exception.getMessage() + ". All " + attempt
                                    + " attempts failed; test this machine's RAM and processor.",
                            exception);
                }
                System.err.println(exception.getMessage() + ". Executing " + task.directory() + " again.");
            }
        }
    }

    @Override
    public boolean lacksState(RunTask task) {
        return states.lacksKeptState(task.createProvenance(graph.getManifest()));
    }

    @Override
    public void releaseForkPoint(RunTask.ForkPoint point) {
        states.deleteStates(point);
    }

    /** A repeated attempt restores no state, since that may be the cause of the difference. */
    private void attemptRun(RunTask task, boolean restoresState) throws IOException {
        Provenance provenance = task.createProvenance(graph.getManifest());
        var details = RunDetails.describeLocalRun(
                labels.name(),
                labels.owner(),
                task.source().name(),
                task.source().overrides());
        try (StateStore.Attempt attempt = states.startAttempt(provenance, task.forkCondition(), restoresState)) {
            LocalExecution execution = host.loadExecution(provenance, attempt.getFirstFiles());
            new MemberWriter(execution, details)
                    .writeResults(
                            task.directory(),
                            LocalVerifier.needsHashes(task.scenario()),
                            hashes -> verifier.verifyRun(execution, hashes, attempt.getSecondFiles()));
            attempt.publishStates();
        }
    }

    @Override
    public void close() {
        verifier.close();
        graph.close();
    }

    private static long estimateMemoryBytes(
            LocalExecution.ProgramFactory programs, ModelDefinition model, GraphManifest graph) {
        boolean hasTables =
                !model.rowTables().isEmpty() || !model.counterTables().isEmpty();
        return MemberMemory.estimateStateBytes(programs, model, graph)
                + (hasTables ? MemberMemory.estimateTableBytes(graph) : 0);
    }
}
