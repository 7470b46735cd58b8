package io.tickgraph.cli.sweep;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.ClusterUnavailableException;
import io.tickgraph.cli.client.MissingBlobException;
import io.tickgraph.cli.client.SweepClient;
import io.tickgraph.cli.client.TransferListener;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SweepStatus;
import io.tickgraph.server.sweep.TaskResults;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Has a cluster's workers execute each run whole, as a task. See journal/sweep-tasks.md. */
final class TaskBackend implements RunBackend, AutoCloseable {
    private static final int MAX_DOWNLOAD_COUNT = 8;
    private static final int MIN_PARALLELISM = 64;

    /** What a waiting run takes of the heap, beside its scenario. */
    private static final long WAITING_RUN_BYTES = 8 << 10;

    private static final int HEAP_BYTES_PER_SCENARIO_CHAR = 4;

    private final ClusterClient client;
    private final ClusterBackend runs;
    private final GraphManifest graph;
    private final TaskSession session;
    private final Consumer<String> messageListener;
    private final int parallelism;
    private final Semaphore downloads = new Semaphore(MAX_DOWNLOAD_COUNT);

    /** The tasks, and the intact runs, that the cluster had when this command started. */
    private final Map<String, SweepStatus.Task> earlierTasks;

    private final Set<Long> succeededRunIds;

    /** {@code runs} finds the tasks that have become runs, since their request ids have the form of its own. */
    TaskBackend(
            ClusterClient client,
            ClusterBackend runs,
            SweepModels models,
            TaskSession.Settings settings,
            @Nullable Integer requestedParallelism)
            throws IOException {
        this.client = client;
        this.runs = runs;
        graph = models.getGraph();
        messageListener = settings.messageListener();
        long runBytes = WAITING_RUN_BYTES + HEAP_BYTES_PER_SCENARIO_CHAR * models.getMaxScenarioLength();
        parallelism = Objects.requireNonNullElse(
                requestedParallelism,
                Math.clamp(Runtime.getRuntime().maxMemory() / 4 / runBytes, MIN_PARALLELISM, Integer.MAX_VALUE));
        session = new TaskSession(new SweepClient(client), settings);
        succeededRunIds = runs.listOwnRuns().stream()
                .filter(RunStatus::hasSucceeded)
                .map(RunStatus::runId)
                .collect(Collectors.toUnmodifiableSet());
        earlierTasks = Map.copyOf(session.getTasks());
    }

    @Override
    public int getParallelism() {
        return parallelism;
    }

    /** Every run waits on a virtual thread, so that the cluster has the whole sweep even if this command ends. */
    @Override
    public ThreadFactory createThreadFactory() {
        return Thread.ofVirtual().factory();
    }

    @Override
    public void executeRun(RunTask task) throws IOException {
        Provenance provenance = task.createProvenance(graph);
        var member = new TaskInputs.Member(
                task.source(),
                provenance.mapScenariosByFirstTick().entrySet().stream()
                        .map(entry -> new TaskInputs.Segment(
                                entry.getKey(), entry.getValue().toJson()))
                        .toList());
        String requestId = createRequestId(task);
        while (true) {
            try {
                downloadResult(session.awaitResult(requestId, member), task.directory());
                break;
            } catch (MissingBlobException | ClusterUnavailableException exception) {
                // A holder returns, or the cluster executes the task again.
                messageListener.accept("Still waiting. " + exception.getMessage());
            }
        }
        if (!ResultDirectory.hasCompleteResults(task.directory(), provenance)) {
            throw new IOException("the cluster's files of this run are damaged, or another release wrote them."
                    + " Delete the sweep that 'tickgraph status' lists, and repeat the command.");
        }
    }

    private void downloadResult(BlobRef result, Path directory) throws IOException {
        Path file = directory.resolve(result.sha256());
        try {
            downloads.acquire();
        } catch (InterruptedException _) {
            throw new InterruptedIOException("Interrupted before the download to " + directory);
        }
        try {
            client.downloadBlobs(List.of(result), Files.createDirectories(directory), TransferListener.NONE);
            TaskResults.extractFiles(file, directory);
        } finally {
            downloads.release();
            Files.deleteIfExists(file);
        }
    }

    /** Skips each task that has become a run which was then found suspect, or deleted. */
    private String createRequestId(RunTask task) {
        for (int attempt = 1; ; attempt++) {
            String requestId = runs.getRequestIdPrefix() + task.hash() + "-task-" + attempt;
            SweepStatus.Task earlier = earlierTasks.get(requestId);
            if (earlier == null || !earlier.registered() || succeededRunIds.contains(earlier.runId())) {
                return requestId;
            }
        }
    }

    @Override
    public Map<String, Long> findRunIds() throws IOException {
        var runIds = new TreeMap<>(runs.findRunIds());
        mapUnregisteredIds().forEach((hash, runId) -> runIds.merge(hash, runId, Math::max));
        return runIds;
    }

    /** A later task replaces a suspect run. */
    @Override
    public Map<String, String> findSuspectTasks() throws IOException {
        Map<String, Long> taskIds = mapUnregisteredIds();
        return runs.findSuspectTasks(run -> run.runId() >= taskIds.getOrDefault(runs.parseHash(run.requestId()), 0L));
    }

    private Map<String, Long> mapUnregisteredIds() {
        return session.getTasks().values().stream()
                .filter(task -> task.result() != null && !task.registered())
                .collect(
                        Collectors.toMap(task -> runs.parseHash(task.requestId()), SweepStatus.Task::runId, Math::max));
    }

    @Override
    public void close() {
        session.close();
    }
}
