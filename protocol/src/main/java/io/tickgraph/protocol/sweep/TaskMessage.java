package io.tickgraph.protocol.sweep;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Each message carries its sender's whole state, so any may be lost or repeated. */
public sealed interface TaskMessage extends Message {
    /** Asks for a {@link Status}, from which a new leader adopts the worker's executions. */
    record Poll() implements TaskMessage {}

    /**
     * Replaces the worker's executions, and asks for a {@link Status}.
     *
     * @param sequence orders the assignments of {@code leader}
     * @param residentSweepIds the sweeps whose graph copies the worker keeps, also without an execution
     * @param yieldingSweepIds those of them that get only the CPU time which the worker's runs leave
     */
    record Assignment(
            NodeIdentity leader,
            long sequence,
            List<Execution> executions,
            Set<Long> residentSweepIds,
            Set<Long> yieldingSweepIds)
            implements TaskMessage {}

    /** {@code fetchError} is why an input does not arrive, or empty. */
    record Status(NodeIdentity worker, List<Entry> entries, String fetchError) implements TaskMessage {}

    /** {@code result} is absent while the execution is in progress. */
    record Entry(Execution execution, Optional<Result> result) {}

    /**
     * One execution of the task {@code runId}, which is the member {@code index} of the blob {@code inputs}.
     *
     * @param id unique among the executions of all leaders
     * @param writesFiles false if only the fingerprint is needed
     */
    record Execution(
            long id, long sweepId, long runId, BlobRef inputs, int index, boolean writesFiles, int threadCount) {}

    /** The end of an execution. */
    sealed interface Result {}

    /** {@code fingerprint} covers the digest, counters and output rows of every tick. */
    record Completed(String fingerprint, Optional<BlobRef> files) implements Result {}

    /** The model has thrown, which it would also do on any other intact machine. */
    record Failed(String message) implements Result {}

    /** The worker's process, memory or disk has failed, which says nothing about the task. */
    record Aborted(String cause) implements Result {}
}
