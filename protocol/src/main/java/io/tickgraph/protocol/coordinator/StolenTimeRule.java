package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Decides when a run leaves a coordinator whose host delays every tick; see journal/coordinator-choice.md. */
final class StolenTimeRule {
    /** A move stops commits for seconds, so the difference must be large and must last. */
    static final int MIN_EXCESS_PERCENT = 20;

    static final long MIN_DURATION_NANOS = 15 * SECOND_NANOS;

    /** The coordinator of a smaller run is mostly idle. */
    static final int MIN_SHARD_COUNT = 128;

    private final Map<RunEpoch, Long> excessSinceNanosByEpoch = new HashMap<>();

    /** {@code excessPercent} is the stolen time of the run's coordinator above that of the best one without a run. */
    boolean isMoveDue(RunRecord run, int excessPercent, long nowNanos) {
        RunEpoch epoch = getEpoch(run);
        if (excessPercent < MIN_EXCESS_PERCENT
                || run.getSpec().getShardCount() < MIN_SHARD_COUNT
                || run.lifecycle().getState() != RunState.RUNNING
                || run.getCommittedTick() == run.getSpec().finalTick()) {
            excessSinceNanosByEpoch.remove(epoch);
            return false;
        }
        return nowNanos - excessSinceNanosByEpoch.computeIfAbsent(epoch, _ -> nowNanos) >= MIN_DURATION_NANOS;
    }

    void retainRuns(Collection<RunRecord> runs) {
        excessSinceNanosByEpoch
                .keySet()
                .removeIf(epoch -> runs.stream().map(StolenTimeRule::getEpoch).noneMatch(epoch::equals));
    }

    private static RunEpoch getEpoch(RunRecord run) {
        return new RunEpoch(run.id(), run.ownership().epoch());
    }
}
