package io.tickgraph.protocol.run.archive;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.RunTiming;
import io.tickgraph.protocol.blob.BlobLocations;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.Jobs;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Turns committed output rows and states into replicated blobs, and ends the run when nothing is left to save. */
public final class Archiver {

    /** Executors keep unsealed rows on the heap and in their checkpoints. */
    private static final long SEAL_BYTES_PER_WORKER = 16L << 20;

    /** A worker holds two backups, and replaced ones until they are collected. They must not cause disk pressure. */
    private static final int BACKUP_FREE_DISK_FACTOR = 32;

    private final Environment environment;
    private final RunUpdateProposer proposer;
    private final RunSpec spec;
    private final TickWindow window;
    private final Jobs jobs;
    private final BlobLocations locations;
    private final NodeDirectory directory;
    private final Step sealing = new Step();
    private final Step snapshotting = new Step();
    private final Step backingUp = new Step();
    private final BackupSchedule backups;
    private long lastSealNanos;
    private long sealedOutputBytes;
    private int skippedSnapshotTick = -1;
    private Verification verification = Verification.NOT_STARTED;
    private long verificationStartNanos;

    /** The check of all states and graph copies that precedes the end of a run. */
    private enum Verification {
        NOT_STARTED,
        RUNNING,
        PASSED
    }

    /** An activity that is busy from the start of its job until its change is applied. */
    private final class Step {
        private boolean isRunning;
        private long updateSequence;

        boolean isIdle() {
            return !isRunning && proposer.isApplied(updateSequence);
        }

        void startJob(Job job, Frontier frontier, Function<List<Report.StoredBlob>, Optional<RunChange>> toChange) {
            startJob(job, frontier, () -> {}, toChange);
        }

        /** {@code onStored} is called before the blobs are replicated. */
        void startJob(
                Job job,
                Frontier frontier,
                Runnable onStored,
                Function<List<Report.StoredBlob>, Optional<RunChange>> toChange) {
            isRunning = true;
            jobs.startJob(job, frontier, results -> {
                onStored.run();
                List<Report.StoredBlob> stored = results.stream()
                        .flatMap(result -> result.blobs().stream())
                        .toList();
                List<BlobRef> blobs = listBlobs(stored);
                locations.replicateBlobs(blobs, job instanceof Job.StoreSnapshot, isReplicated -> {
                    isRunning = false;
                    if (isReplicated || blobs.stream().allMatch(Archiver.this::hasRequiredCopies)) {
                        toChange.apply(stored).ifPresent(change -> updateSequence = proposer.addChange(change));
                    }
                });
            });
        }
    }

    public Archiver(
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
        backups = new BackupSchedule(proposer.getRun());
        lastSealNanos = environment.getNanos();
    }

    /** Returns whether the barrier must wait for a snapshot, or for the unsealed rows to shrink. */
    public boolean blocksRelease() {
        int completedTick = window.getCompleted().tick();
        return needsSnapshot(completedTick) || backups.isSelected(completedTick) || getUnsealedFraction() > 6;
    }

    /**
     * Starts the jobs that are due, and adds the changes that end the run. Called when no update is in flight.
     *
     * @param isAudited whether the final audit has finished
     * @param stalledNanos for how long the run has been paused for a shortage
     */
    public void startDueJobs(boolean isAudited, long stalledNanos) {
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
                keepsOutputs() && committed.lastOutputTick() > run.archive().sealedTick();
        if (hasUnsealedRows && sealing.isIdle() && (isAtEnd || !run.lifecycle().acceptsCommits() || isSealDue())) {
            sealOutputs(committed);
        } else if (!hasUnsealedRows) {
            sealedOutputBytes = window.getCommittedOutputBytes();
        }
        boolean lacksSnapshot = phase != RunState.CANCELLED && needsSnapshot(committed.tick());
        if (lacksSnapshot && snapshotting.isIdle() && (!isAtEnd || phase == RunState.COMPLETED)) {
            storeSnapshot(committed);
        }
        if (!run.isInternal()) {
            advanceBackup(run, committed);
        }
        boolean isCompleting = isAtEnd && run.lifecycle().acceptsCommits();
        boolean isCancelledWithTicks = phase == RunState.CANCELLED && committed.tick() >= 0;
        if ((isCompleting || isCancelledWithTicks) && verification == Verification.NOT_STARTED) {
            verification = Verification.RUNNING;
            verificationStartNanos = environment.getNanos();
            jobs.startJob(new Job.VerifyState(), committed, _ -> verification = Verification.PASSED);
        }
        if (isCompleting && verification == Verification.PASSED && !hasUnsealedRows && isAudited) {
            proposer.addChange(new RunChange.Complete());
        }
        RunTiming timing = environment.getSettings().run();
        // A run may have been cancelled because its model never returns.
        boolean awaitsVerification = verification == Verification.RUNNING
                && environment.getNanos() - verificationStartNanos < timing.cancellationTimeoutNanos();
        boolean isAbandoned = !run.isInternal() && stalledNanos > timing.retirementTimeoutNanos();
        if (phase.isTerminal() && ((!hasUnsealedRows && !lacksSnapshot && !awaitsVerification) || isAbandoned)) {
            proposer.addChange(new RunChange.Retire());
        }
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

    private static List<BlobRef> listBlobs(List<Report.StoredBlob> stored) {
        return stored.stream().map(Report.StoredBlob::blob).toList();
    }

    private boolean keepsOutputs() {
        return !proposer.getRun().isInternal() || proposer.getRun().submission().hasGoal(Submission.Goal.OUTPUTS);
    }

    private boolean needsSnapshot(int tick) {
        return (tick == spec.finalTick() || spec.snapshotTicks().contains(tick))
                && tick != skippedSnapshotTick
                && !proposer.getRun().submission().hasGoal(Submission.Goal.OUTPUTS)
                && proposer.getRun().archive().findSnapshot(tick).isEmpty();
    }

    private double getUnsealedFraction() {
        return (double) (window.getCommittedOutputBytes() - sealedOutputBytes)
                / SEAL_BYTES_PER_WORKER
                / Math.max(1, proposer.getRun().activity().workerNames().size());
    }

    /** The interval grows with the number of parts, so that a long run does not accumulate many small ones. */
    private boolean isSealDue() {
        long intervalNanos = environment.getSettings().run().sealIntervalNanos()
                + proposer.getRun().archive().outputParts().size() * 100L * MILLISECOND_NANOS;
        return environment.getNanos() - lastSealNanos >= intervalNanos || getUnsealedFraction() >= 1;
    }

    private void sealOutputs(Frontier committed) {
        lastSealNanos = environment.getNanos();
        int firstTick = proposer.getRun().archive().sealedTick() + 1;
        long outputBytes = window.getCommittedOutputBytes();
        int lastTick = spec.limitToScenario(firstTick, committed.tick());
        sealing.startJob(new Job.StoreOutputs(firstTick, lastTick), committed, parts -> {
            sealedOutputBytes = outputBytes;
            return Optional.of(new RunChange.SealOutputs(
                    firstTick,
                    lastTick,
                    listBlobs(parts),
                    parts.stream().map(Report.StoredBlob::tableName).toList()));
        });
    }

    private void advanceBackup(RunRecord run, Frontier committed) {
        int completedTick = window.getCompleted().tick();
        backups.checkTimeout(completedTick, environment.getNanos());
        if (!backingUp.isIdle() || !run.lifecycle().acceptsCommits()) {
            return;
        }
        if (backups.isSelected(committed.tick())) {
            backingUp.startJob(
                    new Job.StoreSnapshot(),
                    committed,
                    backups::clearSelection,
                    blobs -> blobs.size() < committed.shards().size()
                            ? Optional.empty()
                            : Optional.of(new RunChange.AddSnapshot(
                                    new Archive.Snapshot(committed, listBlobs(blobs), true))));
        } else if (!needsSnapshot(completedTick + 1)) {
            backups.selectTickIfDue(run, completedTick, window.getLastTickLogBytes(), this::canStoreBackup);
        }
    }

    /** A new backup replaces the oldest, so the latest must have reached the coordinators, unless it is lost. */
    private boolean canStoreBackup(long sizeBytes) {
        RunRecord run = proposer.getRun();
        List<Archive.Snapshot> stored = run.archive().listBackups();
        return (stored.isEmpty()
                        || stored.getLast().shards().stream().allMatch(this::hasCopyOnCoordinator)
                        || stored.getLast().hasMissingBlob(locations::isMissing))
                && run.activity().workerNames().stream()
                        .flatMap(name -> directory.findWorker(name).stream())
                        .allMatch(worker -> worker.capacity().freeDiskBytes() / BACKUP_FREE_DISK_FACTOR > sizeBytes);
    }

    private boolean hasCopyOnCoordinator(BlobRef blob) {
        return locations.getHolderNames(blob).stream()
                .anyMatch(name -> directory.findWorker(name).isEmpty());
    }

    private void storeSnapshot(Frontier committed) {
        snapshotting.startJob(new Job.StoreSnapshot(), committed, blobs -> {
            if (blobs.size() < committed.shards().size()) {
                skippedSnapshotTick = committed.tick();
                return Optional.empty();
            }
            return Optional.of(new RunChange.AddSnapshot(new Archive.Snapshot(committed, listBlobs(blobs))));
        });
    }
}
