package io.tickgraph.cli.check;

import io.tickgraph.server.api.CommittedTick;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the content of committed ticks: against the reference (P1), each other (P2) and earlier reads (P3). */
final class TickChecker {
    private final List<ReferenceTick> reference;
    private final Violations violations;
    private final Map<Integer, CommittedTick> firstReads = new HashMap<>();
    private int comparedTickCount;
    private int highestReadTick = -1;
    private @Nullable Operation highestRead;

    TickChecker(List<ReferenceTick> reference, Violations violations) {
        this.reference = reference;
        this.violations = violations;
    }

    void checkOperation(Operation operation) {
        if (!(operation.response() instanceof Response.Ticks page)) {
            return;
        }
        int expectedTick = Math.max(0, page.fromTick());
        for (CommittedTick tick : page.ticks()) {
            if (tick.tick() != expectedTick) {
                violations.addViolation(
                        Promise.P3,
                        operation,
                        "expected tick " + expectedTick + " in the response, found tick " + tick.tick());
                return;
            }
            expectedTick++;
            CommittedTick firstRead = firstReads.putIfAbsent(tick.tick(), tick);
            if (tick.equals(firstRead)) {
                continue;
            }
            if (firstRead != null) {
                violations.addViolation(
                        Promise.P3, operation, "a committed tick changed from " + firstRead + " to " + tick);
            } else if (tick.tick() < reference.size()) {
                comparedTickCount++;
            }
            if (tick.tick() > highestReadTick) {
                highestReadTick = tick.tick();
                highestRead = operation;
            }
            compareWithReference(operation, tick);
            checkSignalCounts(operation, firstReads.get(tick.tick() - 1), tick);
            checkSignalCounts(operation, tick, firstReads.get(tick.tick() + 1));
        }
    }

    /** Ends the history. The ticks up to {@code forkTick} are those of a parent, whose counters a fork need not keep. */
    void checkCounterNames(int forkTick) {
        for (int tick = Math.max(0, forkTick + 1); tick < reference.size() && highestRead != null; tick++) {
            CommittedTick firstRead = firstReads.get(tick);
            List<String> names =
                    firstRead == null ? List.of() : reference.get(tick).listMissingCounters(firstRead);
            if (!names.isEmpty()) {
                violations.addViolation(
                        Promise.P1,
                        highestRead,
                        "tick " + tick + " has the counters " + names + ", which the reference lacks");
                return;
            }
        }
    }

    int getReadTickCount() {
        return firstReads.size();
    }

    int getComparedTickCount() {
        return comparedTickCount;
    }

    private void compareWithReference(Operation operation, CommittedTick tick) {
        if (tick.tick() < reference.size() && !reference.get(tick.tick()).matchesTick(tick)) {
            ReferenceTick expected = reference.get(tick.tick());
            violations.addViolation(
                    Promise.P1,
                    operation,
                    "tick " + tick.tick() + " has digest=" + tick.digest() + " and counters=" + tick.counters()
                            + ", expected " + expected.digest() + " and " + expected.counters());
        }
    }

    private void checkSignalCounts(
            Operation operation, @Nullable CommittedTick previous, @Nullable CommittedTick current) {
        if (current == null || (previous == null && current.tick() > 0)) {
            return;
        }
        long sentCount = previous == null ? 0 : previous.signalsSent();
        if (current.signalsApplied() != sentCount) {
            violations.addViolation(
                    Promise.P2,
                    operation,
                    "tick " + current.tick() + " has signals_applied=" + current.signalsApplied()
                            + ", but the tick before it has signals_sent=" + sentCount);
        }
    }
}
