package io.tickgraph.cli;

import io.tickgraph.cli.check.CheckCommand;
import io.tickgraph.cli.cluster.ClusterCommand;
import io.tickgraph.cli.cluster.CoordinatorCommand;
import io.tickgraph.cli.cluster.WorkerCommand;
import io.tickgraph.cli.demo.DemoCommand;
import io.tickgraph.cli.run.ControlCommands;
import io.tickgraph.cli.run.DrainCommand;
import io.tickgraph.cli.run.EstimateCommand;
import io.tickgraph.cli.run.ExportCommand;
import io.tickgraph.cli.run.ForkCommand;
import io.tickgraph.cli.run.ReferenceCommand;
import io.tickgraph.cli.run.ResultsCommand;
import io.tickgraph.cli.run.RunCommand;
import io.tickgraph.cli.run.StatusCommand;
import io.tickgraph.cli.run.VerifyCommand;
import io.tickgraph.cli.sweep.SweepCommand;
import java.util.ArrayList;
import java.util.List;

/** The top-level commands, in the order of the help text. */
final class Subcommands {
    private Subcommands() {}

    static List<Class<?>> listCommands() {
        List<Class<?>> commands = new ArrayList<>();
        commands.add(DemoCommand.class);

        // Inputs
        commands.add(GraphCommand.class);
        commands.add(EstimateCommand.class);

        // Runs
        commands.add(RunCommand.class);
        commands.add(ForkCommand.class);
        commands.add(SweepCommand.class);
        commands.add(StatusCommand.class);
        commands.add(ControlCommands.Wait.class);
        commands.add(ControlCommands.Pause.class);
        commands.add(ControlCommands.Resume.class);
        commands.add(ControlCommands.Cancel.class);
        commands.add(ControlCommands.Delete.class);
        commands.add(ResultsCommand.class);
        commands.add(ExportCommand.class);

        // Verification
        commands.add(ReferenceCommand.class);
        commands.add(VerifyCommand.class);
        commands.add(CheckCommand.class);

        // Cluster administration
        commands.add(ClusterCommand.class);
        commands.add(CoordinatorCommand.class);
        commands.add(WorkerCommand.class);
        commands.add(DrainCommand.class);

        // Shell integration
        commands.add(CompletionCommand.class);
        return commands;
    }
}
