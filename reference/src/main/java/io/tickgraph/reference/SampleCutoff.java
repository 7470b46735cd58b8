package io.tickgraph.reference;

import io.tickgraph.api.Sample;
import io.tickgraph.api.VertexView;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** The size of a sample and the largest rank in it. */
record SampleCutoff(long size, long maxRank, Predicate<VertexView> isCandidate) {
    /** {@code earlier} has the cutoffs of the samples with a lower index. */
    static SampleCutoff computeCutoff(Sample sample, SampleCutoff[] earlier, FlatGraph graph, VertexRanges ranges) {
        Predicate<VertexView> isCandidate = sample.predicate()
                .and(vertex -> sample.excluded().stream()
                        .noneMatch(other -> earlier[other.index()].containsVertex(other, vertex)));
        List<long[]> candidates = ranges.mapRanges((_, start, end) -> {
            var cursor = new GraphCursor(graph);
            LongStream.Builder ranks = LongStream.builder();
            for (int vertex = start; vertex < end; vertex++) {
                cursor.selectVertex(vertex);
                try {
                    if (isCandidate.test(cursor)) {
                        ranks.add(sample.computeRank(cursor.getId()));
                    }
                } catch (Throwable cause) {
                    throw ModelFailureException.wrapFailure(0, cursor.getId(), cause);
                }
            }
            return ranks.build().sorted().limit(sample.count()).toArray();
        });
        long[] ranks = candidates.stream().flatMapToLong(Arrays::stream).toArray();
        Arrays.parallelSort(ranks);
        int size = (int) Math.min(sample.count(), ranks.length);
        return new SampleCutoff(size, size == 0 ? Long.MIN_VALUE : ranks[size - 1], isCandidate);
    }

    boolean containsVertex(Sample sample, VertexView vertex) {
        return size > 0 && sample.computeRank(vertex.getId()) <= maxRank && isCandidate.test(vertex);
    }
}
