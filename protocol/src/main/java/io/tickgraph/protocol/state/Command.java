package io.tickgraph.protocol.state;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.StoredTag;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;

/**
 * An entry of the commit log. A command whose precondition does not hold changes nothing; the proposer reads the outcome
 * from the resulting state.
 */
public sealed interface Command {
    /** Registers a graph whose blobs are already replicated. {@code owner} may be empty. */
    @StoredTag(0xe079ed3a)
    record RegisterGraph(GraphRecord graph, String owner) implements Command {
        public RegisterGraph(GraphRecord graph) {
            this(graph, "");
        }
    }

    /**
     * Applies {@code command} unless one of {@code keys} was fenced after {@code readSequence}. A deletion may have
     * collected the blobs that the command refers to, and a delayed command must not undo a later one.
     */
    @StoredTag(0xd2aa52f5)
    record Fenced(long readSequence, Command command, List<FenceKey> keys) implements Command {}

    /** A command that was decoded from another format version, and must have the effect that it had when it was committed. */
    @StoredTag(1)
    record FromVersion(int formatVersion, Command command) implements Command {}

    /** Deletes a graph that no run uses. */
    @StoredTag(0x151fd1a7)
    record DeleteGraph(String graphId) implements Command {}

    /**
     * Queues a run on a registered graph, unless a run has the same {@code requestId}.
     *
     * @param machineCount the number of machines with an undrained worker that the proposer has heard from
     */
    @StoredTag(0x163f892e)
    record SubmitRun(
            String requestId,
            long epochMillis,
            RunSpec spec,
            int machineCount,
            Optional<ForkPoint> forkPoint,
            RunLabels labels)
            implements Command {
        public SubmitRun(
                String requestId, long epochMillis, RunSpec spec, int machineCount, Optional<ForkPoint> forkPoint) {
            this(requestId, epochMillis, spec, machineCount, forkPoint, RunLabels.NONE);
        }
    }

    /** A committed tick of another run on the same graph, not after the new run's final tick. */
    record ForkPoint(long parentRunId, int tick) {}

    /** Pauses or resumes an unfinished run on the user's behalf. */
    @StoredTag(0x0bcf9545)
    record SetPaused(long runId, boolean isPaused) implements Command {}

    /** Cancels an unfinished run. */
    @StoredTag(0x1eef41fb)
    record CancelRun(long runId) implements Command {}

    /** Deletes a run in any state. */
    @StoredTag(0xdddf0489)
    record DeleteRun(long runId) implements Command {}

    /**
     * Starts a recomputation up to a committed tick, unless its result or such a recomputation exists. In a fork, the
     * first step may be the snapshot at the fork's tick, so the proposer repeats the command until the result exists.
     */
    @StoredTag(0x5100f9ab)
    record Recompute(Submission.Recomputation purpose, int tick) implements Command {
        public static Recompute createForSnapshot(long runId, int tick) {
            return new Recompute(new Submission.Recomputation(runId, Submission.Goal.SNAPSHOT, 0), tick);
        }

        /** Ignores the snapshots of {@code target} that lack a blob. They stay registered, since a holder may return. */
        public Recompute skipMissingSnapshots(RunRecord target, Predicate<Artifacts.Snapshot> isMissing) {
            List<Integer> missingTicks = target.artifacts().snapshots().stream()
                    .filter(isMissing)
                    .map(Artifacts.Snapshot::getTick)
                    .toList();
            return new Recompute(
                    new Submission.Recomputation(
                            target.id(),
                            purpose.goal(),
                            purpose.firstOutputTick(),
                            purpose.isRetry(),
                            missingTicks,
                            purpose.precedesRepair()),
                    tick);
        }
    }

    /** Unregisters a snapshot that can be recomputed, to free its disk space. */
    @StoredTag(0xdbb56c19)
    record DropSnapshot(long runId, int tick) implements Command {}

    /** Occurs only in format version 1. */
    @StoredTag(0xb3f21195)
    record StoreHistory(List<TickHistory.Segment> earlierSegments, TickHistory.Segment segment) implements Command {}

    /** Occurs only in format version 1. */
    @StoredTag(0x4ae125b7)
    record RestoreHistory(long runId, TickHistory.Segment segment, HistoryFile content) implements Command {}

    /** Replaces resident summaries by durable blobs, if {@code firstTick} is still the run's first resident tick. */
    @StoredTag(3)
    record StoreTicks(long runId, int firstTick, List<TickHistory.Segment> segments) implements Command {}

    /**
     * Reports the comparison of a recomputation's first resident summaries with a segment of its target.
     *
     * @param failure why the summaries cannot be verified, which fails the recomputation; otherwise empty
     */
    @StoredTag(4)
    record CompareTicks(StoreTicks replacement, OptionalInt mismatchTick, String failure) implements Command {
        public CompareTicks(StoreTicks replacement, OptionalInt mismatchTick) {
            this(replacement, mismatchTick, "");
        }
    }

    /**
     * Makes the runs in the commit log read from {@code replacement} those ticks of {@code lostBlob} that it has.
     *
     * @param firstTick the first tick of {@code replacement}
     */
    @StoredTag(0x6e41b7d3)
    record ReplaceHistoryBlob(BlobRef lostBlob, TickHistory.Segment replacement, int firstTick) implements Command {}

    /** Records a durable {@link ScenarioFile} of that spec in the run's lineage which has {@code forkTick}, unless it has one. */
    @StoredTag(0x61f3a2c7)
    record StoreScenario(long runId, int forkTick, BlobRef blob) implements Command {}

    /** Records a durable manifest of the snapshot of {@code tick}, if that has none and has {@link SnapshotManifest#hashShards}. */
    @StoredTag(0x0d8b57e9)
    record StoreSnapshot(long runId, int tick, String shardsHash, BlobRef manifest) implements Command {}

    /** Makes a scenario resident, if the run is live and not {@linkplain Residency#isLoaded loaded}. */
    @StoredTag(0x47ac1d36)
    record LoadScenario(long runId, BlobRef blob, ScenarioFile content) implements Command {}

    /** The same, for the snapshot from which the run starts. */
    @StoredTag(0x7a25c98b)
    record LoadSnapshot(long runId, BlobRef manifest, SnapshotManifest content) implements Command {}

    /** Pauses a run that is live and not loaded. */
    @StoredTag(0x33e6b014)
    record SetLoadStall(long runId, Stall stall) implements Command {}

    /** Carries a part of a larger command; see {@link CommandParts}. */
    @StoredTag(0x19c8f25a)
    record AddPart(String sha256, int index, int partCount, byte[] content) implements Command {}

    /** Replaces by a durable page of the {@link RunCatalog} those runs that are unchanged since {@code readSequence}. */
    @StoredTag(5)
    record StoreRuns(long readSequence, BlobRef blob, Set<Long> runIds) implements Command {}

    /** Records the {@link RunCatalog.Page#requestHashes} of a page that an earlier format version stored. */
    @StoredTag(0x4f2a86d1)
    record IndexPage(BlobRef blob, Set<Integer> requestHashes) implements Command {}

    /** Deletes the run of {@code entry} from its page, which need not be readable, and appends {@code entry} to the audit log. */
    @StoredTag(0x2c97e4b8)
    record DeleteStoredRun(AuditEntry entry) implements Command {}

    /** Replaces {@link ClusterState#missingSecondsByBlob}. */
    @StoredTag(0x71d05c3e)
    record SetMissingBlobs(Map<Integer, Integer> missingSecondsByBlob) implements Command {}

    /** Moves {@code runs} back into the commit log, if the page {@code blob} still has their current records. */
    @StoredTag(6)
    record RestoreRuns(BlobRef blob, List<RunRecord> runs) implements Command {}

    /** Applies {@code commands} in order, with no other command between them. */
    @StoredTag(7)
    record Batch(List<Command> commands) implements Command {}

    /** Adds a token, or replaces the one with its id, and appends {@code entry} to the audit log. */
    @StoredTag(0x3c8e51a7)
    record PutToken(UserToken token, AuditEntry entry) implements Command {}

    /** Removes a token, and appends {@code entry} to the audit log. */
    @StoredTag(0x66b2d94f)
    record RevokeToken(String tokenId, AuditEntry entry) implements Command {}

    /** Moves all work off a worker, or lets it take work again. */
    @StoredTag(0x43561d72)
    record SetDrained(String workerName, boolean isDrained) implements Command {}

    /** Adds workers to the {@link WorkerRegistry}, or changes their machines. */
    @StoredTag(0x5d3a91c4)
    record RegisterWorkers(List<WorkerRecord> workers) implements Command {}

    /** Invalidates earlier reads of {@code key}, for a request whose effect the state already has. */
    @StoredTag(0x2b6e07f9)
    record AdvanceFence(FenceKey key) implements Command {}

    /** Starts a queued run on the named workers. */
    @StoredTag(0xca45130d)
    record AdmitRun(long runId, List<String> workerNames) implements Command {}

    /** Changes the priority of an unfinished run. */
    @StoredTag(8)
    record SetPriority(long runId, Priority priority) implements Command {}

    /** Accompanies an {@link AdmitRun} or a {@link SetSuspension}, if {@code expectedEpoch} is current. */
    @StoredTag(9)
    record SetAdmission(long runId, int expectedEpoch, Admission admission) implements Command {}

    /** Applies {@code command}, and appends {@code entry} to the audit log if that changes the entry's run. */
    @StoredTag(10)
    record Audited(AuditEntry entry, Command command) implements Command {}

    /** Pre-empts or resumes a live run under the next epoch, if {@code expectedEpoch} is current. */
    @StoredTag(2)
    record SetSuspension(long runId, int expectedEpoch, Lifecycle.Suspension suspension, RunEvent event)
            implements Command {}

    /**
     * Gives a live run to {@code coordinator} under the next epoch, if {@code expectedEpoch} is current.
     *
     * @param events added to the run's events in that case
     */
    @StoredTag(0x8e2ac289)
    record AssignRun(long runId, int expectedEpoch, NodeIdentity coordinator, List<RunEvent> events)
            implements Command {
        public AssignRun(long runId, int expectedEpoch, NodeIdentity coordinator) {
            this(runId, expectedEpoch, coordinator, List.of());
        }

        /** Records an event at {@code epochMillis} if {@code run} has a coordinator. */
        public static AssignRun createForRun(
                RunRecord run, NodeIdentity coordinator, boolean isOwnerLive, long epochMillis) {
            List<RunEvent> events = run.ownership().coordinator().stream()
                    .map(previous -> run.createEvent(
                            epochMillis,
                            isOwnerLive ? RunEvent.Type.REASSIGNMENT : RunEvent.Type.FAILOVER,
                            "from " + previous.name() + " to " + coordinator.name()))
                    .toList();
            return new AssignRun(run.id(), run.ownership().epoch(), coordinator, events);
        }
    }

    /** Applies changes from the run's coordinator, if {@code epoch} is current and {@code sequence} is new. */
    @StoredTag(0x4c657dc4)
    record UpdateRun(long runId, int epoch, long sequence, List<RunChange> changes) implements Command {}

    /** Has the leader update the run's archive at {@code url}. An absent {@code intervalSeconds} keeps the present one. */
    @StoredTag(0x6a1c93e5)
    record RequestArchive(long runId, String url, OptionalInt intervalSeconds) implements Command {}

    /** Ends the updates of the run's archive at {@code url}, whose files stay. */
    @StoredTag(0x1b74d0a9)
    record DetachArchive(long runId, String url) implements Command {}

    /** Reports an update of the run's archive at {@code url}. {@code extent} is absent if it has failed. */
    @StoredTag(0x58e2b61d)
    record RecordArchive(long runId, String url, RunArchives.Attempt attempt, Optional<RunArchives.Extent> extent)
            implements Command {}

    /**
     * Like {@link SubmitRun}, for the content of an {@link ArchivedRun} whose blobs are already replicated.
     *
     * @param lifecycle unless it is retired, the run is queued and continues after its last tick
     */
    @StoredTag(0x37f90c42)
    record ImportRun(
            String requestId,
            long epochMillis,
            int machineCount,
            RunLabels labels,
            RunArchives.Source source,
            RunSpec spec,
            Lifecycle lifecycle,
            Progress progress,
            Artifacts artifacts)
            implements Command {}

    /** Registers a snapshot from the archive of a live run, whose blobs are already replicated. */
    @StoredTag(0x4d05e7b3)
    record AddArchivedSnapshot(long runId, Artifacts.Snapshot snapshot) implements Command {}

    @StoredTag(0x62d7f01b)
    record ChangeSweep(SweepChange change) implements Command {}
}
