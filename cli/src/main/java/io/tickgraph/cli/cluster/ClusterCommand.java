package io.tickgraph.cli.cluster;

import picocli.CommandLine.Command;

/** {@code tickgraph cluster}. */
@Command(
        name = "cluster",
        description = "Start or stop a local cluster, or set up a cluster of real machines.",
        subcommands = {StartCommand.class, StopCommand.class, InitCommand.class, BootstrapCommand.class})
public final class ClusterCommand {}
