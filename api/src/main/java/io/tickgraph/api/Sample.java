package io.tickgraph.api;

import java.util.List;
import java.util.function.Predicate;

/**
 * A uniform sample without replacement, constant during a run: of the vertices that match the pure {@code predicate},
 * the {@code count} with the smallest {@link #computeRank}, or all of them if fewer match.
 *
 * @param excluded earlier samples, whose members do not match
 */
public record Sample(
        int index, String name, long count, Predicate<VertexView> predicate, long key, List<Sample> excluded) {
    public Sample(int index, String name, long count, Predicate<VertexView> predicate, long key) {
        this(index, name, count, predicate, key, List.of());
    }

    /** Returns the rank of a vertex, compared as a signed number. Distinct ids have distinct ranks. */
    public long computeRank(long vertexId) {
        return RandomStream.drawWithKey(key, vertexId);
    }

    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
