package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Turns committed output rows and states into replicated blobs, and ends the run when nothing is left to save. */
final class Archiver {
    private static final long MIN_SEAL_INTERVAL_NANOS = 2 * SECOND_NANOS;

    /** Executors keep unsealed rows on the heap and in their checkpoints. */
    private static final long SEAL_BYTES_PER_WORKER = 16L << 20;

    /** A run that has ended and stays paused this long is retired without its snapshot, which can be recomputed. */
    private static final long RETIREMENT_TIMEOUT_NANOS = 60 * SECOND_NANOS;

    private final Planning planning;
    private final RunLedger ledger;
    private final TickWindow window;
    private final Jobs jobs;
    private final PlacementPlanner planner;
    private final Step sealing = new Step();
    private final Step snapshotting = new Step();
    private long lastSealNanos;
    private long sealedOutputBytes;
    private int skippedSnapshotTick = -1;
    private boolean isVerifying;
    private boolean isVerified;

    /** An activity that is busy from the start of its job until its change is applied. */
    private final class Step {
        private boolean isRunning;
        private long updateSequence;

        boolean isIdle() {
            return !isRunning && ledger.isApplied(updateSequence);
        }

        void startJob(Job job, Frontier frontier, Function<List<BlobRef>, Optional<RunChange>> toChange) {
            isRunning = true;
            jobs.startJob(job, frontier, results -> {
                List<BlobRef> blobs = results.stream()
                        .flatMap(result -> result.blob().stream())
                        .toList();
                ledger.services.blobs().replicateBlobs(blobs, job instanceof Job.StoreSnapshot, isReplicated -> {
                    isRunning = false;
                    if (isReplicated || blobs.stream().allMatch(Archiver.this::hasRequiredCopies)) {
                        toChange.apply(blobs).ifPresent(change -> updateSequence = ledger.addChange(change));
                    }
                });
            });
        }
    }

    Archiver(Planning planning, Jobs jobs, PlacementPlanner planner) {
        this.planning = planning;
        this.jobs = jobs;
        this.planner = planner;
        ledger = planning.ledger();
        window = planning.window();
        lastSealNanos = ledger.getNanos();
    }

    /** Returns whether the barrier must wait for a snapshot, or for the unsealed rows to shrink. */
    boolean blocksRelease() {
        return needsSnapshot(window.getCompleted().tick()) || getUnsealedFraction() > 6;
    }

    /** Starts the jobs that are due, and adds the changes that end the run. Called when no update is in flight. */
    void startDueJobs() {
        RunRecord run = ledger.run;
        Frontier committed = window.getCommitted();
        RunState phase = run.lifecycle().phase();
        boolean isAtEnd = committed.tick() == ledger.spec.finalTick();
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
        if (isAtEnd && run.lifecycle().acceptsCommits()) {
            if (!isVerifying) {
                isVerifying = true;
                jobs.startJob(new Job.VerifyState(), committed, _ -> isVerified = true);
            } else if (isVerified && !hasUnsealedRows && planner.auditor.isFinished()) {
                ledger.addChange(new RunChange.Complete());
            }
        }
        boolean isAbandoned = !run.isInternal() && planner.stalls.getStalledNanos() > RETIREMENT_TIMEOUT_NANOS;
        if (phase.isTerminal() && ((!hasUnsealedRows && !lacksSnapshot) || isAbandoned)) {
            ledger.addChange(new RunChange.Retire());
        }
    }

    /** A blob that can be recomputed must not hold up the run because a third machine has no room for it. */
    private boolean hasRequiredCopies(BlobRef blob) {
        return ledger.services.blobs().getHolderNames(blob).stream()
                        .flatMap(name -> ledger.services.directory().findWorker(name).stream())
                        .map(worker -> worker.identity().machine())
                        .distinct()
                        .count()
                >= ledger.run.submission().getRequiredCopyCount();
    }

    private boolean keepsOutputs() {
        return !ledger.run.isInternal() || ledger.run.submission().hasGoal(Submission.Goal.OUTPUTS);
    }

    private boolean needsSnapshot(int tick) {
        return (tick == ledger.spec.finalTick() || ledger.spec.snapshotTicks().contains(tick))
                && tick != skippedSnapshotTick
                && !ledger.run.submission().hasGoal(Submission.Goal.OUTPUTS)
                && ledger.run.archive().findSnapshot(tick).isEmpty();
    }

    private double getUnsealedFraction() {
        return (double) (window.getCommittedOutputBytes() - sealedOutputBytes)
                / SEAL_BYTES_PER_WORKER
                / Math.max(1, planning.links().getAll().size());
    }

    /** The interval grows with the number of parts, so that a long run does not accumulate many small ones. */
    private boolean isSealDue() {
        long intervalNanos =
                MIN_SEAL_INTERVAL_NANOS + ledger.run.archive().outputParts().size() * 100L * MILLISECOND_NANOS;
        return ledger.getNanos() - lastSealNanos >= intervalNanos || getUnsealedFraction() >= 1;
    }

    private void sealOutputs(Frontier committed) {
        lastSealNanos = ledger.getNanos();
        int firstTick = ledger.run.archive().sealedTick() + 1;
        long outputBytes = window.getCommittedOutputBytes();
        int lastTick = ledger.spec.limitToScenario(firstTick, committed.tick());
        sealing.startJob(new Job.StoreOutputs(firstTick, lastTick), committed, parts -> {
            sealedOutputBytes = outputBytes;
            return Optional.of(new RunChange.SealOutputs(firstTick, lastTick, parts));
        });
    }

    private void storeSnapshot(Frontier committed) {
        snapshotting.startJob(new Job.StoreSnapshot(), committed, blobs -> {
            if (blobs.size() < committed.shards().size()) {
                skippedSnapshotTick = committed.tick();
                return Optional.empty();
            }
            return Optional.of(new RunChange.AddSnapshot(new Archive.Snapshot(committed, blobs)));
        });
    }
}
