package io.tickgraph.engine.shard;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.signal.ScaleFilter;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/** Evaluates a wake scale on batches of vertices, so that the cache misses on their fields overlap. */
record CursorScaleFilter(ShardVertex cursor, int vertexCount, Map<Integer, ReadLoop> loops) implements ScaleFilter {
    @Override
    public void retainVertices(SignalType type, IndexList vertices, IntToLongFunction units, IndexList minUnits) {
        int[] candidates = vertices.getValues();
        int candidateCount = vertices.getSize();
        if (candidateCount > 0) {
            Objects.checkIndex(candidates[candidateCount - 1], vertexCount);
        }
        minUnits.resize(0);
        ReadLoop loop = Objects.requireNonNull(loops.get(type.index()));
        cursor.readVertices(candidates, candidateCount, true, (vertex, count) -> {
            int offset = minUnits.getSize();
            loop.readVertices(vertex, count, minUnits.resize(offset + count), offset);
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
