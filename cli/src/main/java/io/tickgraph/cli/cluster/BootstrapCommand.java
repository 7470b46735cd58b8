package io.tickgraph.cli.cluster;

import io.tickgraph.graph.InputChecks;
import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.raft.CommitLogBootstrap;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bootstrap",
        description = {
            "Create the commit log of a new cluster, once all its voting coordinators run.",
            "Changes nothing if one of them has a commit log."
        })
final class BootstrapCommand implements Callable<Integer> {
    @Mixin
    private ConfigOption configOption;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "60",
            description = "How long to wait for the coordinators. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        InputChecks.checkAtLeast("--timeout", timeoutSeconds, 1);
        ClusterConfig config = configOption.readConfig();
        boolean isCreated = CommitLogBootstrap.createCommitLog(
                config.mapVoterAddresses(), config.credentials(), Duration.ofSeconds(timeoutSeconds), () -> {});
        System.err.println(isCreated ? "Created the commit log." : "The cluster already has a commit log.");
        return 0;
    }
}
