package io.tickgraph.protocol.state;

import io.tickgraph.protocol.NodeIdentity;
import java.util.List;
import java.util.Optional;

/**
 * An entry of the commit log. A command whose precondition does not hold changes nothing; the proposer reads the outcome
 * from the resulting state.
 */
public sealed interface Command {
    /** Registers a graph whose blobs are already replicated. */
    record RegisterGraph(GraphRecord graph) implements Command {}

    /**
     * Applies {@code command} unless a deletion, pause, resumption or drain was applied after {@code readSequence}. A
     * deletion may have collected the blobs that the command refers to, and a delayed command must not undo a later one.
     */
    record UnlessDeletedSince(long readSequence, Command command) implements Command {}

    /** Deletes a graph that no run uses. */
    record DeleteGraph(String graphId) implements Command {}

    /**
     * Queues a run on a registered graph, unless a run has the same {@code requestId}.
     *
     * @param machineCount the number of machines with a known worker
     */
    record SubmitRun(String requestId, long epochMillis, RunSpec spec, int machineCount, Optional<ForkPoint> forkPoint)
            implements Command {}

    /** A committed tick of another run on the same graph, not after the new run's final tick. */
    record ForkPoint(long parentRunId, int tick) {}

    /** Pauses or resumes an unfinished run on the user's behalf. */
    record SetPaused(long runId, boolean isPaused) implements Command {}

    /** Cancels an unfinished run. */
    record CancelRun(long runId) implements Command {}

    /** Deletes a run in any state. */
    record DeleteRun(long runId) implements Command {}

    /**
     * Starts a recomputation up to a committed tick, unless its result or such a recomputation exists. In a fork, the
     * first step may be the snapshot at the fork's tick, so the proposer repeats the command until the result exists.
     */
    record Recompute(Submission.Recomputation purpose, int tick) implements Command {
        public static Recompute createForSnapshot(long runId, int tick) {
            return new Recompute(new Submission.Recomputation(runId, Submission.Goal.SNAPSHOT, 0), tick);
        }
    }

    /** Unregisters a snapshot of which a blob is lost. */
    record DropSnapshot(long runId, int tick) implements Command {}

    /**
     * Replaces the resident summaries and the events of a finished run by a replicated blob, if its stored segments are still
     * {@code earlierSegments}.
     */
    record StoreHistory(List<TickHistory.Segment> earlierSegments, TickHistory.Segment segment) implements Command {}

    /** Makes {@code segment} resident, if it is the run's last stored one. */
    record RestoreHistory(long runId, TickHistory.Segment segment, HistoryFile content) implements Command {}

    /** Moves all work off a worker, or lets it take work again. */
    record SetDrained(String workerName, boolean isDrained) implements Command {}

    /** Starts a queued run on the named workers. */
    record AdmitRun(long runId, List<String> workerNames) implements Command {}

    /** Gives a live run to {@code coordinator} under the next epoch, if {@code expectedEpoch} is current. */
    record AssignRun(long runId, int expectedEpoch, NodeIdentity coordinator) implements Command {}

    /** Applies changes from the run's coordinator, if {@code epoch} is current and {@code sequence} is new. */
    record UpdateRun(long runId, int epoch, long sequence, List<RunChange> changes) implements Command {}
}
