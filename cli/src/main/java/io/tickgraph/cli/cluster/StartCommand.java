package io.tickgraph.cli.cluster;

import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "start",
        description = {
            "Start a cluster of processes on this machine.",
            "On an existing directory, launch the processes that are not running. Larger counts add workers. Worker options apply to the added workers or, if none is added, to the launched ones, and are remembered."
        })
final class StartCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description = "The directory of the cluster's data, logs and cluster.json.")
    private Path directory;

    @Option(names = "--coordinators", paramLabel = "N", description = "An even number, or 1. Default: 4.")
    private @Nullable Integer coordinatorCount;

    @Option(
            names = "--machines",
            paramLabel = "M",
            description =
                    "Machine labels, which share this machine's cores and memory. Default: 4, or 3 with fewer than 4 cores.")
    private @Nullable Integer machineCount;

    @Option(names = "--workers-per-machine", paramLabel = "W", description = "Default: 1.")
    private @Nullable Integer workersPerMachine;

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The memory of each worker, such as 4G.")
    private @Nullable Long memoryBytes;

    @Option(
            names = "--worker-disk",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The disk quota of each worker.")
    private @Nullable Long diskBytes;

    @Option(names = "--worker-threads", paramLabel = "N", description = "The compute threads of each worker.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--worker-checkpoint-budget",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "Checkpoint bytes per second for each machine label.")
    private @Nullable Long checkpointBytesPerSecond;

    @Option(
            names = {"--allow-fault-injection", "--worker-allow-fault-injection"},
            hidden = true)
    private boolean allowsFaultInjection;

    @Option(
            names = "--process",
            paramLabel = "NAME",
            description = "Launch only this process of an existing cluster. Repeatable.")
    private List<String> processNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        var workerOptions =
                new WorkerOptions(threadCount, memoryBytes, diskBytes, checkpointBytesPerSecond, allowsFaultInjection);
        var cluster = new LocalCluster(directory);
        ClusterFile clusterFile = cluster.startCluster(
                new LocalClusterOptions(coordinatorCount, machineCount, workersPerMachine, workerOptions),
                processNames);
        System.err.println(
                "The cluster has " + clusterFile.processes().size() + " processes. Its dashboard and API are at "
                        + clusterFile.apiUrls().getFirst() + ".");
        System.err.println(
                "Use it with --cluster " + cluster.getClusterFilePath() + ", or set TICKGRAPH_CLUSTER to that path.");
        return 0;
    }
}
