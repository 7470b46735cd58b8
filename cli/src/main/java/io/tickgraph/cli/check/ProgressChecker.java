package io.tickgraph.cli.check;

import io.tickgraph.protocol.state.RunState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Measures commit gaps, and checks the half of P5 that needs timeouts: a run either advances or is paused. */
final class ProgressChecker {
    /** A longer interval without any status is an outage of the coordinators, and counts toward no timeout. */
    private static final long MAX_STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** The placement in the API may trail the commits by this long. */
    private static final long PLACEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Timeouts timeouts;
    private final Violations violations;
    private final List<CommitGaps.Gap> gaps = new ArrayList<>();
    private Map<Integer, Long> lostSinceNanos = new HashMap<>();
    private int committedTick = -1;
    private long lastAdvanceNanos;
    private long lastStatusNanos;
    private boolean isGapMeasured;
    private long stalledNanos;
    private long pausedNanos;

    /**
     * The longest tolerated times without a commit.
     *
     * @param stall in the state {@code RUNNING}
     * @param pause in the state {@code PAUSED}, unless the user paused the run
     */
    record Timeouts(Duration stall, Optional<Duration> pause) {}

    ProgressChecker(Timeouts timeouts, Violations violations) {
        this.timeouts = timeouts;
        this.violations = violations;
    }

    CommitGaps summarizeGaps() {
        return CommitGaps.summarizeGaps(gaps);
    }

    void checkOperation(Operation operation) {
        switch (operation.response()) {
            case Response.Status status -> checkStatus(operation, status);
            case Response.Shards shards -> checkShards(operation, shards);
            default -> {}
        }
    }

    private void checkStatus(Operation operation, Response.Status status) {
        long nowNanos = operation.responseNanos();
        long elapsedNanos = nowNanos - lastStatusNanos > MAX_STATUS_INTERVAL_NANOS ? 0 : nowNanos - lastStatusNanos;
        lastStatusNanos = nowNanos;
        if (status.committedTick() > committedTick) {
            if (isGapMeasured) {
                gaps.add(new CommitGaps.Gap(
                        committedTick,
                        TimeUnit.NANOSECONDS.toMillis(lastAdvanceNanos),
                        TimeUnit.NANOSECONDS.toMillis(nowNanos - lastAdvanceNanos)));
            }
            committedTick = status.committedTick();
            lastAdvanceNanos = nowNanos;
            isGapMeasured = true;
            stalledNanos = 0;
            pausedNanos = 0;
        } else if (PauseChecker.isPausedByUser(status)) {
            isGapMeasured = false;
        } else if (status.state() == RunState.RUNNING) {
            stalledNanos += elapsedNanos;
            if (stalledNanos > timeouts.stall().toNanos()) {
                stalledNanos = 0;
                reportTimeout(operation, status, timeouts.stall());
            }
        } else if (status.state() == RunState.PAUSED && timeouts.pause().isPresent()) {
            pausedNanos += elapsedNanos;
            if (pausedNanos > timeouts.pause().get().toNanos()) {
                pausedNanos = 0;
                reportTimeout(operation, status, timeouts.pause().get());
            }
        }
    }

    private void reportTimeout(Operation operation, Response.Status status, Duration timeout) {
        violations.addViolation(
                Promise.P5,
                operation,
                (status.state() + " at committed_tick=" + committedTick + " for more than " + timeout.toSeconds()
                                + " s. " + status.reason())
                        .strip());
    }

    private void checkShards(Operation operation, Response.Shards shards) {
        Map<Integer, Long> previous = lostSinceNanos;
        lostSinceNanos = new HashMap<>();
        for (int shard : shards.lostShards()) {
            long sinceNanos = previous.getOrDefault(shard, operation.responseNanos());
            // Commits both long after the loss and long before this response exclude a delayed placement.
            boolean hasAdvanced = gaps.reversed().stream()
                            .map(gap -> TimeUnit.MILLISECONDS.toNanos(gap.startMillis()))
                            .takeWhile(nanos -> nanos > sinceNanos + PLACEMENT_DELAY_NANOS)
                            .filter(nanos -> nanos < operation.invocationNanos() - PLACEMENT_DELAY_NANOS)
                            .count()
                    > 1;
            if (hasAdvanced) {
                violations.addViolation(
                        Promise.P5,
                        operation,
                        "the run advanced to committed_tick=" + committedTick + " while shard " + shard
                                + " had no replica");
            } else {
                lostSinceNanos.put(shard, sinceNanos);
            }
        }
    }
}
