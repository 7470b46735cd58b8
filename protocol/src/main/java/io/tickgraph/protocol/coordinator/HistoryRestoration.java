package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.storage.BlobRef;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which lost history blobs are recomputed. The run that stored a blob has all of its ticks. After its
 * deletion, each fork recomputes those that it shares.
 */
final class HistoryRestoration {
    private HistoryRestoration() {}

    /** Selects the first lost blob that {@code run} restores, because the recomputation of a later one may need it. */
    static Optional<Command.Recompute> findRecomputation(ClusterState state, RunRecord run, Predicate<BlobRef> isLost) {
        return findRestoration(state, run, isLost)
                .filter(command -> streamAttempts(state, run, command.tick())
                        .mapToInt(started -> started.getSpec().finalTick())
                        .noneMatch(tick -> tick == command.tick() || tick == getForkTick(run, command.tick())));
    }

    /** Returns whether the lost blob of {@code segment} is being recomputed, or will be. */
    static boolean isPending(ClusterState state, TickHistory.Segment segment) {
        return state.catalog().findPage(segment.runId()).isPresent()
                || state.runs().stream()
                        .anyMatch(run -> findRestoration(state, run, segment.blob()::equals)
                                .isPresent());
    }

    private static boolean isDeleted(ClusterState state, long runId) {
        return state.findRun(runId).isEmpty() && state.catalog().findPage(runId).isEmpty();
    }

    /** A failed recomputation fails a fork that awaits its snapshot, so such a fork leaves shared blobs to others. */
    private static Optional<Command.Recompute> findRestoration(
            ClusterState state, RunRecord run, Predicate<BlobRef> isLost) {
        boolean restoresSharedBlobs = !run.isInternal() && !run.isAwaitingSnapshot();
        int firstTick = 0;
        for (TickHistory.Segment segment : run.getHistory().storedSegments()) {
            // Format version 1 stored the ticks of several scenarios in one blob.
            int lastTick = run.getSpec().limitToScenario(firstTick, segment.lastTick());
            if (isLost.test(segment.blob())
                    && (segment.runId() == run.id() || (restoresSharedBlobs && isDeleted(state, segment.runId())))
                    && !run.lifecycle().isSuspect(lastTick)
                    && streamAttempts(state, run, lastTick).noneMatch(HistoryRestoration::hasFailedTwice)) {
                var purpose = new Submission.Recomputation(run.id(), Submission.Goal.HISTORY, firstTick);
                return Optional.of(new Command.Recompute(purpose, lastTick));
            }
            firstTick = segment.lastTick() + 1;
        }
        return Optional.empty();
    }

    /** Omits the restorations under an earlier scenario than that of {@code tick}, whose failure does not affect it. */
    private static Stream<RunRecord> streamAttempts(ClusterState state, RunRecord run, int tick) {
        return state.getRecomputations(run, Submission.Goal.HISTORY).stream()
                .filter(attempt -> !attempt.submission().hasGoal(Submission.Goal.HISTORY)
                        || attempt.getSpec().finalTick() > getForkTick(run, tick));
    }

    private static int getForkTick(RunRecord run, int tick) {
        return run.getSpec().getSpecAt(tick).getForkTick();
    }

    private static boolean hasFailedTwice(RunRecord recomputation) {
        return recomputation.lifecycle().hasFailure()
                && recomputation.submission().isRetry();
    }
}
