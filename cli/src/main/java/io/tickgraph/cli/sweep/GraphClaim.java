package io.tickgraph.cli.sweep;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.server.api.AuditStatus;
import io.tickgraph.server.api.GraphStatus;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Records in {@code file} that a sweep added its merged graph to a cluster. That copy has the id of any other graph with
 * the same content and one shard, so it is deleted only if nobody else can have stored it since.
 */
record GraphClaim(ClusterClient client, String graphId, Path file) {
    private static final Pattern CONTENT = Pattern.compile("([0-9]+) ([0-9]{1,18})");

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

    /** Deletes the sweep's runs, and then the graph unless someone else may have stored or used it. */
    void deleteRunsAndGraph(ClusterBackend backend, Consumer<String> messageListener) throws IOException {
        if (!Files.exists(file)) {
            backend.deleteRuns();
            return;
        }
        Matcher claim = CONTENT.matcher(Files.readString(file));
        boolean mayBeShared = !claim.matches() || hasDeletedRunAfter(Long.parseLong(claim.group(2)));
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

    /** A submission does not register a stored graph again, and the graph of a deleted run is unknown. */
    private boolean hasDeletedRunAfter(long lastRunId) throws IOException {
        return client.listAuditEntries().stream()
                .anyMatch(entry -> entry.action().equals("delete") && entry.runId() > lastRunId);
    }
}
