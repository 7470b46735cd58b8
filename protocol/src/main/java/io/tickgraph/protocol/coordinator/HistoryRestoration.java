package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.storage.BlobRef;
import java.util.Optional;
import java.util.function.Predicate;

/** Decides which lost history blobs are recomputed. Only the run that stored a blob has all of its ticks. */
final class HistoryRestoration {
    private HistoryRestoration() {}

    /** Selects the first lost blob that {@code run} stored, because the recomputation of a later one may need it. */
    static Optional<Command.Recompute> findRecomputation(ClusterState state, RunRecord run, Predicate<BlobRef> isLost) {
        return findOwnRecomputation(state, run, isLost)
                .filter(command -> state.getRecomputations(run, Submission.Goal.HISTORY).stream()
                        .mapToInt(started -> started.getSpec().finalTick())
                        .noneMatch(tick -> tick == command.tick()
                                || tick
                                        == run.getSpec()
                                                .getSpecAt(command.tick())
                                                .getForkTick()));
    }

    /** Returns whether the lost blob of {@code segment} is being recomputed, or will be. */
    static boolean isPending(ClusterState state, TickHistory.Segment segment) {
        return state.findRun(segment.runId())
                .map(owner -> findOwnRecomputation(state, owner, segment.blob()::equals)
                        .isPresent())
                .orElseGet(() -> state.catalog().findPage(segment.runId()).isPresent());
    }

    private static Optional<Command.Recompute> findOwnRecomputation(
            ClusterState state, RunRecord run, Predicate<BlobRef> isLost) {
        int firstTick = 0;
        for (TickHistory.Segment segment : run.getHistory().storedSegments()) {
            int lastTick = segment.lastTick();
            if (segment.runId() == run.id()
                    && isLost.test(segment.blob())
                    && !run.lifecycle().isSuspect(lastTick)
                    && run.getSpec().limitToScenario(firstTick, lastTick) == lastTick) {
                var purpose = new Submission.Recomputation(run.id(), Submission.Goal.HISTORY, firstTick);
                return Optional.of(new Command.Recompute(purpose, lastTick))
                        .filter(_ -> state.getRecomputations(run, Submission.Goal.HISTORY).stream()
                                .noneMatch(HistoryRestoration::hasFailedTwice));
            }
            firstTick = lastTick + 1;
        }
        return Optional.empty();
    }

    private static boolean hasFailedTwice(RunRecord recomputation) {
        return recomputation.lifecycle().hasFailure()
                && recomputation.submission().isRetry();
    }
}
