package io.tickgraph.cli.cluster;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.CoordinatorEndpoint;
import io.tickgraph.server.process.JvmOptions;
import io.tickgraph.server.process.LocalHost;
import io.tickgraph.server.process.ServerProcess;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tickgraph coordinator}. */
@Command(name = "coordinator", description = "Run one coordinator process in the foreground.")
public final class CoordinatorCommand extends ProcessCommand {
    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "Its name in the configuration. Default: the coordinator whose host is this machine.")
    private @Nullable String name;

    @Override
    List<String> listJvmOptions() {
        return JvmOptions.listCoordinatorOptions();
    }

    @Override
    void runProcess(ClusterConfig config) throws IOException, InterruptedException {
        CoordinatorEndpoint endpoint = name == null ? LocalHost.findCoordinator(config) : findNamedEndpoint(config);
        ServerProcess.runCoordinator(
                createOptions(config, endpoint.name(), endpoint.host(), endpoint.computeTransportPort()),
                endpoint.port());
    }

    private CoordinatorEndpoint findNamedEndpoint(ClusterConfig config) {
        return config.coordinators().stream()
                .filter(endpoint -> endpoint.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("--name " + name + " is not one of "
                        + config.coordinators().stream()
                                .map(CoordinatorEndpoint::name)
                                .toList()));
    }
}
