package io.tickgraph.cli;

import io.tickgraph.cli.cluster.ClusterCommand;
import io.tickgraph.cli.cluster.CoordinatorCommand;
import io.tickgraph.cli.cluster.WorkerCommand;
import java.util.ArrayList;
import java.util.List;

/** The top-level commands, in the order of the help text. */
final class Subcommands {
    private Subcommands() {}

    static List<Class<?>> listCommands() {
        List<Class<?>> commands = new ArrayList<>();
        // Inputs
        commands.add(GraphCommand.class);

        // Runs

        // Verification
        commands.add(ReferenceCommand.class);

        // Cluster administration
        commands.add(ClusterCommand.class);
        commands.add(CoordinatorCommand.class);
        commands.add(WorkerCommand.class);

        // Shell integration
        commands.add(CompletionCommand.class);
        return commands;
    }
}
