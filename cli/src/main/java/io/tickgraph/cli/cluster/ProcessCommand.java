package io.tickgraph.cli.cluster;

import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.process.DataDirectory;
import io.tickgraph.server.process.LocalHost;
import io.tickgraph.server.process.ProcessOptions;
import io.tickgraph.server.transport.SlackScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs one cluster process in the foreground. */
abstract class ProcessCommand implements Callable<Integer> {
    static final String TEMPORARY_OPTION = "--temporary";

    /** With this system property the command only prints its JVM options, which bin/tickgraph then applies. */
    private static final String PRINT_OPTIONS_PROPERTY = "tickgraph.printJvmOptions";

    @Mixin
    private ConfigOption configOption;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIR",
            description = "A directory on a local disk, for this process only. Created if missing.")
    private Path dataDirectory;

    @Option(
            names = "--bind",
            paramLabel = "ADDRESS",
            description = "The interface to listen on, such as 0.0.0.0. Default: that of the process's host.")
    private @Nullable String bindHost;

    @Option(
            names = "--machine",
            paramLabel = "LABEL",
            description = "The failure domain: a shard's replicas have different labels. Default: the host name.")
    private @Nullable String machineLabel;

    /** The cluster ends with the command that started it, and its results are stored elsewhere. */
    @Option(names = TEMPORARY_OPTION, hidden = true)
    private boolean isTemporary;

    abstract List<String> listJvmOptions();

    abstract void runProcess(ClusterConfig config) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        if (Boolean.getBoolean(PRINT_OPTIONS_PROPERTY)) {
            listJvmOptions().forEach(option -> System.out.println("jvm-option " + option));
        } else {
            if (!isTemporary) {
                DataDirectory.checkDurable(getDataDirectory());
            }
            SlackScheduler.startThread();
            runProcess(configOption.readConfig());
        }
        return 0;
    }

    final Path getDataDirectory() {
        return dataDirectory.toAbsolutePath().normalize();
    }

    final String getMachineLabel() throws IOException {
        return machineLabel != null ? machineLabel : LocalHost.getName();
    }

    String getRackLabel() {
        return "";
    }

    final ProcessOptions createOptions(ClusterConfig config, String name, String host, int port) throws IOException {
        return new ProcessOptions(
                config,
                getDataDirectory(),
                name,
                getMachineLabel(),
                getRackLabel(),
                host,
                Optional.ofNullable(bindHost),
                port);
    }
}
