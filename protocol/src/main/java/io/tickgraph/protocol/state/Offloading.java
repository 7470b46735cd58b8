package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
        ClusterState state = original;
        for (RunRecord run : original.runs()) {
            TickHistory history = run.getHistory();
            List<TickHistory.Segment> segments = replaceSegments(run, command);
            if (!segments.equals(history.storedSegments())) {
                state = state.putRun(run.withHistory(new TickHistory(history.chunks(), history.tail(), segments)));
            }
        }
        return state;
    }

    /** A segment that crosses a fork point is replaced in several steps, each of which ends at such a point or with it. */
    private static List<TickHistory.Segment> replaceSegments(RunRecord run, Command.ReplaceHistoryBlob command) {
        TickHistory.Segment replacement = command.replacement();
        var segments = new ArrayList<TickHistory.Segment>();
        for (TickHistory.Segment segment : run.getHistory().storedSegments()) {
            int firstTick = segments.isEmpty() ? 0 : segments.getLast().lastTick() + 1;
            int lastTick = run.getSpec().limitToScenario(firstTick, segment.lastTick());
            boolean isReplaced = segment.blob().equals(command.lostBlob())
                    && firstTick == command.firstTick()
                    && lastTick <= replacement.lastTick();
            if (isReplaced) {
                segments.add(new TickHistory.Segment(replacement.runId(), replacement.blob(), lastTick));
            }
            if (!isReplaced || lastTick < segment.lastTick()) {
                segments.add(segment);
            }
        }
        return segments;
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
                        Map.of(),
                        state.isBeforeVersionFour() ? Set.of() : RunCatalog.hashRequestIds(storedRuns))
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

    /** Advances all fences, because only the page has the run's request id and jars. */
    static ClusterState deleteStoredRun(ClusterState state, AuditEntry entry) {
        RunCatalog catalog = state.catalog();
        if (catalog.findPage(entry.runId()).isEmpty()) {
            return state;
        }
        return state.withCatalog(catalog.withPages(catalog.pages().stream()
                        .map(page -> page.containsRun(entry.runId()) ? page.removeRun(entry.runId()) : page)))
                .advanceAllFences()
                .addAuditEntry(entry);
    }

    static ClusterState indexPage(ClusterState state, Command.IndexPage command) {
        return state.withCatalog(state.catalog()
                .withPages(state.catalog().pages().stream()
                        .map(page -> page.blob().equals(command.blob())
                                ? page.withRequestHashes(command.requestHashes())
                                : page)));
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
