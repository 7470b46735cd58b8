package io.tickgraph.cli.sweep;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.SweepClient;
import io.tickgraph.server.api.AuditStatus;
import io.tickgraph.server.api.GraphStatus;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Records in {@code file} that a sweep added its merged graph to a cluster. That copy has the id of any other graph with
 * the same content and one shard, so it is deleted only if nobody else can have stored it since.
 *
 * <p>The file has the upload's sequence, {@code lastRunId}, and {@code submitted_at} of the sweep's first run. A restored
 * cluster reuses sequences, so only the existence of that run shows that the upload was not undone.
 */
record GraphClaim(ClusterClient client, String graphId, Path file) {
    private static final Pattern CONTENT = Pattern.compile("([0-9]+) ([0-9]{1,18})(?: (\\S+))?");

    /** Returns a lower bound on the id of the cluster's latest run, which may have been deleted. */
    long findLastRunId() throws IOException {
        return LongStream.concat(
                        client.listRuns().stream().mapToLong(RunStatus::runId),
                        client.listAuditEntries().stream().mapToLong(AuditStatus::runId))
                .max()
                .orElse(0);
    }

    /** {@code lastRunId} must have been read before the upload. */
    void recordUpload(GraphStatus uploaded, long lastRunId) throws IOException {
        Files.writeString(file, uploaded.registrationSequence() + " " + lastRunId);
    }

    /** Records a run or a sweep if it is the first since the upload. */
    synchronized void recordSubmission(String submittedAt) throws IOException {
        if (lacksRun()) {
            Files.writeString(file, " " + submittedAt, StandardOpenOption.APPEND);
        }
    }

    /** Invalidates the record of an earlier upload that no run followed, since a restoration cannot be ruled out. */
    void invalidateIfWithoutRun() throws IOException {
        if (lacksRun()) {
            Files.writeString(file, "");
        }
    }

    private boolean lacksRun() throws IOException {
        Matcher claim = CONTENT.matcher(Files.exists(file) ? Files.readString(file) : "");
        return claim.matches() && claim.group(3) == null;
    }

    /** Deletes the sweep's runs, and then the graph unless someone else may have stored or used it. */
    void deleteRunsAndGraph(ClusterBackend backend, Consumer<String> messageListener) throws IOException {
        if (!Files.exists(file)) {
            backend.deleteRuns();
            return;
        }
        Matcher claim = CONTENT.matcher(Files.readString(file));
        boolean mayBeShared = !claim.matches()
                || hasDeletedRunAfter(Long.parseLong(claim.group(2)))
                || (claim.group(3) != null && !hasRun(claim.group(3)));
        backend.deleteRuns();
        if (client.listGraphs().stream()
                .anyMatch(graph -> graph.graphId().equals(graphId) && (mayBeShared || graph.runCount() > 0))) {
            messageListener.accept("The graph's copy stays on the cluster, since other runs may have used it."
                    + " To remove it: tickgraph graph delete " + graphId);
        } else if (!mayBeShared) {
            backend.deleteGraphIfUnused(claim.group(1));
        }
        Files.delete(file);
    }

    private boolean hasRun(String submittedAt) throws IOException {
        return client.listRuns().stream()
                        .anyMatch(run -> run.graphId().equals(graphId)
                                && run.submittedAt().equals(submittedAt))
                || new SweepClient(client)
                        .listSweeps().stream()
                                .anyMatch(sweep -> sweep.graphId().equals(graphId)
                                        && sweep.submittedAt().equals(submittedAt));
    }

    /** A submission does not register a stored graph again, and the graph of a deleted run is unknown. */
    private boolean hasDeletedRunAfter(long lastRunId) throws IOException {
        return client.listAuditEntries().stream()
                .anyMatch(entry -> entry.action().equals("delete") && entry.runId() > lastRunId);
    }
}
