package io.tickgraph.engine.shard;

import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.signal.ScaleFilter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/** Evaluates a wake scale on batches of vertices, so that the cache misses on their fields overlap. */
record CursorScaleFilter(ShardVertex cursor, int vertexCount) implements ScaleFilter {
    @Override
    public void retainVertices(
            RandomWake wake, int tick, IndexList vertices, IntToLongFunction units, IndexList minUnits) {
        int[] candidates = Arrays.copyOf(vertices.getValues(), vertices.getSize());
        // Most candidates form one ascending run, which a merge sort exploits.
        IntArrays.mergeSort(candidates, 0, candidates.length, vertices.getValues());
        int distinctCount = 0;
        for (int candidate : candidates) {
            if (distinctCount == 0 || candidate != candidates[distinctCount - 1]) {
                candidates[distinctCount++] = Objects.checkIndex(candidate, vertexCount);
            }
        }
        minUnits.resize(0);
        cursor.readVertices(candidates, distinctCount, (vertex, count) -> {
            for (int position = 0; position < count; position++) {
                minUnits.append(wake.computeMinUnits(vertex.moveTo(position), tick));
            }
        });
        int[] thresholds = minUnits.getValues();
        int size = 0;
        for (int index = 0; index < distinctCount; index++) {
            vertices.getValues()[size] = candidates[index];
            thresholds[size] = thresholds[index];
            size += (int) ((thresholds[index] - 1 - units.applyAsLong(candidates[index])) >>> (Long.SIZE - 1));
        }
        vertices.resize(size);
        minUnits.resize(size);
    }
}
