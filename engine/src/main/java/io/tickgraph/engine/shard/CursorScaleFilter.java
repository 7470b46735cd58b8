package io.tickgraph.engine.shard;

import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.signal.ScaleFilter;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/** Evaluates a wake scale on batches of vertices, so that the cache misses on their fields overlap. */
record CursorScaleFilter(ShardVertex cursor, int vertexCount) implements ScaleFilter {
    @Override
    public void retainVertices(RandomWake wake, int tick, IndexList vertices, IntToLongFunction units) {
        int[] candidates = Arrays.copyOf(vertices.getValues(), vertices.getSize());
        Arrays.sort(candidates);
        int distinctCount = 0;
        for (int candidate : candidates) {
            if (distinctCount == 0 || candidate != candidates[distinctCount - 1]) {
                candidates[distinctCount++] = Objects.checkIndex(candidate, vertexCount);
            }
        }
        vertices.resize(0);
        cursor.readVertices(candidates, distinctCount, (vertex, count) -> {
            for (int position = 0; position < count; position++) {
                int index = vertex.moveTo(position).getVertexIndex();
                if (wake.passesScale(vertex, tick, units.applyAsLong(index))) {
                    vertices.append(index);
                }
            }
        });
    }
}
