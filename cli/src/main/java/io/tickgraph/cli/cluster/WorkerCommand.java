package io.tickgraph.cli.cluster;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.process.JvmOptions;
import io.tickgraph.server.process.LocalHost;
import io.tickgraph.server.process.ServerProcess;
import io.tickgraph.server.process.WorkerLimits;
import io.tickgraph.server.security.Tls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tickgraph worker}. */
@Command(name = "worker", description = "Run one worker process in the foreground.")
public final class WorkerCommand extends ProcessCommand {
    @Option(
            names = "--name",
            paramLabel = "NAME",
            description =
                    "A name that is unique in the cluster. Default: stored in the data directory at the first start.")
    private @Nullable String name;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description =
                    "The address under which other processes reach it. Default: that of the route to the coordinators.")
    private @Nullable String host;

    @Option(names = "--port", paramLabel = "PORT", description = "The port to listen on. Default: any free port.")
    private int port;

    @Option(
            names = "--rack",
            paramLabel = "LABEL",
            description = "The group of machines that may fail together. A shard's replicas are spread over racks.")
    private String rackLabel = "";

    @Option(names = "--threads", paramLabel = "N", description = "Compute threads. Default: one per core.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "Its memory, such as 16G; three quarters are for shards. Default: --machine-memory.")
    private @Nullable Long memoryBytes;

    @Option(
            names = "--machine-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The memory of all workers of the machine together. Default: 80%% of the machine's.")
    private @Nullable Long machineMemoryBytes;

    @Option(
            names = "--disk",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The quota of its data directory. Default: the free space.")
    private @Nullable Long diskBytes;

    @Option(
            names = "--checkpoint-budget",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "Checkpoint bytes per second for the whole machine. Default: 64M.")
    private @Nullable Long checkpointBytesPerSecond;

    @Option(
            names = "--drain-timeout",
            paramLabel = "SECONDS",
            description =
                    "On SIGTERM, first move its shards and files to other workers, for at most this long. Default: 0.")
    private int drainTimeoutSeconds;

    @Option(names = "--allow-fault-injection", hidden = true)
    private boolean allowsFaultInjection;

    /** Returns the options that select {@code limits}. */
    static List<String> formatLimits(WorkerLimits limits) {
        return List.of(
                "--threads=" + limits.threadCount(),
                "--memory=" + limits.memoryBytes() + "B",
                "--machine-memory=" + limits.machineMemoryBytes() + "B",
                "--disk=" + limits.diskBytes() + "B",
                "--checkpoint-budget=" + limits.checkpointBytesPerSecond() + "B",
                "--allow-fault-injection=" + limits.allowsFaultInjection());
    }

    @Override
    String getRackLabel() {
        return rackLabel;
    }

    @Override
    List<String> listJvmOptions() {
        return JvmOptions.listWorkerOptions(resolveLimits());
    }

    @Override
    void runProcess(ClusterConfig config) throws IOException, InterruptedException {
        String processName = name != null ? name : DefaultWorkerName.resolveName(getDataDirectory(), getMachineLabel());
        String advertisedHost = host != null ? host : LocalHost.findAdvertisedHost(config);
        if (!Tls.isRequiredFor(advertisedHost)
                && Tls.isRequiredFor(config.coordinators().getFirst().host())) {
            throw new InvalidInputException(
                    "--host " + advertisedHost + " is unreachable from the cluster's other machines");
        }
        InputChecks.checkAtLeast("--drain-timeout", drainTimeoutSeconds, 0);
        ServerProcess.runWorker(
                createOptions(config, processName, advertisedHost, port),
                resolveLimits(),
                new TerminationDrain(config, processName, getDataDirectory(), Duration.ofSeconds(drainTimeoutSeconds)));
    }

    private WorkerLimits resolveLimits() {
        return new WorkerOptions(threadCount, memoryBytes, diskBytes, checkpointBytesPerSecond, allowsFaultInjection)
                .resolveLimits(
                        LocalHost.getCoreCount(),
                        machineMemoryBytes != null ? machineMemoryBytes : LocalHost.getUsableMemoryBytes());
    }
}
