package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Replays the commands with which format version 1 moved a finished run's history out of the commit log and back. */
final class VersionOneHistories {
    private VersionOneHistories() {}

    static ClusterState storeHistory(ClusterState state, Command.StoreHistory command) {
        RunRecord run = state.findRun(command.segment().runId()).orElse(null);
        if (run == null
                || !run.lifecycle().isRetired()
                || !state.getRecomputations(run.id()).isEmpty()
                || run.getCommittedTick() != command.segment().lastTick()
                || !run.progress().history().storedSegments().equals(command.earlierSegments())) {
            return state;
        }
        var segments = new ArrayList<>(command.earlierSegments());
        segments.add(command.segment());
        return state.putRun(replaceHistory(run, new TickHistory(List.of(), List.of(), segments), List.of()));
    }

    /** Advances the fence, because a delayed {@code StoreHistory} must not refer to the blob once it is collected. */
    static ClusterState restoreHistory(ClusterState state, Command.RestoreHistory command) {
        RunRecord run = state.findRun(command.runId()).orElse(null);
        TickHistory.Segment segment = command.segment();
        if (run == null || !run.progress().history().findLastSegment().equals(Optional.of(segment))) {
            return state;
        }
        TickHistory history = run.progress().history().restoreLastSegment(command.content());
        List<RunEvent> events = segment.runId() == run.id()
                ? command.content().events()
                : run.activity().events();
        return state.putRun(replaceHistory(run, history, events)).advanceFences(List.of());
    }

    /** Returns whether {@code run} is a recomputation that could not start until its target's history was restored. */
    static boolean isAwaitingHistory(ClusterState state, RunRecord run) {
        return state.isVersionOne()
                && state.findTarget(run)
                        .flatMap(target -> target.getHistory().findLastSegment())
                        .isPresent();
    }

    private static RunRecord replaceHistory(RunRecord run, TickHistory history, List<RunEvent> events) {
        return run.withHistory(history).withActivity(run.activity().withEvents(events));
    }
}
