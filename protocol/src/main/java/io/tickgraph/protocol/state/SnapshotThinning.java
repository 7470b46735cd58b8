package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Selects the automatic snapshots whose removal lengthens recomputations least. The state machine uses this rule. */
public final class SnapshotThinning {
    private SnapshotThinning() {}

    /**
     * Repeatedly removes the snapshot that leaves the shortest gap, and returns them in that order.
     *
     * @param automatic the automatic snapshots of the run of {@code spec}, in the order of their ticks
     * @param retained those that must stay
     * @param maxGapNanos the longest gap to leave, in execution time; {@link Long#MAX_VALUE} removes all others
     */
    public static List<Artifacts.Snapshot> listRemovals(
            List<Artifacts.Snapshot> automatic, List<Artifacts.Snapshot> retained, RunSpec spec, long maxGapNanos) {
        var remaining = new ArrayList<>(automatic);
        var removals = new ArrayList<Artifacts.Snapshot>();
        List<Integer> retainedTicks =
                retained.stream().map(Artifacts.Snapshot::getTick).toList();
        while (true) {
            Optional<Integer> selected = IntStream.range(0, remaining.size())
                    .filter(index -> computeGapNanos(remaining, index, spec) <= maxGapNanos)
                    .filter(index ->
                            !retainedTicks.contains(remaining.get(index).getTick()))
                    .boxed()
                    .min(Comparator.comparingLong(index -> computeGapNanos(remaining, index, spec)));
            if (selected.isEmpty()) {
                return removals;
            }
            removals.add(remaining.remove(selected.get().intValue()));
        }
    }

    /** The gap is unknown for the latest snapshot, and for one that a fork has inherited, whose time is its parent's. */
    private static long computeGapNanos(List<Artifacts.Snapshot> snapshots, int index, RunSpec spec) {
        if (index == snapshots.size() - 1 || snapshots.get(index).getTick() < spec.getForkTick()) {
            return Long.MAX_VALUE;
        }
        boolean isFirst = index == 0 || snapshots.get(index - 1).getTick() < spec.getForkTick();
        return snapshots.get(index + 1).executionNanos()
                - (isFirst ? 0 : snapshots.get(index - 1).executionNanos());
    }
}
