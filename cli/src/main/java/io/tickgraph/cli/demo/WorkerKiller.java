package io.tickgraph.cli.demo;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.cluster.LocalCluster;
import io.tickgraph.cli.run.TemporaryCluster;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Kills a worker that has primaries of a run. */
final class WorkerKiller {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final TemporaryCluster cluster;
    private final ClusterClient client;
    private final long runId;

    WorkerKiller(TemporaryCluster cluster, long runId) {
        this.cluster = cluster;
        this.runId = runId;
        client = cluster.getClient();
    }

    /**
     * Returns after a takeover, or when the run has ended. The balancer may empty a slow worker just before its kill; that one
     * is then restarted, and another is killed.
     */
    void causeTakeover(Consumer<String> printMessage) throws IOException {
        RunStatus run = client.getRun(runId);
        do {
            cluster.restartExitedProcesses();
            ClusterFile.ProcessEntry worker = findBusiestWorker();
            ProcessHandle.of(worker.pid()).ifPresent(ProcessHandle::destroyForcibly);
            printMessage.accept("Killed " + worker.name() + " with SIGKILL after tick " + run.committedTick());
            do {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                run = client.getRun(runId);
            } while (!run.state().isTerminal()
                    && (LocalCluster.isRunning(worker.pid())
                            || listPrimaryNames().contains(worker.name())));
        } while (!run.state().isTerminal() && !hasTakeover());
    }

    private ClusterFile.ProcessEntry findBusiestWorker() throws IOException {
        List<String> primaryNames = listPrimaryNames();
        return cluster.getProcesses().stream()
                .filter(process -> primaryNames.contains(process.name()))
                .max(Comparator.comparingInt(process -> Collections.frequency(primaryNames, process.name())))
                .orElseThrow(() -> new IOException("No worker has a primary of run " + runId));
    }

    private List<String> listPrimaryNames() throws IOException {
        return client.getShards(runId).stream().map(ShardStatus::worker).toList();
    }

    private boolean hasTakeover() throws IOException {
        return client.getEvents(runId).stream().anyMatch(event -> event.type().equals("takeover"));
    }
}
