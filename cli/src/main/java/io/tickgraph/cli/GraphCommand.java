package io.tickgraph.cli;

import io.tickgraph.cli.graph.GenerateCommand;
import io.tickgraph.cli.graph.GraphExportCommand;
import io.tickgraph.cli.graph.ImportCommand;
import io.tickgraph.cli.graph.InfoCommand;
import io.tickgraph.cli.run.StoredGraphCommands;
import picocli.CommandLine.Command;

/** Groups the commands that operate on graphs. */
@Command(
        name = "graph",
        description = "Create, inspect and manage graphs.",
        subcommands = {
            GenerateCommand.class,
            ImportCommand.class,
            GraphExportCommand.class,
            InfoCommand.class,
            StoredGraphCommands.Upload.class,
            StoredGraphCommands.ListGraphs.class,
            StoredGraphCommands.Delete.class
        })
final class GraphCommand {}
