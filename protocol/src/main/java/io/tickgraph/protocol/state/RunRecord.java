package io.tickgraph.protocol.state;

import java.util.List;

/**
 * Everything that the commit log holds about one run.
 *
 * @param changeSequence the sequence of the last command that changed the run; {@link ClusterState} sets it
 */
public record RunRecord(
        long id,
        Submission submission,
        Lifecycle lifecycle,
        Ownership ownership,
        Progress progress,
        Archive archive,
        Activity activity,
        long changeSequence) {

    /** Above this size a run pauses until its tick summaries have been stored in blobs. */
    public static final long MAX_SIZE_BYTES = 128L << 20;

    private static final long BYTES_PER_EVENT_OR_SHARD = 80;

    public RunRecord(
            long id,
            Submission submission,
            Lifecycle lifecycle,
            Ownership ownership,
            Progress progress,
            Archive archive,
            Activity activity) {
        this(id, submission, lifecycle, ownership, progress, archive, activity, 0);
    }

    static RunRecord createQueued(long id, Submission submission, Progress progress, Archive archive) {
        return new RunRecord(
                id,
                submission,
                Lifecycle.QUEUED,
                Ownership.NONE,
                progress,
                archive,
                Activity.createEmpty(submission.spec().getShardCount()));
    }

    public RunSpec getSpec() {
        return submission.spec();
    }

    /** Returns the approximate encoded size. */
    public long estimateSizeBytes() {
        long entryCount = archive.outputParts().size()
                + activity.events().size()
                + (2L + archive.snapshots().size()) * getSpec().getShardCount();
        return entryCount * BYTES_PER_EVENT_OR_SHARD
                + submission.labels().source().estimateSizeBytes()
                + getHistory().estimateResidentBytes()
                + getSpec().listLineage().stream()
                        .mapToLong(spec -> (long) spec.scenarioJson().length()
                                + spec.globalPlan().length
                                + spec.resultSchema().length)
                        .sum();
    }

    public TickHistory getHistory() {
        return progress.history();
    }

    public RunBlobs listBlobs() {
        return new RunBlobs(
                id,
                getSpec().listModelJars(),
                getHistory().storedSegments().stream()
                        .map(TickHistory.Segment::blob)
                        .toList(),
                archive.snapshots().stream().map(Archive.Snapshot::shards).toList(),
                archive.outputParts().stream().map(Archive.OutputPart::blob).toList(),
                getTrustedArchive().outputParts().stream()
                        .map(Archive.OutputPart::blob)
                        .toList(),
                isReproducible(),
                OutputCoverage.findDefect(this).isPresent(),
                listRestorableSnapshotTicks().stream()
                        .map(tick -> archive.findSnapshot(tick).map(Archive.Snapshot::shards))
                        .toList());
    }

    /** Returns whether a recomputation can be relied on to restore any committed state. */
    public boolean isReproducible() {
        return !lifecycle.hasFailure()
                && lifecycle.recomputesOutputs()
                && getSpec().isReproducible();
    }

    /** Returns the committed {@code snapshot_ticks} that a retired run has executed itself, if it can recompute them. */
    public List<Integer> listRestorableSnapshotTicks() {
        List<Integer> ticks = getSpec().snapshotTicks().stream()
                .filter(tick -> tick > getSpec().getForkTick() && tick <= getCommittedTick())
                .toList();
        return ticks.isEmpty() || (lifecycle.isRetired() && isReproducible()) ? ticks : List.of();
    }

    /**
     * Returns whether the run was retired before its last output rows were stored, so that the leader must recompute them.
     * Those of a {@code FAILED} run, or of one with suspect ticks, are recomputed only on request, since most are never read.
     */
    public boolean lacksOutputs() {
        return lifecycle.phase() != RunState.FAILED
                && lifecycle.recomputesOutputs()
                && OutputCoverage.findUnsealedEnd(this).isPresent();
    }

    /** Returns the last committed tick, or -1. */
    public int getCommittedTick() {
        return progress.history().getLastTick();
    }

    /** Returns the last committed tick that is not suspect, or -1. No later tick may be shown as a result. */
    public int getLastTrustedTick() {
        return Math.min(getCommittedTick(), lifecycle.firstSuspectTick().orElse(Integer.MAX_VALUE) - 1);
    }

    /** Returns the archive without the snapshots and rows of suspect ticks. */
    public Archive getTrustedArchive() {
        return archive.truncateAfter(getLastTrustedTick());
    }

    /** Returns the last trusted tick through which every tick was executed twice, or -1. */
    public int getVerifiedTick() {
        RunSpec spec = getSpec();
        int lastTick = getLastTrustedTick();
        int recordedTick = Math.min(lastTick, progress.verifiedTickCount() - 1);
        return spec.executesTwice() && recordedTick >= spec.getForkTick()
                ? lastTick
                : Math.max(recordedTick, spec.findVerifiedTick(lastTick));
    }

    /** Returns the id of the run, this one or an ancestor, that executed {@code tick}. */
    public long getExecutingRunId(int tick) {
        return getSpec().listLineage().stream()
                .flatMap(spec -> spec.origin().stream())
                .takeWhile(origin -> tick <= origin.tick())
                .mapToLong(RunSpec.Origin::executingRunId)
                .reduce(id, (_, ancestorId) -> ancestorId);
    }

    /** Returns the last tick up to which the archive holds every output row. */
    public int getOutputTick() {
        boolean isSealed = progress.frontier()
                .filter(frontier -> frontier.lastOutputTick() <= archive.sealedTick())
                .isPresent();
        return isSealed ? getCommittedTick() : archive.sealedTick();
    }

    /** Returns whether {@code shard} did not execute the last committed tick, or the run is retired. */
    public boolean isSleeping(int shard) {
        return progress.frontier()
                .map(frontier -> frontier.getPosition(shard).tick() < frontier.tick())
                .orElse(lifecycle.isRetired());
    }

    public boolean isInternal() {
        return submission.recomputation().isPresent();
    }

    boolean isRecomputationOf(long runId) {
        return submission
                .recomputation()
                .filter(purpose -> purpose.targetRunId() == runId)
                .isPresent();
    }

    /** Returns whether this is a fork that cannot start until its snapshot has been recomputed. */
    public boolean isAwaitingSnapshot() {
        return lifecycle.phase() == RunState.QUEUED
                && getCommittedTick() >= 0
                && progress.frontier().isEmpty();
    }

    /** A run that was submitted while machines were still starting must not keep the weaker guarantee. */
    RunRecord raiseReplicaCount(int machineCount) {
        int replicaCount = Math.clamp(machineCount, submission.replicaCount(), Submission.FULL_REPLICA_COUNT);
        return withSubmission(submission.withReplicaCount(replicaCount));
    }

    /** Returns an event of the whole run at its committed tick. */
    RunEvent createEvent(long epochMillis, RunEvent.Type type, String detail) {
        return new RunEvent(epochMillis, type, -1, getCommittedTick(), getCommittedTick(), "", detail);
    }

    public List<Archive.Snapshot> listAutomaticSnapshots() {
        return archive.listAutomaticSnapshots(getSpec());
    }

    public RunRecord removeAutomaticSnapshots() {
        return withArchive(archive.removeAll(listAutomaticSnapshots().stream()));
    }

    RunRecord withSubmission(Submission value) {
        return new RunRecord(id, value, lifecycle, ownership, progress, archive, activity);
    }

    RunRecord withLifecycle(Lifecycle value) {
        return new RunRecord(id, submission, value, ownership, progress, archive, activity);
    }

    RunRecord withOwnership(Ownership value) {
        return new RunRecord(id, submission, lifecycle, value, progress, archive, activity);
    }

    RunRecord withProgress(Progress value) {
        return new RunRecord(id, submission, lifecycle, ownership, value, archive, activity);
    }

    RunRecord withArchive(Archive value) {
        return new RunRecord(id, submission, lifecycle, ownership, progress, value, activity);
    }

    RunRecord withActivity(Activity value) {
        return new RunRecord(id, submission, lifecycle, ownership, progress, archive, value);
    }

    RunRecord withHistory(TickHistory value) {
        return withProgress(progress.withHistory(value));
    }

    RunRecord withChangeSequence(long value) {
        return new RunRecord(id, submission, lifecycle, ownership, progress, archive, activity, value);
    }
}
