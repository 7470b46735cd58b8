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
        Artifacts artifacts,
        Activity activity,
        long changeSequence,
        RunArchives archives) {

    /** Above this size a run pauses until its tick summaries and snapshot manifests have been stored in blobs. */
    public static final long MAX_SIZE_BYTES = 128L << 20;

    public RunRecord(
            long id,
            Submission submission,
            Lifecycle lifecycle,
            Ownership ownership,
            Progress progress,
            Artifacts artifacts,
            Activity activity) {
        this(id, submission, lifecycle, ownership, progress, artifacts, activity, 0, RunArchives.NONE);
    }

    static RunRecord createQueued(long id, Submission submission, Progress progress, Artifacts artifacts) {
        return new RunRecord(
                id,
                submission,
                Lifecycle.QUEUED,
                Ownership.NONE,
                progress,
                artifacts,
                Activity.createEmpty(submission.spec().getShardCount()));
    }

    public RunSpec getSpec() {
        return submission.spec();
    }

    /** Returns the approximate encoded size. */
    public long estimateSizeBytes() {
        return EncodedSizes.estimateRunBytes(this);
    }

    public TickHistory getHistory() {
        return progress.history();
    }

    public RunBlobs listBlobs() {
        return new RunBlobs(
                id,
                getSpec().listModelJars(),
                getSpec().listScenarioFiles(),
                getHistory().storedSegments().stream()
                        .map(TickHistory.Segment::blob)
                        .toList(),
                artifacts.snapshots().stream().map(Artifacts.Snapshot::getFiles).toList(),
                artifacts.outputParts().stream().map(Artifacts.OutputPart::blob).toList(),
                getTrustedArtifacts().outputParts().stream()
                        .map(Artifacts.OutputPart::blob)
                        .toList(),
                isReproducible(),
                OutputCoverage.findDefect(this).isPresent(),
                listRestorableSnapshotTicks().stream()
                        .map(tick -> artifacts.findSnapshot(tick).map(Artifacts.Snapshot::getFiles))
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

    /** Returns the artifacts without the snapshots and rows of suspect ticks. */
    public Artifacts getTrustedArtifacts() {
        return artifacts.truncateAfter(getLastTrustedTick());
    }

    /** Returns the last trusted tick through which every tick was executed twice, or -1. */
    public int getVerifiedTick() {
        RunSpec spec = getSpec();
        int lastTick = getLastTrustedTick();
        int recordedTick = Math.min(lastTick, progress.verifiedTickCount() - 1);
        return spec.getPolicy().verifiesBeforeCommit() && recordedTick >= spec.getForkTick()
                ? lastTick
                : Math.max(recordedTick, spec.findVerifiedTick(lastTick));
    }

    /** Returns the id of the run, this one or an ancestor, that executed {@code tick}. */
    public long getExecutingRunId(int tick) {
        Ancestors ancestors = getSpec().ancestors();
        int index = ancestors.findIndex(tick);
        return index == ancestors.getCount()
                ? id
                : ancestors.origins().get(index).executingRunId();
    }

    /** Returns the last tick up to which the artifacts hold every output row. */
    public int getOutputTick() {
        boolean isSealed = progress.frontier()
                .filter(frontier -> frontier.lastOutputTick() <= artifacts.sealedTick())
                .isPresent();
        return isSealed ? getCommittedTick() : artifacts.sealedTick();
    }

    /** Returns whether {@code shard} did not execute the last committed tick, or the run is retired. */
    public boolean isSleeping(int shard) {
        return progress.frontier()
                .filter(Frontier::isResident)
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

    public List<Artifacts.Snapshot> listAutomaticSnapshots() {
        return artifacts.listAutomaticSnapshots(getSpec());
    }

    public RunRecord removeAutomaticSnapshots() {
        return withArtifacts(artifacts.removeAll(listAutomaticSnapshots().stream()));
    }

    @SuppressWarnings("ReferenceEquality") // A command without effect returns the same instance.
    public RunRecord withSpec(RunSpec value) {
        return value == getSpec() ? this : withSubmission(submission.withSpec(value));
    }

    RunRecord withSubmission(Submission value) {
        return new RunRecord(id, value, lifecycle, ownership, progress, artifacts, activity, 0, archives);
    }

    RunRecord withLifecycle(Lifecycle value) {
        return new RunRecord(id, submission, value, ownership, progress, artifacts, activity, 0, archives);
    }

    RunRecord withOwnership(Ownership value) {
        return new RunRecord(id, submission, lifecycle, value, progress, artifacts, activity, 0, archives);
    }

    RunRecord withProgress(Progress value) {
        return new RunRecord(id, submission, lifecycle, ownership, value, artifacts, activity, 0, archives);
    }

    RunRecord withArtifacts(Artifacts value) {
        return new RunRecord(id, submission, lifecycle, ownership, progress, value, activity, 0, archives);
    }

    RunRecord withActivity(Activity value) {
        return new RunRecord(id, submission, lifecycle, ownership, progress, artifacts, value, 0, archives);
    }

    RunRecord withArchives(RunArchives value) {
        return new RunRecord(id, submission, lifecycle, ownership, progress, artifacts, activity, 0, value);
    }

    RunRecord withHistory(TickHistory value) {
        return withProgress(progress.withHistory(value));
    }

    RunRecord withChangeSequence(long value) {
        return new RunRecord(id, submission, lifecycle, ownership, progress, artifacts, activity, value, archives);
    }
}
