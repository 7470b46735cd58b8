package io.tickgraph.cli;

import picocli.CommandLine.Command;

/** Groups the commands that operate on graphs. */
@Command(
        name = "graph",
        description = "Create, inspect and manage graphs.",
        subcommands = {})
final class GraphCommand {}
