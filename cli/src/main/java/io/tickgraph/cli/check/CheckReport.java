package io.tickgraph.cli.check;

import io.tickgraph.cli.console.TextTable;
import io.tickgraph.protocol.state.RunState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The result of checking a history.
 *
 * @param comparedTickCount the ticks that were compared with the reference
 * @param violations the first few violations of each promise
 */
record CheckReport(
        RunState state,
        String reason,
        int committedTick,
        int readTickCount,
        int comparedTickCount,
        long operationCount,
        long failedOperationCount,
        int pauseCount,
        Map<Promise, Long> violationCounts,
        List<Violations.Violation> violations,
        CommitGaps commitGaps) {

    int computeExitStatus() {
        return violations.isEmpty() && state != RunState.FAILED ? 0 : 1;
    }

    String formatText() {
        List<String> lines = new ArrayList<>();
        lines.add(TextTable.sanitizeText("The run is " + state + " at tick " + committedTick + ". " + reason)
                .strip());
        lines.add("Requests: " + operationCount + ", unanswered: " + failedOperationCount + ", pauses: " + pauseCount);
        var promises = new TextTable("PROMISE", "RESULT");
        violationCounts.forEach(
                (promise, count) -> promises.addRow(promise + " " + promise.summary, describeResult(promise, count)));
        lines.add("\n" + promises + "\n");
        violations.forEach(violation -> lines.add(violation.promise() + ": " + violation.message()));
        if (commitGaps.count() > 0) {
            lines.add("Commit gaps: median " + commitGaps.medianMillis() + " ms, p99 " + commitGaps.p99Millis()
                    + " ms, maximum " + commitGaps.maxMillis() + " ms. The longest of " + commitGaps.count() + ":");
            var gaps = new TextTable("AFTER TICK", "START (ms)", "DURATION (ms)");
            commitGaps.longest().forEach(gap -> gaps.addRow(gap.tick(), gap.startMillis(), gap.durationMillis()));
            lines.add(gaps.toString());
        }
        return String.join("\n", lines).strip();
    }

    private String describeResult(Promise promise, long violationCount) {
        if (violationCount > 0) {
            return "VIOLATED (" + violationCount + ")";
        }
        return switch (promise) {
            case P1 -> describeCoverage(comparedTickCount);
            case P2, P3 -> describeCoverage(readTickCount);
            case P4, P5 -> "holds";
        };
    }

    private String describeCoverage(int tickCount) {
        return tickCount == 0 ? "not checked" : "holds on " + tickCount + " of " + (committedTick + 1) + " ticks";
    }
}
