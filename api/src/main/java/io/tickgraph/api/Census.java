package io.tickgraph.api;

import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * Finds the first of the groups {@code 0..groupCount-1} that has no vertex, in one pass over the vertices before the
 * first tick of a run or fork. See {@link Vertex#findEmptyGroup}.
 *
 * @param classifier a pure function that passes each group of a vertex to the consumer; groups may overlap
 */
public record Census(int index, String name, int groupCount, BiConsumer<VertexView, IntConsumer> classifier) {
    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
