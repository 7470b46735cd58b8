package io.tickgraph.cli.run;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.SweepClient;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.SweepStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** The commands that change or await the state of a run. */
public final class ControlCommands {
    private ControlCommands() {}

    /** {@code tickgraph wait}. */
    @Command(name = "wait", description = "Wait for a run to end. The exit status is 0 only if it completes.")
    public static final class Wait extends ExistingRunCommand {
        @Override
        int executeCommand(ClusterClient client) throws IOException {
            return RunWatcher.awaitOutcome(client, client.getRun(runId));
        }
    }

    /** {@code tickgraph pause}. */
    @Command(name = "pause", description = "Pause a run until it is resumed.")
    public static final class Pause extends ExistingRunCommand {
        @Override
        int executeCommand(ClusterClient client) throws IOException {
            return reportState(client.setPaused(runId, true));
        }
    }

    /** {@code tickgraph resume}. */
    @Command(name = "resume", description = "Resume a paused run.")
    public static final class Resume extends ExistingRunCommand {
        @Override
        int executeCommand(ClusterClient client) throws IOException {
            RunStatus status = client.setPaused(runId, false);
            if (status.state() == RunState.CANCELLED || status.state() == RunState.FAILED) {
                throw new InvalidInputException("Cannot resume run " + runId + ", which is " + status.state()
                        + ". To continue from its last committed tick, use 'tickgraph fork'.");
            }
            return reportState(status);
        }
    }

    /** {@code tickgraph priority}. */
    @Command(name = "priority", description = "Change the priority of a run or a sweep.")
    public static final class SetPriority extends ExistingRunCommand {
        @Parameters(index = "1", paramLabel = "LEVEL", description = "low, normal or high.")
        private String level;

        @Override
        int executeCommand(ClusterClient client) throws IOException {
            if (isSweep(client, runId)) {
                return reportState(new SweepClient(client).setPriority(runId, Priority.parseName(level)));
            }
            RunStatus status = client.setPriority(runId, Priority.parseName(level));
            System.err.println("Run " + runId + " has priority " + status.priority());
            return reportState(status);
        }
    }

    /** {@code tickgraph cancel}. */
    @Command(name = "cancel", description = "End a run and keep its committed ticks, or a sweep and keep its results.")
    public static final class Cancel extends ExistingRunCommand {
        @Override
        int executeCommand(ClusterClient client) throws IOException {
            return isSweep(client, runId)
                    ? reportState(new SweepClient(client).cancelSweep(runId))
                    : reportState(client.cancelRun(runId));
        }
    }

    /** {@code tickgraph delete}. */
    @Command(
            name = "delete",
            description = "Delete a run or a sweep, and its results, from the cluster. Its forks are not affected.")
    public static final class Delete extends ExistingRunCommand {
        @Override
        int executeCommand(ClusterClient client) throws IOException {
            if (isSweep(client, runId)) {
                new SweepClient(client).deleteSweep(runId);
                System.err.println("Sweep " + runId + " is deleted");
            } else {
                client.deleteRun(runId);
                System.err.println("Run " + runId + " is deleted");
            }
            return ExitCode.OK;
        }
    }

    private static boolean isSweep(ClusterClient client, long id) throws IOException {
        return new SweepClient(client).listSweeps().stream().anyMatch(sweep -> sweep.sweepId() == id);
    }

    private static int reportState(SweepStatus sweep) {
        System.err.println("Sweep " + sweep.sweepId() + " has priority " + sweep.priority() + " and is " + sweep.state()
                + ", with " + sweep.completedCount() + " of " + sweep.taskCount() + " results");
        return ExitCode.OK;
    }

    private static int reportState(RunStatus status) {
        System.err.println(RunWatcher.formatState(status));
        return ExitCode.OK;
    }
}
