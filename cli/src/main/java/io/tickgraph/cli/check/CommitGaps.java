package io.tickgraph.cli.check;

import java.util.Comparator;
import java.util.List;

/** The times between two increases of the committed tick, as the clients together saw them. User pauses are omitted. */
record CommitGaps(int count, long medianMillis, long p99Millis, long maxMillis, List<Gap> longest) {
    private static final int LONGEST_GAP_COUNT = 10;

    /** The committed tick stayed at {@code tick} from {@code startMillis} after the start of the history. */
    record Gap(int tick, long startMillis, long durationMillis) {}

    static CommitGaps summarizeGaps(List<Gap> gaps) {
        if (gaps.isEmpty()) {
            return new CommitGaps(0, 0, 0, 0, List.of());
        }
        List<Gap> descending = gaps.stream()
                .sorted(Comparator.comparingLong(Gap::durationMillis).reversed())
                .toList();
        return new CommitGaps(
                gaps.size(),
                descending.get(gaps.size() / 2).durationMillis(),
                descending.get(gaps.size() / 100).durationMillis(),
                descending.getFirst().durationMillis(),
                descending.stream().limit(LONGEST_GAP_COUNT).toList());
    }
}
