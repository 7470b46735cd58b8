package io.tickgraph.cli.run;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.server.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a cluster. */
public final class ClusterOptions {
    @Option(
            names = "--cluster",
            paramLabel = "CLUSTER",
            description = "The path of cluster.json. Default: $TICKGRAPH_CLUSTER.")
    private @Nullable Path clusterPath;

    @Option(
            names = "--retry-timeout",
            paramLabel = "SECONDS",
            description = "How long to retry while no coordinator answers. Default: ${DEFAULT-VALUE}.")
    private long retryTimeoutSeconds = ClusterClient.DEFAULT_RETRY_TIMEOUT.toSeconds();

    public boolean isSpecified() {
        return findPath().isPresent();
    }

    public ClusterClient openClient() {
        InputChecks.checkAtLeast("--retry-timeout", retryTimeoutSeconds, 0);
        return new ClusterClient(readClusterFile(), Duration.ofSeconds(retryTimeoutSeconds));
    }

    public ClusterFile readClusterFile() {
        Path path = findPath()
                .orElseThrow(
                        () -> new InvalidInputException(
                                "No cluster is specified. Pass --cluster with the path of cluster.json, or set TICKGRAPH_CLUSTER."));
        return readClusterFile(path);
    }

    /** Reads {@code path}, which is a cluster file or its directory. */
    public static ClusterFile readClusterFile(Path path) {
        return ClusterFile.readFile(Files.isDirectory(path) ? path.resolve(ClusterFile.FILE_NAME) : path);
    }

    private Optional<Path> findPath() {
        return Optional.ofNullable(clusterPath)
                .or(() -> Optional.ofNullable(System.getenv("TICKGRAPH_CLUSTER"))
                        .filter(value -> !value.isEmpty())
                        .map(Path::of));
    }
}
