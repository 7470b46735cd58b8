package io.tickgraph.cli.run;

import io.tickgraph.cli.client.Backoff;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.server.api.DrainStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tickgraph drain}. */
@Command(name = "drain", description = "Move all shards and replicas off a worker, and wait until it has none.")
public final class DrainCommand extends ClientCommand {
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(500);

    @Parameters(paramLabel = "WORKER", description = "The worker's process name.")
    private String workerName;

    @Option(names = "--detach", description = "Return without waiting.")
    private boolean isDetached;

    @Option(names = "--undo", description = "Let the worker take shards again.")
    private boolean isUndo;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        client.setDrained(workerName, !isUndo);
        if (!isUndo && !isDetached) {
            waitUntilEmpty(client);
        }
        return ExitCode.OK;
    }

    private void waitUntilEmpty(ClusterClient client) throws IOException {
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        String shownMessage = "";
        while (true) {
            DrainStatus worker = client.getDrainStatus(workerName);
            if (!worker.drained()) {
                throw new IOException("The drain of " + workerName + " was undone");
            }
            boolean isEmpty = worker.isEmpty();
            String message = workerName + " executes " + worker.shardCount() + " shards and holds "
                    + worker.replicaCount() + " replicas"
                    + (worker.shardCount() + worker.replicaCount() == 0
                            ? ""
                            : "; each moves once another worker has the memory and disk space for it")
                    + (worker.blobsReplicated() ? "" : describeCopying(worker.unreadableBlobCount()))
                    + (isEmpty ? "" : describeUnreachableWorkers(worker.unreachableWorkers()));
            if (!message.equals(shownMessage)) {
                System.err.println(message);
                shownMessage = message;
            }
            if (isEmpty) {
                return;
            }
            backoff.sleepBeforeRetry();
        }
    }

    private String describeCopying(int unreadableBlobCount) {
        return "; graphs and results are being copied to other workers"
                + (unreadableBlobCount == 0
                        ? ""
                        : ". " + workerName + " cannot read " + unreadableBlobCount + " of those files, which its log"
                                + " names. The drain waits for each that has no other copy");
    }

    private String describeUnreachableWorkers(List<String> names) {
        if (names.contains(workerName)) {
            return ". Unreachable: " + String.join(", ", names) + ". " + workerName
                    + " may have the only copy of a graph, a result or a replica. Start it, or interrupt this command if"
                    + " it will not return; the drain is already in effect";
        }
        return names.isEmpty()
                ? ""
                : ". Unreachable: " + String.join(", ", names) + ". Start them, or drain those that will not return";
    }
}
