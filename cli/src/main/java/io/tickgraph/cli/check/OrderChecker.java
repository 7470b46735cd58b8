package io.tickgraph.cli.check;

import io.tickgraph.protocol.state.RunState;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a response includes all that any client received before the request was sent (P3, P4). Requests that
 * overlap in time may be answered in either order.
 */
final class OrderChecker {
    private final Violations violations;

    /** The operations that raised the highest reported tick, by response time. */
    private final NavigableMap<Long, Operation> advances = new TreeMap<>();

    private int highestTick = -1;
    private long firstStatusNanos = Long.MAX_VALUE;
    private @Nullable Operation firstTerminal;

    OrderChecker(Violations violations) {
        this.violations = violations;
    }

    int getHighestTick() {
        return highestTick;
    }

    void checkOperation(Operation operation) {
        int reportedTick = Response.getReportedTick(operation.response());
        switch (operation.response()) {
            case Response.Status status -> {
                firstStatusNanos = Math.min(firstStatusNanos, operation.responseNanos());
                checkLowerBound(Promise.P4, operation, reportedTick, "committed_tick=" + reportedTick);
                checkTerminalState(operation, status);
            }
            case Response.Ticks page
            when reportedTick < page.toTick() -> {
                int lastTick = Math.max(reportedTick, page.fromTick() - 1);
                checkLowerBound(Promise.P3, operation, lastTick, "tick " + (lastTick + 1) + " is missing");
            }
            case Response.Failure failure
            when failure.httpStatus() == 404 && operation.invocationNanos() > firstStatusNanos ->
                violations.addViolation(Promise.P3, operation, "the run no longer exists");
            default -> {}
        }
        if (reportedTick > highestTick) {
            highestTick = reportedTick;
            advances.put(operation.responseNanos(), operation);
        }
    }

    private void checkLowerBound(Promise promise, Operation operation, int lastTick, String observation) {
        Map.Entry<Long, Operation> earlier = advances.lowerEntry(operation.invocationNanos());
        if (earlier == null) {
            return;
        }
        int earlierTick = Response.getReportedTick(earlier.getValue().response());
        if (lastTick < earlierTick) {
            violations.addViolation(
                    promise,
                    operation,
                    observation + ", after tick " + earlierTick + " was reported as committed to "
                            + earlier.getValue().describeRequest());
        }
    }

    private void checkTerminalState(Operation operation, Response.Status status) {
        if (status.state() == RunState.COMPLETED && status.committedTick() != status.finalTick()) {
            violations.addViolation(
                    Promise.P3,
                    operation,
                    "COMPLETED with committed_tick=" + status.committedTick() + " and final_tick="
                            + status.finalTick());
        }
        if (firstTerminal == null) {
            firstTerminal = status.state().isTerminal() ? operation : null;
        } else if (operation.invocationNanos() > firstTerminal.responseNanos()
                && !status.equals(firstTerminal.response())) {
            violations.addViolation(
                    Promise.P3,
                    operation,
                    "a run that had ended changed from " + firstTerminal.response() + " to " + status);
        }
    }
}
