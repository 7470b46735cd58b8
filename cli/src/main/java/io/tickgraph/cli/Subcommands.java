package io.tickgraph.cli;

import io.tickgraph.cli.calibration.CalibrateCommand;
import io.tickgraph.cli.check.CheckCommand;
import io.tickgraph.cli.cluster.ClusterCommand;
import io.tickgraph.cli.cluster.CoordinatorCommand;
import io.tickgraph.cli.cluster.WorkerCommand;
import io.tickgraph.cli.demo.DemoCommand;
import io.tickgraph.cli.run.ArchiveCommand;
import io.tickgraph.cli.run.AuditLogCommand;
import io.tickgraph.cli.run.ControlCommands;
import io.tickgraph.cli.run.DrainCommand;
import io.tickgraph.cli.run.EstimateCommand;
import io.tickgraph.cli.run.ExportCommand;
import io.tickgraph.cli.run.ForkCommand;
import io.tickgraph.cli.run.ReferenceCommand;
import io.tickgraph.cli.run.RestoreCommand;
import io.tickgraph.cli.run.ResultsCommand;
import io.tickgraph.cli.run.RunCommand;
import io.tickgraph.cli.run.StatusCommand;
import io.tickgraph.cli.run.TokenCommand;
import io.tickgraph.cli.run.VerifyCommand;
import io.tickgraph.cli.sweep.SweepCommand;
import java.util.List;

/** The top-level commands, in the order of the help text. */
final class Subcommands {
    private Subcommands() {}

    static List<Class<?>> listCommands() {
        return List.of(
                DemoCommand.class,
                // Inputs
                GraphCommand.class,
                EstimateCommand.class,
                // Runs
                RunCommand.class,
                ForkCommand.class,
                SweepCommand.class,
                CalibrateCommand.class,
                StatusCommand.class,
                ControlCommands.Wait.class,
                ControlCommands.Pause.class,
                ControlCommands.Resume.class,
                ControlCommands.SetPriority.class,
                ControlCommands.Cancel.class,
                ControlCommands.Delete.class,
                ResultsCommand.class,
                ExportCommand.class,
                // Archives
                ArchiveCommand.class,
                RestoreCommand.class,
                // Verification
                ReferenceCommand.class,
                VerifyCommand.class,
                CheckCommand.class,
                // Cluster administration
                ClusterCommand.class,
                CoordinatorCommand.class,
                WorkerCommand.class,
                DrainCommand.class,
                TokenCommand.class,
                AuditLogCommand.class,
                // Python and shell integration
                ServeTablesCommand.class,
                CompletionCommand.class);
    }
}
