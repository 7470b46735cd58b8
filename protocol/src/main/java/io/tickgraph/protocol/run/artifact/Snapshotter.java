package io.tickgraph.protocol.run.artifact;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.BlobLocations;
import io.tickgraph.protocol.run.tick.Jobs;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a run's snapshots: the automatic ones, those of {@code snapshot_ticks} and the final one. The barrier waits only until
 * each primary has opened a copy-on-write capture. A snapshot is registered once its tick is committed and verified.
 */
final class Snapshotter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Snapshotter.class);

    /** Outlasts a pause of 30 s, after which a former primary reports the blobs that it was writing. */
    private static final long MISSED_SHARD_TIMEOUT_NANOS = 45 * SECOND_NANOS;

    /** The barrier waits for the captures of an automatic snapshot for this long, plus 2% of its interval. */
    private static final long MIN_CAPTURE_TIMEOUT_NANOS = SECOND_NANOS;

    private static final int CAPTURE_TIMEOUT_DIVISOR = 50;

    /** A capture is queued behind its worker's other tasks, so the timeout also includes the mean time of this many ticks. */
    private static final int CAPTURE_TIMEOUT_TICK_COUNT = 2;

    /** Holds the barrier if {@code snapshot_ticks} follow each other faster than their blobs are copied. */
    private static final int MAX_ACTIVE_ATTEMPT_COUNT = 4;

    private static final int NO_TICK = Integer.MIN_VALUE;

    private final Environment environment;
    private final RunUpdateProposer proposer;
    private final RunSpec spec;
    private final TickWindow window;
    private final Jobs jobs;
    private final BlobLocations locations;
    private final SnapshotSchedule schedule;
    private final Predicate<BlobRef> hasRequiredCopies;
    private final List<SnapshotAttempt> attempts = new ArrayList<>();
    private Optional<SnapshotSchedule.Plan> duePlan = Optional.empty();
    private @Nullable SnapshotAttempt lastAutomaticAttempt;
    private int lastAttemptedTick = NO_TICK;

    Snapshotter(
            Environment environment,
            RunUpdateProposer proposer,
            TickWindow window,
            Jobs jobs,
            BlobLocations locations,
            SnapshotSchedule schedule,
            Predicate<BlobRef> hasRequiredCopies) {
        this.environment = environment;
        this.proposer = proposer;
        this.window = window;
        this.jobs = jobs;
        this.locations = locations;
        this.schedule = schedule;
        this.hasRequiredCopies = hasRequiredCopies;
        spec = proposer.getRun().getSpec();
    }

    /** Returns whether the state after the completed tick is still to be captured. */
    boolean blocksRelease() {
        int completedTick = window.getCompleted().tick();
        return needsRequestedAttempt(completedTick)
                || attempts.stream()
                        .anyMatch(attempt -> attempt.getTick() == completedTick
                                && attempt.awaitsCapture()
                                && !hasCaptureTimedOut(attempt));
    }

    /** Returns whether the run must not end yet, because a snapshot of {@code snapshot_ticks} is about to be registered. */
    boolean isStoringRequestedSnapshot() {
        return attempts.stream()
                .anyMatch(attempt -> attempt.plan.isEmpty()
                        && isCommitted(attempt)
                        && !attempt.awaitsCapture()
                        && !attempt.hasMissedShard());
    }

    /** Returns whether the scenario requests a snapshot of {@code tick} that is not registered. */
    boolean lacksRequestedSnapshot(int tick) {
        return (tick == spec.finalTick() || spec.snapshotTicks().contains(tick))
                && !proposer.getRun().submission().hasGoal(Submission.Goal.OUTPUTS)
                && proposer.getRun().artifacts().findSnapshot(tick).isEmpty();
    }

    /** Returns the stored blobs of the snapshots that are not registered yet. */
    List<BlobRef> listPendingBlobs() {
        return attempts.stream()
                .flatMap(attempt -> attempt.listBlobs().stream())
                .toList();
    }

    /** Called before the next tick is released. */
    void handleCompletedTick() {
        int completedTick = window.getCompleted().tick();
        if (lacksRequestedSnapshot(completedTick)) {
            startRequestedAttempt();
        } else if (duePlan.isPresent()) {
            lastAutomaticAttempt = startAttempt(duePlan);
            duePlan = Optional.empty();
        }
    }

    /** Registers the finished snapshots, and plans the next. Called when no update is in flight. */
    void advanceSnapshots() {
        startRequestedAttempt();
        RunRecord run = proposer.getRun();
        if (duePlan.isEmpty()
                && countActiveAttempts() == 0
                && !run.isInternal()
                && run.lifecycle().acceptsCommits()) {
            duePlan = schedule.pollDuePlan(run, hasLastAutomaticAttemptFailed());
        }
        for (SnapshotAttempt attempt : List.copyOf(attempts)) {
            if (attempt.hasEnded() && isSettled(attempt)) {
                if (!proposer.hasLargeSnapshot()) {
                    attempts.remove(attempt);
                    registerSnapshot(attempt);
                }
            } else if (attempt.hasMissedShard()) {
                cancelIfExpired(attempt);
            } else if (attempt.getPhase() == SnapshotAttempt.Phase.WRITING && !attempt.wasInterrupted()) {
                attempt.plan.ifPresent(plan -> schedule.recordWriteTime(plan, getAgeNanos(attempt)));
            }
        }
    }

    /**
     * The leader repairs an under-replicated snapshot when its holders return, whereas unregistered blobs would stay unused
     * until the epoch ends. Only the final one is repeated instead, because its executors keep their state.
     */
    private void registerSnapshot(SnapshotAttempt attempt) {
        Artifacts.Snapshot snapshot = attempt.createSnapshot();
        if (attempt.getTick() != spec.finalTick()
                || attempt.getPhase() == SnapshotAttempt.Phase.REPLICATED
                || snapshot.residentShards().stream().allMatch(hasRequiredCopies)) {
            LOGGER.info(
                    "runId={} stored the snapshot of tick={}: sizeBytes={}, durationMillis={}, {}",
                    proposer.getRun().id(),
                    attempt.getTick(),
                    snapshot.sumSizeBytes(),
                    getAgeNanos(attempt) / MILLISECOND_NANOS,
                    attempt.getPhase());
            proposer.addChange(new RunChange.AddSnapshot(snapshot));
        } else {
            lastAttemptedTick = NO_TICK;
        }
    }

    /** A former primary may be writing a heavy shard for minutes, so an attempt expires only once another has started. */
    private void cancelIfExpired(SnapshotAttempt attempt) {
        if (attempt.getTick() < lastAttemptedTick && getAgeNanos(attempt) > MISSED_SHARD_TIMEOUT_NANOS) {
            attempts.remove(attempt);
            attempt.cancelJob();
        }
    }

    private void startRequestedAttempt() {
        int completedTick = window.getCompleted().tick();
        RunState phase = proposer.getRun().lifecycle().phase();
        if (needsRequestedAttempt(completedTick)
                && (completedTick == spec.finalTick() ? phase == RunState.COMPLETED : phase != RunState.CANCELLED)
                && countActiveAttempts() < MAX_ACTIVE_ATTEMPT_COUNT) {
            startAttempt(Optional.empty());
        }
    }

    private SnapshotAttempt startAttempt(Optional<SnapshotSchedule.Plan> plan) {
        var attempt = new SnapshotAttempt(jobs, locations, window.getCompleted(), plan, environment.getNanos());
        attempts.add(attempt);
        lastAttemptedTick = attempt.getTick();
        return attempt;
    }

    private boolean needsRequestedAttempt(int tick) {
        return tick != lastAttemptedTick && lacksRequestedSnapshot(tick);
    }

    private boolean isCommitted(SnapshotAttempt attempt) {
        return attempt.getTick() <= window.getCommitted().tick();
    }

    private boolean isSettled(SnapshotAttempt attempt) {
        return attempt.getTick()
                <= window.getCommitted().tick() - proposer.getRun().progress().deferredTickCount();
    }

    private boolean hasCaptureTimedOut(SnapshotAttempt attempt) {
        TickTimings timings = proposer.getRun().activity().timings();
        long queueNanos = CAPTURE_TIMEOUT_TICK_COUNT * timings.sumExecutionNanos() / Math.max(1, timings.tickCount());
        return attempt.plan
                .filter(plan -> getAgeNanos(attempt)
                        > MIN_CAPTURE_TIMEOUT_NANOS + queueNanos + plan.intervalNanos() / CAPTURE_TIMEOUT_DIVISOR)
                .isPresent();
    }

    private boolean hasLastAutomaticAttemptFailed() {
        return lastAutomaticAttempt != null
                && (lastAutomaticAttempt.hasMissedShard()
                        || lastAutomaticAttempt.getPhase() == SnapshotAttempt.Phase.UNDER_REPLICATED);
    }

    private long countActiveAttempts() {
        return attempts.stream().filter(attempt -> !attempt.hasMissedShard()).count();
    }

    private long getAgeNanos(SnapshotAttempt attempt) {
        return environment.getNanos() - attempt.startNanos;
    }
}
