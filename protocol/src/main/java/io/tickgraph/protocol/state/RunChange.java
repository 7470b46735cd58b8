package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.StoredTag;
import java.util.List;
import java.util.Optional;

/** A change that only a run's current coordinator may make. */
public sealed interface RunChange {
    /**
     * Commits {@code ticks}, if they start at the committed tick plus one and the run accepts commits.
     *
     * @param pace at the last of {@code ticks}; empty in the entries of releases 0.1.0 and 0.2.0
     * @param agreedTickCount how many of the first {@code ticks} two machines have executed; 0 unless the run {@linkplain
     *     io.tickgraph.scenario.VerificationPolicy#allowsDeferral allows deferral}
     * @param awaitsVerification whether {@code ticks} are deferred until a {@link VerifyTicks}; false before format version 5
     */
    @StoredTag(0x4a39ddc3)
    record Commit(
            List<TickSummary> ticks,
            Frontier frontier,
            TickTimings timings,
            Optional<Pace> pace,
            int agreedTickCount,
            boolean awaitsVerification)
            implements RunChange {
        public Commit(List<TickSummary> ticks, Frontier frontier, TickTimings timings, Optional<Pace> pace) {
            this(ticks, frontier, timings, pace, 0, false);
        }

        public Commit(List<TickSummary> ticks, Frontier frontier, TickTimings timings) {
            this(ticks, frontier, timings, Optional.empty());
        }
    }

    /** Marks the deferred ticks up to {@code lastTick} as executed twice. */
    @StoredTag(0x3c81f5d2)
    record VerifyTicks(int lastTick) implements RunChange {}

    /**
     * Records the current placement.
     *
     * @param replicaCount the run's replica count is raised to this value; 0 before format version 4
     * @param awaitsMemory see {@link Activity}
     * @param examinedWorkerNames see {@link Activity}
     */
    @StoredTag(0xab3af64a)
    record SetLayout(
            List<String> workerNames,
            List<Activity.ShardLayout> shards,
            String waitReason,
            int replicaCount,
            boolean awaitsMemory,
            List<String> examinedWorkerNames)
            implements RunChange {
        public SetLayout(
                List<String> workerNames, List<Activity.ShardLayout> shards, String waitReason, int replicaCount) {
            this(workerNames, shards, waitReason, replicaCount, false, List.of());
        }

        public SetLayout(List<String> workerNames, List<Activity.ShardLayout> shards, String waitReason) {
            this(workerNames, shards, waitReason, 0);
        }
    }

    /** Appends to the run's events. */
    @StoredTag(0x488ea92e)
    record AddEvents(List<RunEvent> events) implements RunChange {}

    /** Pauses the run for a missing resource, or resumes it. */
    @StoredTag(0xb4b98deb)
    record SetStall(Optional<Stall> stall) implements RunChange {}

    /** Registers a snapshot whose blobs are replicated. */
    @StoredTag(0x4740bd1e)
    record AddSnapshot(Artifacts.Snapshot snapshot) implements RunChange {}

    /**
     * Registers the replicated output parts of {@code firstTick..lastTick}.
     *
     * @param tableNames one per part; none in the entries of releases 0.1.0 and 0.2.0
     */
    @StoredTag(0x753a8ffc)
    record SealOutputs(int firstTick, int lastTick, List<BlobRef> parts, List<String> tableNames) implements RunChange {
        public SealOutputs(int firstTick, int lastTick, List<BlobRef> parts) {
            this(firstTick, lastTick, parts, List.of());
        }
    }

    /**
     * Reports a mismatch or a model exception in {@code tick}. The uncommitted tail is discarded and executed again; the
     * run fails if {@code tick} is committed, or if the fault recurs.
     *
     * @param shard -1 if no single one is concerned; 0 before format version 4
     * @param machines the one on which a built-in model has thrown, if another can make the next attempt; otherwise empty
     */
    @StoredTag(0xd356fa00)
    record ReportFault(int tick, String reason, int shard, List<String> machines) implements RunChange {
        public ReportFault(int tick, String reason, int shard) {
            this(tick, reason, shard, List.of());
        }

        public ReportFault(int tick, String reason) {
            this(tick, reason, 0);
        }
    }

    /**
     * Discards the uncommitted tail, which may depend on corrupted memory, and executes it again.
     *
     * @param machines those of which one has miscalculated; empty if the cause is another, or the machines are unknown
     */
    @StoredTag(1)
    record DiscardTicks(String reason, List<String> machines) implements RunChange {
        public DiscardTicks(String reason) {
            this(reason, List.of());
        }
    }

    /**
     * Replaces the committed frontier by that of the snapshot of {@code tick}, if that is the committed tick, and discards all
     * replicas. Only for a run without {@linkplain ClusterState#hasReproduciblePositions reproducible positions}.
     */
    @StoredTag(0x5be1a7c3)
    record AdoptSnapshot(int tick) implements RunChange {}

    /** Fails the run for a cause that leaves its committed ticks valid. */
    @StoredTag(0x7e855869)
    record Fail(String reason) implements RunChange {}

    /** Completes a run whose final tick is committed, and that has no deferred tick. */
    @StoredTag(0xe9d8f933)
    record Complete() implements RunChange {}

    /** Frees the replicas and the coordinator of a run that has ended. */
    @StoredTag(0xf8f85098)
    record Retire() implements RunChange {}
}
