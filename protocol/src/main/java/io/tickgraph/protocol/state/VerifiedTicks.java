package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Tells from a run's record which of its committed ticks two machines have executed. */
public final class VerifiedTicks {
    /** Bounds the size of a run's record. The ticks of a dropped range count as executed on one machine. */
    private static final int MAX_RANGE_COUNT = 64;

    private VerifiedTicks() {}

    /** The ticks {@code firstTick..lastTick} inclusive. */
    public record Range(int firstTick, int lastTick) {}

    /** Returns the ascending {@code ranges} with the agreed ticks of {@code commit}, and without the shortest if they are too many. */
    static List<Range> appendCommit(List<Range> ranges, RunChange.Commit commit) {
        if (commit.agreedTickCount() == 0) {
            return ranges;
        }
        int firstTick = commit.ticks().getFirst().tick();
        int lastTick = firstTick + commit.agreedTickCount() - 1;
        var extended = new ArrayList<>(ranges);
        if (!ranges.isEmpty() && ranges.getLast().lastTick() == firstTick - 1) {
            firstTick = extended.removeLast().firstTick();
        } else if (ranges.size() >= MAX_RANGE_COUNT) {
            extended.remove(
                    Collections.min(ranges, Comparator.comparingInt(range -> range.lastTick() - range.firstTick())));
        }
        extended.add(new Range(firstTick, lastTick));
        return extended;
    }

    /** Returns what a fork at {@code tick} inherits of {@code ranges}. */
    static List<Range> truncateAfter(List<Range> ranges, int tick) {
        return ranges.stream()
                .filter(range -> range.firstTick() <= tick)
                .map(range -> new Range(range.firstTick(), Math.min(tick, range.lastTick())))
                .toList();
    }

    /**
     * Returns whether two machines have agreed on the committed {@code tick} of a built-in model. A later execution that
     * differs is then the faulty one. In a jar, it may also show that the model is irreproducible.
     */
    public static boolean isAgreedByTwoMachines(RunRecord run, int tick) {
        RunSpec spec = run.getSpec().getSpecAt(tick);
        if (tick > run.getLastTrustedTick()
                || spec.modelJar().isPresent()
                || spec.getPolicy().checksDeterminism()) {
            return false;
        }
        return spec.getPolicy().requiresTwoMachines()
                || run.progress().verifiedRanges().stream()
                        .anyMatch(range -> range.firstTick() <= tick && tick <= range.lastTick());
    }
}
