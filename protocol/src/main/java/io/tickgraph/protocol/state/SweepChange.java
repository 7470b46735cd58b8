package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.StoredTag;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The commands that concern a {@link SweepRecord}. */
public sealed interface SweepChange {
    /**
     * Creates the sweep {@code requestId} if it does not exist, and submits tasks in {@code session}. An earlier session
     * than the sweep's changes nothing. A later one replaces the labels and clears a failure.
     *
     * @param knownRequestIds those of the tasks that the sweep has already
     * @param batch ignored if the sweep has one of its tasks. Its {@code firstRunId} is replaced
     */
    @StoredTag(1)
    record Submit(
            String requestId,
            String graphId,
            RunLabels labels,
            long session,
            Set<String> knownRequestIds,
            Optional<SweepRecord.Batch> batch)
            implements SweepChange {}

    /** Records durable results by run id. A task keeps the result that it has. */
    @StoredTag(2)
    record AddResults(long sweepId, Map<Long, BlobRef> resultsByRunId) implements SweepChange {}

    /** Removes results that have no holder. Their tasks are executed again once a client has submitted them. */
    @StoredTag(3)
    record RemoveResults(long sweepId, Map<Long, BlobRef> resultsByRunId) implements SweepChange {}

    /** Stops the sweep, if {@code session} is current. */
    @StoredTag(4)
    record Fail(long sweepId, long session, SweepRecord.Failure failure) implements SweepChange {}

    @StoredTag(5)
    record SetReason(long sweepId, String reason) implements SweepChange {}

    @StoredTag(6)
    record SetPriority(long sweepId, Priority priority) implements SweepChange {}

    /** Deletes the sweep and its results, but not the runs that were registered for its members. */
    @StoredTag(7)
    record Delete(long sweepId) implements SweepChange {}

    /**
     * Gives a task with a result the record of a completed run, once. Its snapshots and rows are recomputed on demand, and
     * compared with {@code ticks}.
     *
     * @param lineage the specs of the task's scenarios, by their first ticks
     */
    @StoredTag(8)
    record RegisterRun(
            long runId, int machineCount, RunLabels labels, Map<Integer, RunSpec> lineage, List<TickSummary> ticks)
            implements SweepChange {}
}
