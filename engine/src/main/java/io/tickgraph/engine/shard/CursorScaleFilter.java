package io.tickgraph.engine.shard;

import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.signal.ScaleFilter;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/** Evaluates a wake scale on batches of vertices, so that the cache misses on their fields overlap. */
record CursorScaleFilter(ShardVertex cursor, int vertexCount) implements ScaleFilter {
    @Override
    public void retainVertices(
            RandomWake wake, int tick, IndexList vertices, IntToLongFunction units, IndexList minUnits) {
        int[] candidates = vertices.getValues();
        int candidateCount = vertices.getSize();
        if (candidateCount > 0) {
            Objects.checkIndex(candidates[candidateCount - 1], vertexCount);
        }
        minUnits.resize(0);
        cursor.readVertices(candidates, candidateCount, (vertex, count) -> {
            for (int position = 0; position < count; position++) {
                minUnits.append(wake.computeMinUnits(vertex.moveTo(position), tick));
            }
        });
        int[] thresholds = minUnits.getValues();
        int size = 0;
        for (int index = 0; index < candidateCount; index++) {
            candidates[size] = candidates[index];
            thresholds[size] = thresholds[index];
            size += (int) ((thresholds[index] - 1 - units.applyAsLong(candidates[index])) >>> (Long.SIZE - 1));
        }
        vertices.resize(size);
        minUnits.resize(size);
    }
}
