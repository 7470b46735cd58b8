package io.tickgraph.engine.global;

import io.tickgraph.api.Census;
import io.tickgraph.api.VertexView;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/**
 * One word per census in the globals: 0 before the first setup round, and then 1 plus the number of groups before the
 * first empty one. That round has a bin for each group of each census.
 */
record CensusSection(List<Integer> groupCounts, int offset) {
    boolean isIncomplete(long[] globals) {
        return !groupCounts.isEmpty() && globals[offset] == 0;
    }

    long countBins(long[] globals) {
        return isIncomplete(globals)
                ? groupCounts.stream().mapToLong(Integer::longValue).sum()
                : 0;
    }

    /** Sets to 1 the bin of each group that has one of {@code vertices}. */
    static void markGroups(
            List<Census> censuses, int vertexCount, IntFunction<VertexView> vertices, long[] bins, int firstBin) {
        int nextBin = firstBin;
        for (Census census : censuses) {
            int binOffset = nextBin;
            IntConsumer markGroup = group -> bins[binOffset + Objects.checkIndex(group, census.groupCount())] = 1;
            for (int vertexIndex = 0; vertexIndex < vertexCount; vertexIndex++) {
                census.classifier().accept(vertices.apply(vertexIndex), markGroup);
            }
            nextBin += census.groupCount();
        }
    }

    /** Returns the index of the first bin after those that it has read. */
    int applyRound(long[] globals, long[] sums, int firstBin) {
        if (!isIncomplete(globals)) {
            return firstBin;
        }
        int binOffset = firstBin;
        for (int index = 0; index < groupCounts.size(); index++) {
            int group = 0;
            while (group < groupCounts.get(index) && sums[binOffset + group] > 0) {
                group++;
            }
            globals[offset + index] = group + 1L;
            binOffset += groupCounts.get(index);
        }
        return binOffset;
    }

    int findEmptyGroup(long[] globals, Census census) {
        int group = (int) (globals[offset + census.index()] - 1);
        return group < census.groupCount() ? group : -1;
    }
}
