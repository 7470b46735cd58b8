package io.tickgraph.cli.sweep;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.ClusterUnavailableException;
import io.tickgraph.cli.client.NotFoundException;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.client.SweepClient;
import io.tickgraph.cli.client.TransferListener;
import io.tickgraph.cli.run.RunWatcher;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.ClusterStatus;
import io.tickgraph.server.api.GraphStatus;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SweepStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Executes runs on a cluster. Request ids follow from the inputs, so a repeated sweep attaches to its earlier runs. */
final class ClusterBackend implements RunBackend {
    private static final int MIN_PARALLELISM = 4;
    private static final int MAX_PARALLELISM = 32;
    /** A short run spends about half of its time in admission, its last commit and the download. */
    private static final int RUNS_PER_CORE = 2;

    private static final int GRAPH_ID_PREFIX_LENGTH = 8;

    private final ClusterClient client;
    private final Consumer<String> messageListener;
    private final int parallelism;
    private final String graphId;
    private final IORunnable graphUpload;
    private final IOConsumer<String> submissionListener;
    private final RunLabels labels;
    private final String requestIdPrefix;

    /** The request ids of runs that had failed, been cancelled or become suspect when this command started. */
    private final Set<String> abortedRequestIds;

    /** The runs that existed then. A fork among them does not need its parent, which may have been deleted. */
    private final Map<String, Long> earlierRunIdsByRequestId;

    /** {@code graphUpload} uploads the graph again if the cluster lacks it. {@code submissionListener} receives the {@code submitted_at} of each run that is not a fork. */
    ClusterBackend(
            ClusterClient client,
            String graphId,
            IORunnable graphUpload,
            IOConsumer<String> submissionListener,
            String sweepId,
            RunLabels labels,
            Consumer<String> messageListener,
            @Nullable Integer requestedParallelism)
            throws IOException {
        this.client = client;
        this.messageListener = messageListener;
        this.graphId = graphId;
        this.graphUpload = graphUpload;
        this.submissionListener = submissionListener;
        this.labels = labels;
        parallelism = requestedParallelism != null
                ? requestedParallelism
                : Math.clamp((long) RUNS_PER_CORE * countCores(client), MIN_PARALLELISM, MAX_PARALLELISM);
        requestIdPrefix = "sweep-" + sweepId + "-";
        List<RunStatus> earlierRuns = listOwnRuns();
        earlierRuns.forEach(run -> client.expectSubmission(run.runId(), run.submittedAt()));
        earlierRunIdsByRequestId =
                earlierRuns.stream().collect(Collectors.toMap(RunStatus::requestId, RunStatus::runId));
        abortedRequestIds = earlierRuns.stream()
                .filter(run -> run.state().isTerminal() && !run.hasSucceeded())
                .map(RunStatus::requestId)
                .collect(Collectors.toUnmodifiableSet());
    }

    @Override
    public int getParallelism() {
        return parallelism;
    }

    private static int countCores(ClusterClient client) throws IOException {
        return client.getClusterStatus().workers().stream()
                .collect(Collectors.toMap(
                        ClusterStatus.Worker::machine,
                        worker -> worker.capacity().coreCount(),
                        Math::max))
                .values()
                .stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    /** An outage of the cluster does not end the sweep, since it does not end its runs. */
    @Override
    public void executeRun(RunTask task) throws IOException {
        while (true) {
            try {
                new RunResults(client, completeRun(task))
                        .writeResults(task.directory(), TransferListener.NONE, messageListener);
                return;
            } catch (ClusterUnavailableException exception) {
                messageListener.accept("Still waiting. " + exception.getMessage());
            }
        }
    }

    @Override
    public Map<String, Long> findRunIds() throws IOException {
        return mapLatestAttempts(RunStatus::hasSucceeded, RunStatus::runId);
    }

    @Override
    public Map<String, String> findSuspectTasks() throws IOException {
        return findSuspectTasks(_ -> true);
    }

    Map<String, String> findSuspectTasks(Predicate<RunStatus> isCurrent) throws IOException {
        return mapLatestAttempts(isCurrent.and(RunStatus::hasSuspectTicks), RunWatcher::formatState);
    }

    /** Returns the start of the request ids of everything that is submitted for this output directory. */
    String getRequestIdPrefix() {
        return requestIdPrefix;
    }

    String parseHash(String requestId) {
        return requestId.substring(requestIdPrefix.length()).split("-", 2)[0];
    }

    private <T> Map<String, T> mapLatestAttempts(Predicate<RunStatus> isSelected, Function<RunStatus, T> mapper)
            throws IOException {
        var latestAttempts = new TreeMap<String, RunStatus>();
        for (RunStatus run : listOwnRuns()) {
            latestAttempts.put(parseHash(run.requestId()), run);
        }
        return latestAttempts.entrySet().stream()
                .filter(entry -> isSelected.test(entry.getValue()))
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> mapper.apply(entry.getValue())));
    }

    /** Deletes every task and run that was submitted for this output directory. */
    void deleteRuns() throws IOException {
        var sweeps = new SweepClient(client);
        for (SweepStatus sweep : sweeps.listSweeps()) {
            if (sweep.requestId().startsWith(requestIdPrefix)) {
                sweeps.deleteSweep(sweep.sweepId());
            }
        }
        for (RunStatus run : listOwnRuns()) {
            client.expectSubmission(run.runId(), run.submittedAt());
            client.deleteRun(run.runId());
        }
    }

    /** Keeps a graph that someone may have uploaded again after the sweep's own {@code registrationSequence}. */
    void deleteGraphIfUnused(String registrationSequence) throws IOException {
        for (GraphStatus graph : client.listGraphs()) {
            if (!graph.graphId().equals(graphId) || graph.runCount() > 0) {
                continue;
            }
            if (Long.toString(graph.registrationSequence()).equals(registrationSequence)) {
                client.deleteGraph(graphId);
            } else {
                messageListener.accept("The graph's copy stays on the cluster, since someone may have uploaded it too."
                        + " To remove it: tickgraph graph delete " + graphId);
            }
        }
    }

    List<RunStatus> listOwnRuns() throws IOException {
        return client.listRuns().stream()
                .filter(run -> run.requestId().startsWith(requestIdPrefix))
                .toList();
    }

    /** Returns the run id. */
    private long completeRun(RunTask task) throws IOException {
        long runId = submitRun(task);
        var reportedReason = new AtomicReference<>("");
        RunStatus ended = client.waitUntil(runId, status -> {
            if (!status.reason().equals(reportedReason.getAndSet(status.reason()))
                    && status.state() == RunState.PAUSED) {
                messageListener.accept(RunWatcher.formatState(status));
            }
            return false;
        });
        if (!ended.hasSucceeded()) {
            throw new IOException(RunWatcher.formatState(ended));
        }
        return ended.runId();
    }

    private long submitRun(RunTask task) throws IOException {
        String requestId = createRequestId(task);
        RunLabels taskLabels = labels.withSource(task.source());
        RunTask.ForkPoint forkPoint = task.forkPoint().orElse(null);
        if (forkPoint == null) {
            IOSupplier<RunStatus> submission =
                    () -> client.submitRun(requestId, graphId, task.scenario(), false, taskLabels);
            RunStatus run;
            try {
                run = submission.get();
            } catch (NotFoundException _) {
                restoreGraph();
                run = submission.get();
            }
            submissionListener.accept(run.submittedAt());
            return run.runId();
        }
        Long earlierRunId = earlierRunIdsByRequestId.get(requestId);
        return earlierRunId != null
                ? earlierRunId
                : client.forkRun(
                                requestId,
                                completeRun(forkPoint.parent()),
                                forkPoint.tick(),
                                task.scenario(),
                                taskLabels)
                        .runId();
    }

    /** Until this sweep has a run, another sweep's {@code --delete-runs} can delete the graph. */
    synchronized void restoreGraph() throws IOException {
        if (client.listGraphs().stream().noneMatch(graph -> graph.graphId().equals(graphId))) {
            graphUpload.run();
        }
    }

    private String createRequestId(RunTask task) {
        for (int attempt = 1; ; attempt++) {
            String requestId =
                    requestIdPrefix + task.hash() + "-" + graphId.substring(0, GRAPH_ID_PREFIX_LENGTH) + "-" + attempt;
            if (!abortedRequestIds.contains(requestId)) {
                return requestId;
            }
        }
    }
}
