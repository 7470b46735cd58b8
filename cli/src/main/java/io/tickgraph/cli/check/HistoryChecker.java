package io.tickgraph.cli.check;

import io.tickgraph.api.InvalidInputException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a history against all promises in one pass. Memory grows with the ticks, not with the operations. */
final class HistoryChecker {
    private final Violations violations;
    private final TickChecker ticks;
    private final OrderChecker order;
    private final PauseChecker pauses;
    private final ProgressChecker progress;
    private final UnreadableTickChecker unreadableTicks;
    private long operationCount;
    private long failedOperationCount;
    private long latestStatusNanos = -1;
    private Response.@Nullable Status latestStatus;

    /** With an empty {@code reference}, P1 is not checked. {@code listener} receives the first violations at once. */
    HistoryChecker(
            List<ReferenceTick> reference, ProgressChecker.Timeouts timeouts, Consumer<Violations.Violation> listener) {
        violations = new Violations(listener);
        ticks = new TickChecker(reference, violations);
        unreadableTicks = new UnreadableTickChecker(violations);
        order = new OrderChecker(violations);
        pauses = new PauseChecker(violations);
        progress = new ProgressChecker(timeouts, violations);
    }

    /** Operations must be passed in the order of their responses. */
    void checkOperation(Operation operation) {
        operationCount++;
        if (operation.response() instanceof Response.Failure failure) {
            failedOperationCount++;
            if (failure.httpStatus() == 424 || failure.httpStatus() == 500) {
                unreadableTicks.recordFailure(operation, order.getHighestTick(), ticks.getReadTickCount());
            }
        } else if (operation.response() instanceof Response.Status status
                && (status.state().isTerminal() || operation.invocationNanos() > latestStatusNanos)) {
            latestStatus = status;
            latestStatusNanos = operation.responseNanos();
        }
        ticks.checkOperation(operation);
        order.checkOperation(operation);
        pauses.checkOperation(operation);
        progress.checkOperation(operation);
    }

    /** Ends the history. */
    CheckReport createReport() {
        if (latestStatus == null) {
            throw new InvalidInputException("The history has no status of the run, so no promise can be checked");
        }
        pauses.checkResumptions();
        ticks.checkCounterNames(latestStatus.forkTick());
        unreadableTicks.checkTicksRead(latestStatus.state(), ticks.getReadTickCount());
        return new CheckReport(
                latestStatus.state(),
                latestStatus.reason(),
                order.getHighestTick(),
                ticks.getReadTickCount(),
                ticks.getComparedTickCount(),
                operationCount,
                failedOperationCount,
                pauses.getPauseCount(),
                violations.getCounts(),
                violations.getExamples(),
                progress.summarizeGaps());
    }
}
