package io.tickgraph.protocol.run.artifact;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.RunTiming;
import io.tickgraph.protocol.blob.BlobClaim;
import io.tickgraph.protocol.blob.BlobLocations;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.Jobs;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Turns committed output rows and states into replicated blobs, and ends the run when nothing is left to save. */
public final class ArtifactWriter {

    /** Executors keep unsealed rows on the heap or in spill files, and in their checkpoints. */
    private static final long SEAL_BYTES_PER_WORKER = 6L << 20;

    /** Releases stop above this multiple of {@link #SEAL_BYTES_PER_WORKER}. */
    private static final int MAX_UNSEALED_FRACTION = 16;

    private final Environment environment;
    private final RunUpdateProposer proposer;
    private final RunSpec spec;
    private final TickWindow window;
    private final Jobs jobs;
    private final BlobLocations locations;
    private final NodeDirectory directory;
    private final Snapshotter snapshotter;
    private final UnsealedRowLimit rowLimit = new UnsealedRowLimit();

    /** From the start of a {@link Job.StoreOutputs} until its parts are replicated. */
    private boolean isSealing;

    private List<BlobRef> replicatingParts = List.of();
    private long sealUpdateSequence;
    private long lastSealNanos;
    private long sealedOutputBytes;
    private Verification verification = Verification.NOT_STARTED;
    private long verificationStartNanos;

    /** The check of all states and graph copies that precedes the end of a run. */
    private enum Verification {
        NOT_STARTED,
        RUNNING,
        PASSED
    }

    public ArtifactWriter(
            Environment environment,
            RunUpdateProposer proposer,
            TickWindow window,
            Jobs jobs,
            BlobLocations locations,
            NodeDirectory directory) {
        this.environment = environment;
        this.proposer = proposer;
        this.window = window;
        this.jobs = jobs;
        this.locations = locations;
        this.directory = directory;
        spec = proposer.getRun().getSpec();
        var schedule = new SnapshotSchedule(proposer.getRun(), locations, directory);
        snapshotter =
                new Snapshotter(environment, proposer, window, jobs, locations, schedule, this::hasRequiredCopies);
        lastSealNanos = environment.getNanos();
        environment.schedule(BlobClaim.RENEWAL_INTERVAL_NANOS, () -> renewClaims(Set.of()));
    }

    /** Returns whether the barrier must wait for the captures of a snapshot, or for the unsealed rows to shrink. */
    public boolean blocksRelease() {
        return snapshotter.blocksRelease() || awaitsSeal();
    }

    /** Returns whether the barrier must wait until output rows are sealed. */
    public boolean awaitsSeal() {
        return getUnsealedFraction() > MAX_UNSEALED_FRACTION || computeRowLimitFraction() > 1;
    }

    /** Takes the smallest heap among the workers with replicas. */
    public void setHeapBytes(long heapBytes) {
        rowLimit.setHeapBytes(heapBytes);
    }

    /** Takes the free disk space for one copy of all shards. */
    public void setFreeDiskBytes(long freeBytes) {
        rowLimit.setFreeDiskBytes(freeBytes);
    }

    /** Called when a tick has passed the barrier, before the next is released. */
    public void handleCompletedTick(TickMeasurement measurement) {
        if (keepsOutputs()) {
            rowLimit.addTick(measurement);
        }
        snapshotter.handleCompletedTick();
    }

    /**
     * Starts the jobs that are due, and adds the changes that end the run. Called when no update is in flight.
     *
     * @param isVerified whether all committed ticks are verified, or the final audit of a sampled run has finished
     * @param delaysRetirement whether the logs of an ended run are still needed for that
     * @param stalledNanos for how long the run has been paused for a shortage
     */
    public void startDueJobs(boolean isVerified, boolean delaysRetirement, long stalledNanos) {
        RunRecord run = proposer.getRun();
        Frontier committed = window.getCommitted();
        RunState phase = run.lifecycle().phase();
        if (run.lifecycle().isSuspended()) {
            // Without executors, what is missing can only be recomputed.
            if (phase.isTerminal()) {
                proposer.addChange(new RunChange.Retire());
            }
            return;
        }
        boolean isAtEnd = committed.tick() == spec.finalTick();
        boolean hasUnsealedRows =
                keepsOutputs() && committed.lastOutputTick() > run.artifacts().sealedTick();
        if (hasUnsealedRows
                && !isSealing
                && proposer.isApplied(sealUpdateSequence)
                && (isAtEnd || !run.lifecycle().acceptsCommits() || isSealDue())) {
            sealOutputs(committed);
        } else if (!hasUnsealedRows) {
            sealedOutputBytes = window.getCommittedOutputBytes();
        }
        snapshotter.advanceSnapshots();
        boolean lacksSnapshot = snapshotter.isStoringRequestedSnapshot()
                || (phase == RunState.COMPLETED && snapshotter.lacksRequestedSnapshot(committed.tick()));
        boolean isCompleting = isAtEnd && run.lifecycle().acceptsCommits();
        boolean isCancelledWithTicks = phase == RunState.CANCELLED && committed.tick() >= 0;
        if ((isCompleting || isCancelledWithTicks) && verification == Verification.NOT_STARTED) {
            verification = Verification.RUNNING;
            verificationStartNanos = environment.getNanos();
            jobs.startJob(new Job.VerifyState(), committed, _ -> verification = Verification.PASSED);
        }
        if (isCompleting && verification == Verification.PASSED && !hasUnsealedRows && !lacksSnapshot && isVerified) {
            proposer.addChange(new RunChange.Complete());
        }
        RunTiming timing = environment.getSettings().run();
        // A run may have been cancelled because its model never returns.
        boolean awaitsVerification = verification == Verification.RUNNING
                && environment.getNanos() - verificationStartNanos < timing.cancellationTimeoutNanos();
        boolean isAbandoned = !run.isInternal() && stalledNanos > timing.retirementTimeoutNanos();
        if (phase.isTerminal()
                && ((!hasUnsealedRows && !lacksSnapshot && !awaitsVerification && !delaysRetirement) || isAbandoned)) {
            proposer.addChange(new RunChange.Retire());
        }
    }

    /** Called when the epoch ends, after which no unregistered blob of it can get a reference. */
    public void cancelReplication() {
        locations.cancelReplication(BlobClaim.createFor(jobs.getEpoch()));
    }

    /** Prevents the deletion of blobs whose registration is delayed, as by a pause of the run or by a slow disk. */
    private void renewClaims(Set<BlobRef> previouslyPending) {
        List<BlobRef> pending = Stream.concat(replicatingParts.stream(), snapshotter.listPendingBlobs().stream())
                .toList();
        locations.renewClaim(
                pending.stream().filter(previouslyPending::contains).toList(), BlobClaim.createFor(jobs.getEpoch()));
        environment.schedule(BlobClaim.RENEWAL_INTERVAL_NANOS, () -> renewClaims(Set.copyOf(pending)));
    }

    /** A blob that can be recomputed must not hold up the run because a third machine has no room for it. */
    private boolean hasRequiredCopies(BlobRef blob) {
        return locations.getHolderNames(blob).stream()
                        .flatMap(name -> directory.findWorker(name).stream())
                        .map(worker -> worker.identity().machine())
                        .distinct()
                        .count()
                >= proposer.getRun().submission().getRequiredCopyCount();
    }

    private boolean keepsOutputs() {
        return !proposer.getRun().isInternal() || proposer.getRun().submission().hasGoal(Submission.Goal.OUTPUTS);
    }

    private double getUnsealedFraction() {
        return (double) (window.getCommittedOutputBytes() - sealedOutputBytes)
                / SEAL_BYTES_PER_WORKER
                / Math.max(1, proposer.getRun().activity().workerNames().size());
    }

    private double computeRowLimitFraction() {
        return rowLimit.computeFillFraction(proposer.getRun().artifacts().sealedTick());
    }

    /** The interval grows with the number of parts, so that a long run does not accumulate many small ones. */
    private boolean isSealDue() {
        long intervalNanos = environment.getSettings().run().sealIntervalNanos()
                + proposer.getRun().artifacts().outputParts().size() * 100L * MILLISECOND_NANOS;
        return environment.getNanos() - lastSealNanos >= intervalNanos
                || getUnsealedFraction() >= 1
                || computeRowLimitFraction() > 0.5;
    }

    private void sealOutputs(Frontier committed) {
        lastSealNanos = environment.getNanos();
        int firstTick = proposer.getRun().artifacts().sealedTick() + 1;
        long outputBytes = window.getCommittedOutputBytes();
        int lastTick = spec.limitToScenario(firstTick, committed.tick());
        isSealing = true;
        jobs.startJob(new Job.StoreOutputs(firstTick, lastTick), committed, results -> {
            List<Report.StoredBlob> parts =
                    results.stream().flatMap(result -> result.blobs().stream()).toList();
            List<BlobRef> blobs = parts.stream().map(Report.StoredBlob::blob).toList();
            List<String> tableNames =
                    parts.stream().map(Report.StoredBlob::tableName).toList();
            replicatingParts = blobs;
            locations.replicateBlobs(
                    blobs,
                    /* isSnapshot= */ false,
                    BlobClaim.createFor(jobs.getEpoch()),
                    isReplicated -> {
                        isSealing = false;
                        replicatingParts = List.of();
                        if (isReplicated || blobs.stream().allMatch(this::hasRequiredCopies)) {
                            sealedOutputBytes = outputBytes;
                            sealUpdateSequence = proposer.addChange(
                                    new RunChange.SealOutputs(firstTick, lastTick, blobs, tableNames));
                        }
                    });
        });
    }
}
