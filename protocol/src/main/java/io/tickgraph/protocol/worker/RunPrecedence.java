package io.tickgraph.protocol.worker;

import io.tickgraph.protocol.CpuShare;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Selects the runs that yield a worker to another: those that follow, in the leader's order of precedence, a run with at least
 * {@code MIN_WEIGHT_RATIO} times their weight. See journal/deprioritized-runs.md.
 */
final class RunPrecedence {
    private static final int MIN_WEIGHT_RATIO = 4;

    private final Map<Long, Boolean> isDeprioritizedByRun = new HashMap<>();
    private long maxActiveWeight;

    /** Only a run that has submitted a compute task since the previous call outweighs others, so a stalled one slows none. */
    void setRuns(List<CpuShare> orderedShares) {
        isDeprioritizedByRun.clear();
        maxActiveWeight = 0;
        for (CpuShare share : orderedShares) {
            addRun(share);
            if (share.pollActivity()) {
                maxActiveWeight = Math.max(maxActiveWeight, share.getWeight());
            }
        }
    }

    /** A run that the leader has not listed yet follows all others. */
    void addRun(CpuShare share) {
        isDeprioritizedByRun.putIfAbsent(share.getRunId(), share.getWeight() <= maxActiveWeight / MIN_WEIGHT_RATIO);
    }

    Set<Long> listDeprioritizedRuns() {
        return isDeprioritizedByRun.entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
