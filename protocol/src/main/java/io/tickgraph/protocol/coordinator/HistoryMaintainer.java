package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.HistoryFile;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.storage.BlobRef;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * On the leader, moves tick summaries out of the commit log as they accumulate. Those of a user's run go to new blobs.
 * Those of a recomputation are compared with its target's blobs, which then replace them.
 */
final class HistoryMaintainer {
    private static final long MAX_SEGMENT_BYTES = 4 << 20;
    private static final int MAX_CONCURRENT_RUN_COUNT = 8;

    /** A run that is not executing keeps this fraction of the resident size, since there may be thousands. */
    private static final int IDLE_RUN_DIVISOR = 16;

    /** A run with more stored history needs a larger disk reserve, so that it pauses before any other run does. */
    private static final long LARGE_HISTORY_BYTES = 64L << 20;

    private final CommitLog<ClusterState, Command> commitLog;
    private final LogBlobs blobs;
    private final long maxResidentBytes;
    private final Predicate<BlobRef> isLost;
    private final Set<Long> busyRunIds = new HashSet<>();

    /** For each recomputation, the last lost blob that its ticks did not reproduce. */
    private final Map<Long, BlobRef> unreproducedBlobsByRun = new HashMap<>();

    HistoryMaintainer(
            CommitLog<ClusterState, Command> commitLog,
            LogBlobs blobs,
            long maxResidentBytes,
            Predicate<BlobRef> isLost) {
        this.commitLog = commitLog;
        this.blobs = blobs;
        this.isLost = isLost;
        this.maxResidentBytes = maxResidentBytes;
    }

    void maintainHistories(ClusterState state) {
        unreproducedBlobsByRun.keySet().removeIf(runId -> state.findRun(runId).isEmpty());
        // Runs with few segments come first, so that those with the most history cannot occupy all slots.
        List<RunRecord> candidates = state.runs().stream()
                .filter(run -> run.isInternal() || exceedsResidentSize(run))
                .sorted(Comparator.comparingInt(
                        run -> run.getHistory().storedSegments().size()))
                .toList();
        for (RunRecord run : candidates) {
            if (busyRunIds.size() < MAX_CONCURRENT_RUN_COUNT && busyRunIds.add(run.id())) {
                state.findTarget(run)
                        .ifPresentOrElse(target -> compareTicks(state, run, target), () -> storeTicks(run));
            }
        }
    }

    private boolean exceedsResidentSize(RunRecord run) {
        return run.getHistory().estimateResidentBytes()
                > maxResidentBytes / (run.lifecycle().isLive() ? 1 : IDLE_RUN_DIVISOR);
    }

    private void storeTicks(RunRecord run) {
        TickHistory history = run.getHistory();
        int firstTick = history.getFirstResidentTick();
        // The number of counters changes only at a fork.
        int lastTick = run.getSpec().limitToScenario(firstTick, history.getLastTick());
        int segmentTickCount = (int) Math.ceilDiv(
                MAX_SEGMENT_BYTES,
                history.getRange(lastTick, lastTick).getFirst().estimateSizeBytes());
        int segmentCount = (lastTick - firstTick) / segmentTickCount + 1;
        boolean isLarge = history.storedSegments().stream()
                        .mapToLong(segment -> segment.blob().sizeBytes())
                        .sum()
                > LARGE_HISTORY_BYTES;
        var results = new TreeMap<Integer, Optional<TickHistory.Segment>>();
        for (int index = 0; index < segmentCount; index++) {
            int fromTick = firstTick + index * segmentTickCount;
            int toTick = fromTick + Math.min(lastTick - fromTick, segmentTickCount - 1);
            blobs.writeBlob(
                    () -> HistoryFile.encodeTicks(run.id(), history.getRange(fromTick, toTick)),
                    LogBlobs.DISK_RESERVE_BYTES * (isLarge ? 4 : 1),
                    result -> {
                        results.put(toTick, result.map(blob -> new TickHistory.Segment(run.id(), blob, toTick)));
                        if (results.size() == segmentCount) {
                            List<TickHistory.Segment> segments = results.values().stream()
                                    .takeWhile(Optional::isPresent)
                                    .map(Optional::orElseThrow)
                                    .toList();
                            finishRun(
                                    run,
                                    segments.isEmpty()
                                            ? Optional.empty()
                                            : Optional.of(new Command.StoreTicks(run.id(), firstTick, segments)));
                        }
                    });
        }
    }

    private void compareTicks(ClusterState state, RunRecord run, RunRecord target) {
        int firstTick = run.getHistory().getFirstResidentTick();
        int lastTick = run.lifecycle().isRetired()
                ? run.getCommittedTick()
                : run.getSpec().finalTick();
        TickHistory.Segment segment = target.getHistory().listSegments(firstTick, lastTick).stream()
                .findFirst()
                .orElse(null);
        if (segment == null || segment.lastTick() > run.getCommittedTick()) {
            finishRun(run, Optional.empty());
            return;
        }
        if (!blobs.containsBlob(segment.blob())) {
            handleMissingSegment(state, run, target, segment);
            return;
        }
        blobs.<Command>readBlob(
                segment.blob(),
                content -> new Command.CompareTicks(
                        new Command.StoreTicks(run.id(), firstTick, List.of(segment)),
                        TickSummary.findMismatch(
                                HistoryFile.decode(content).getRange(firstTick, segment.lastTick()),
                                run.getHistory().getRange(firstTick, segment.lastTick()))),
                command -> finishRun(run, command));
    }

    /**
     * Encodes a lost blob again from the ticks of the recomputation {@code run}. Only the committed summaries give the
     * same SHA-256, so the next comparison finds the blob only if they were reproduced. That is impossible if the blob also
     * had ticks that {@code run} does not execute.
     */
    private void handleMissingSegment(
            ClusterState state, RunRecord run, RunRecord target, TickHistory.Segment segment) {
        int firstTick = run.getHistory().getFirstResidentTick();
        if (blobs.hasReachableCopy(segment.blob())) {
            finishRun(run, Optional.empty());
        } else if (segment.blob().equals(unreproducedBlobsByRun.get(run.id()))) {
            handleUnreproducedSegment(state, run, target, segment);
        } else {
            blobs.writeBlob(
                    () -> HistoryFile.encodeTicks(
                            segment.runId(), run.getHistory().getRange(firstTick, segment.lastTick())),
                    LogBlobs.DISK_RESERVE_BYTES,
                    result -> {
                        if (result.isPresent() && !result.get().equals(segment.blob())) {
                            unreproducedBlobsByRun.put(run.id(), segment.blob());
                        }
                        finishRun(run, Optional.empty());
                    });
        }
    }

    /**
     * A blob with ticks after a fork, with the position hashes of an earlier release, or of format version 1, cannot be encoded again. Its restoration instead stores
     * another blob, if the hashes of the target's snapshot at the segment's last tick verify the recomputed ticks.
     */
    private void handleUnreproducedSegment(
            ClusterState state, RunRecord run, RunRecord target, TickHistory.Segment segment) {
        int firstTick = run.getHistory().getFirstResidentTick();
        int lastTick = segment.lastTick();
        Optional<Artifacts.Snapshot> expected = target.artifacts()
                .findSnapshot(lastTick)
                .filter(_ -> isRestoration(run, segment)
                        && run.submission().recomputation().orElseThrow().firstOutputTick() == firstTick
                        && !run.lifecycle().hasFailure());
        if (expected.isPresent() && !run.lifecycle().isRetired()) {
            finishRun(run, Optional.empty()); // The recomputation is storing its final snapshot.
            return;
        }
        BlobRef manifest = expected.flatMap(snapshot -> snapshot.getFiles().findRequiredManifest())
                .orElse(null);
        if (manifest == null || !blobs.hasReachableCopy(manifest)) {
            replaceSegment(state, run, target, segment, expected.map(Artifacts.Snapshot::frontier));
        } else {
            blobs.readBlob(manifest, content -> SnapshotManifest.decode(content).frontier(), frontier -> {
                if (frontier.isPresent()) {
                    replaceSegment(state, run, target, segment, frontier);
                } else {
                    finishRun(run, Optional.empty());
                }
            });
        }
    }

    private void replaceSegment(
            ClusterState state,
            RunRecord run,
            RunRecord target,
            TickHistory.Segment segment,
            Optional<Frontier> expected) {
        int firstTick = run.getHistory().getFirstResidentTick();
        int lastTick = segment.lastTick();
        if (hasSameFrontier(state, run, expected)) {
            blobs.writeBlob(
                    () -> HistoryFile.encodeTicks(target.id(), run.getHistory().getRange(firstTick, lastTick)),
                    LogBlobs.DISK_RESERVE_BYTES,
                    result -> finishRun(
                            run,
                            result.map(blob -> new Command.ReplaceHistoryBlob(
                                    segment.blob(), new TickHistory.Segment(target.id(), blob, lastTick), firstTick))));
        } else {
            finishRun(run, skipComparison(state, run, target, segment));
        }
    }

    private static boolean isRestoration(RunRecord run, TickHistory.Segment segment) {
        return run.submission().hasGoal(Submission.Goal.HISTORY)
                && segment.lastTick() == run.getSpec().finalTick();
    }

    /**
     * Returns the command that passes over a missing segment, or no value while it may yet be restored. Unless the hashes
     * of the target's frontier verify the result instead, the command fails the recomputation {@code run}.
     */
    private Optional<Command> skipComparison(
            ClusterState state, RunRecord run, RunRecord target, TickHistory.Segment segment) {
        int firstTick = run.getHistory().getFirstResidentTick();
        var replacement = new Command.StoreTicks(run.id(), firstTick, List.of(segment));
        boolean isRestoration = isRestoration(run, segment);
        if (!isRestoration
                && (run.lifecycle().hasFailure()
                        || hasSameFrontier(state, run, target.progress().frontier()))) {
            return Optional.of(new Command.CompareTicks(replacement, OptionalInt.empty()));
        }
        boolean awaitsFrontier = run.submission().hasGoal(Submission.Goal.RECOVERY)
                && !run.lifecycle().isRetired();
        if (!isRestoration
                && (awaitsFrontier || !isLost.test(segment.blob()) || HistoryRestoration.isPending(state, segment))) {
            return Optional.empty();
        }
        return Optional.of(new Command.CompareTicks(
                replacement,
                OptionalInt.empty(),
                "The recomputed ticks " + firstTick + " to " + segment.lastTick()
                        + " cannot be verified: no process has the history blob sha256="
                        + segment.blob().sha256()
                        + ", and it could not be restored. Start a process that has a copy, or submit the run again."));
    }

    private static boolean hasSameFrontier(ClusterState state, RunRecord run, Optional<Frontier> expected) {
        Frontier actual = expected.filter(Frontier::isResident)
                .flatMap(frontier -> run.artifacts().findSnapshot(frontier.tick()))
                .map(Artifacts.Snapshot::frontier)
                .filter(Frontier::isResident)
                .orElse(null);
        return actual != null
                && (state.hasReproduciblePositions(run)
                        ? actual.hasSamePositions(expected.orElseThrow())
                        : actual.hasSameDigests(expected.orElseThrow()));
    }

    private void finishRun(RunRecord run, Optional<Command> command) {
        if (command.isEmpty()) {
            busyRunIds.remove(run.id());
            return;
        }
        commitLog.propose(command.get(), state -> {
            busyRunIds.remove(run.id());
            if (run.isInternal()) {
                state.ifPresent(this::maintainHistories); // Further segments may be waiting for their comparison.
            }
        });
    }
}
