package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunLabels;
import picocli.CommandLine.Option;

/** The options that label a new run and order it in the queue. */
public final class LabelOptions {
    @Option(names = "--name", paramLabel = "NAME", description = "A name to show beside the run id.")
    private String name = "";

    @Option(
            names = "--owner",
            paramLabel = "USER",
            description =
                    "Owners share a cluster fairly. Default: the login name. A user's token always names its user.")
    private String owner = ClusterClient.LOGIN_NAME;

    @Option(
            names = "--priority",
            paramLabel = "LEVEL",
            description = "low, normal (default) or high. A run pre-empts those of a lower priority.")
    private String priority = Priority.NORMAL.formatName();

    public RunLabels parseLabels() {
        return new RunLabels(name, owner, Priority.parseName(priority));
    }
}
