package io.tickgraph.cli.check;

import io.tickgraph.protocol.state.RunState;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Checks the safety half of P5: a paused run has a reason, and commits nothing until it resumes. */
final class PauseChecker {
    private static final String USER_PAUSE_REASON = "Paused by the user";

    /** A user can resume a run and pause it again, unobserved, only between two polls at least this far apart. */
    private static final long MIN_USER_RESUME_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Violations violations;
    private final NavigableMap<Integer, Pause> pausesByTick = new TreeMap<>();

    /** The committed ticks of the resume events. */
    private final NavigableSet<Integer> resumedTicks = new TreeSet<>();

    /** The last response that showed the run unpaused at each committed tick. */
    private final NavigableMap<Integer, Long> unpausedNanosByTick = new TreeMap<>();

    private long lastEventsNanos = -1;

    private record Pause(Operation first, Operation last, boolean isByUser) {}

    PauseChecker(Violations violations) {
        this.violations = violations;
    }

    static boolean isPausedByUser(Response.Status status) {
        return status.state() == RunState.PAUSED && status.reason().equals(USER_PAUSE_REASON);
    }

    int getPauseCount() {
        return pausesByTick.size();
    }

    void checkOperation(Operation operation) {
        switch (operation.response()) {
            case Response.Status status
            when status.state() == RunState.PAUSED -> {
                if (status.reason().isBlank()) {
                    violations.addViolation(Promise.P5, operation, "PAUSED without a reason");
                }
                pausesByTick.merge(
                        status.committedTick(),
                        new Pause(operation, operation, isPausedByUser(status)),
                        (earlier, later) ->
                                new Pause(earlier.first(), operation, earlier.isByUser() || later.isByUser()));
            }
            case Response.Status status -> unpausedNanosByTick.put(status.committedTick(), operation.responseNanos());
            case Response.Events events -> {
                resumedTicks.addAll(events.resumeTicks());
                lastEventsNanos = Math.max(lastEventsNanos, operation.invocationNanos());
            }
            default -> {}
        }
    }

    /** Runs at the end of the history, because the evidence of a resumption may follow the next pause. */
    void checkResumptions() {
        pausesByTick.forEach((tick, pause) -> {
            Map.Entry<Integer, Pause> next = pausesByTick.higherEntry(tick);
            if (next != null && !mayHaveResumed(tick, pause, next.getKey(), next.getValue())) {
                violations.addViolation(
                        Promise.P5,
                        next.getValue().first(),
                        "committed_tick advanced from " + tick + " to " + next.getKey() + " while the run was PAUSED");
            }
        });
    }

    private boolean mayHaveResumed(int tick, Pause pause, int nextTick, Pause nextPause) {
        long startNanos = pause.last().invocationNanos();
        long endNanos = nextPause.first().responseNanos();
        boolean isObserved = !resumedTicks.subSet(tick, nextTick).isEmpty()
                || unpausedNanosByTick.subMap(tick, nextTick).values().stream().anyMatch(nanos -> nanos >= startNanos);
        return isObserved
                || (pause.isByUser() ? endNanos - startNanos >= MIN_USER_RESUME_NANOS : lastEventsNanos < endNanos);
    }
}
