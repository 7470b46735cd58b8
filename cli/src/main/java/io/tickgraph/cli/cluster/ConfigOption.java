package io.tickgraph.cli.cluster;

import io.tickgraph.server.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster's {@link ClusterConfig}. */
final class ConfigOption {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The " + ClusterConfig.FILE_NAME + " that 'cluster init' wrote, or its directory.")
    private Path path;

    ClusterConfig readConfig() {
        return ClusterConfig.readFile(Files.isDirectory(path) ? path.resolve(ClusterConfig.FILE_NAME) : path);
    }
}
