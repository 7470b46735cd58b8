package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;

/** A change that only a run's current coordinator may make. */
public sealed interface RunChange {
    /** Commits {@code ticks}, if they start at the committed tick plus one and the run accepts commits. */
    record Commit(List<TickSummary> ticks, Frontier frontier, TickTimings timings) implements RunChange {}

    /** Records the current placement. */
    record SetLayout(List<String> workerNames, List<Activity.ShardLayout> shards) implements RunChange {}

    /** Appends to the run's events. */
    record AddEvents(List<RunEvent> events) implements RunChange {}

    /** Pauses the run for a missing resource, or resumes it. */
    record SetStall(Optional<Stall> stall) implements RunChange {}

    /** Registers a snapshot whose blobs are replicated. */
    record AddSnapshot(Archive.Snapshot snapshot) implements RunChange {}

    /** Registers the replicated output parts of {@code firstTick..lastTick}. */
    record SealOutputs(int firstTick, int lastTick, List<BlobRef> parts) implements RunChange {}

    /**
     * Reports a mismatch or a model exception in {@code tick}. The uncommitted tail is discarded and executed again; the
     * run fails if {@code tick} is committed, or if the tick of the previous fault is still uncommitted.
     */
    record ReportFault(int tick, String reason) implements RunChange {}

    /** Fails the run for a cause that leaves its committed ticks valid. */
    record Fail(String reason) implements RunChange {}

    /** Completes a run whose final tick is committed. */
    record Complete() implements RunChange {}

    /** Frees the replicas and the coordinator of a run that has ended. */
    record Retire() implements RunChange {}
}
