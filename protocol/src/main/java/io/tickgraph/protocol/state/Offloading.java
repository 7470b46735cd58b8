package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Applies the commands that move tick summaries and finished runs between the commit log and blobs. */
final class Offloading {
    private Offloading() {}

    static RunRecord storeTicks(RunRecord run, Command.StoreTicks command) {
        return run.getHistory().getFirstResidentTick() == command.firstTick()
                ? run.withHistory(run.getHistory().appendSegments(command.segments()))
                : run;
    }

    static ClusterState replaceHistoryBlob(ClusterState original, Command.ReplaceHistoryBlob command) {
        TickHistory.Segment replacement = command.replacement();
        ClusterState state = original;
        for (RunRecord run : original.runs()) {
            TickHistory history = run.getHistory();
            List<TickHistory.Segment> segments = history.storedSegments().stream()
                    .map(segment -> segment.blob().equals(command.lostBlob())
                                    && segment.lastTick() <= replacement.lastTick()
                            ? new TickHistory.Segment(replacement.runId(), replacement.blob(), segment.lastTick())
                            : segment)
                    .toList();
            if (!segments.equals(history.storedSegments())) {
                state = state.putRun(run.withHistory(new TickHistory(history.chunks(), history.tail(), segments)));
            }
        }
        return state;
    }

    /** Fences the request ids, because the state machine no longer recognizes a repeated submission. */
    static ClusterState storeRuns(ClusterState state, Command.StoreRuns command) {
        Predicate<RunRecord> isStored = run -> command.runIds().contains(run.id())
                && run.changeSequence() <= command.readSequence()
                && state.isSettled(run);
        List<RunRecord> storedRuns = state.runs().stream().filter(isStored).toList();
        // The blob of a repeated command may have been collected, after all of its runs were restored.
        FenceKey pageKey = FenceKey.forBlob(command.blob());
        if (storedRuns.isEmpty() || state.isFenced(command.readSequence(), List.of(pageKey))) {
            return state;
        }
        RunCatalog.Page page = new RunCatalog.Page(
                        command.blob(),
                        command.runIds().size(),
                        storedRuns.getFirst().id(),
                        Map.of())
                .setMembership(storedRuns, true);
        return state.withRuns(state.runs().stream().filter(isStored.negate()).toList())
                .withCatalog(
                        state.catalog().withPages(Stream.concat(state.catalog().pages().stream(), Stream.of(page))))
                .advanceFences(Stream.concat(
                                Stream.of(pageKey),
                                storedRuns.stream()
                                        .map(run -> FenceKey.forRequest(
                                                run.submission().requestId())))
                        .toList());
    }

    static ClusterState restoreRuns(ClusterState original, Command.RestoreRuns command) {
        RunCatalog catalog = original.catalog();
        Predicate<RunCatalog.Page> isSource = page -> page.blob().equals(command.blob());
        List<RunRecord> restoredRuns = command.runs().stream()
                .filter(run -> catalog.findPage(run.id()).filter(isSource).isPresent())
                .toList();
        ClusterState state = original.withCatalog(catalog.withPages(catalog.pages().stream()
                .map(page -> isSource.test(page) ? page.setMembership(restoredRuns, false) : page)));
        for (RunRecord run : restoredRuns) {
            state = state.putRun(catalog.markSuspectTicks(run));
        }
        return state;
    }
}
