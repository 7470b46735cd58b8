package io.tickgraph.engine.output;

import io.tickgraph.api.CounterTable;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.UnsafeApi;

/** The counter deltas of one {@link CounterTable} in the current tick, by group. */
final class GroupedCounters {
    private static final int BATCH_SIZE = 256;
    private static final int RETAINED_DELTA_COUNT = 1 << 16;

    private final CounterTable table;
    private final GraphShard graph;
    private final int rowLength;

    /** The position in the table of each of the model's counters, or -1. */
    private final int[] counterPositions;

    /** The address of each vertex's 32-bit group number; 0 until it is first needed. */
    private final long groupsAddress;

    private final Object2IntOpenHashMap<LongArrayList> groupsByValues = new Object2IntOpenHashMap<>();
    private final List<LongArrayList> valuesByGroup = new ArrayList<>(List.of(new LongArrayList()));

    /** The end of each group's row in {@link #deltas}; 0 if it has none. */
    private final IntArrayList rowEnds = IntArrayList.of(0);

    private final IntArrayList modifiedGroups = new IntArrayList();
    private final LongArrayList deltas = new LongArrayList();

    // Additions are applied in batches, so that the cache misses on the group numbers overlap.
    private final int[] batchVertices = new int[BATCH_SIZE];
    private final int[] batchGroups = new int[BATCH_SIZE];
    private final int[] batchPositions = new int[BATCH_SIZE];
    private final long[] batchDeltas = new long[BATCH_SIZE];
    private int batchSize;

    GroupedCounters(CounterTable table, int counterCount, GraphShard graph, NativeArena arena) {
        this.table = table;
        this.graph = graph;
        rowLength = table.counters().size();
        counterPositions = new int[counterCount];
        Arrays.fill(counterPositions, -1);
        for (int position = 0; position < rowLength; position++) {
            counterPositions[table.counters().get(position).index()] = position;
        }
        groupsAddress = arena.allocateZeroed((long) graph.getVertexCount() * Integer.BYTES);
    }

    boolean isEmpty() {
        return batchSize == 0 && modifiedGroups.isEmpty();
    }

    void addDelta(int vertex, int counterIndex, long delta) {
        int position = counterPositions[counterIndex];
        if (position >= 0) {
            batchVertices[batchSize] = vertex;
            batchPositions[batchSize] = position;
            batchDeltas[batchSize] = delta;
            if (++batchSize == BATCH_SIZE) {
                applyBatch();
            }
        }
    }

    /** Writes the groups in order of their first addition in this tick, which does not depend on earlier ticks. */
    void drainTo(ByteWriter output) {
        applyBatch();
        output.writeVarint(modifiedGroups.size());
        for (int row = 0; row < modifiedGroups.size(); row++) {
            int group = modifiedGroups.getInt(row);
            rowEnds.set(group, 0);
            for (long value : valuesByGroup.get(group).elements()) {
                output.writeSigned(value);
            }
            for (int position = 0; position < rowLength; position++) {
                long delta = deltas.getLong(row * rowLength + position);
                if (delta != 0) {
                    output.writeVarint(position + 1L);
                    output.writeSigned(delta);
                }
            }
            output.writeVarint(0);
        }
        modifiedGroups.clear();
        deltas.clear();
        deltas.trim(RETAINED_DELTA_COUNT);
    }

    private void applyBatch() {
        for (int index = 0; index < batchSize; index++) {
            batchGroups[index] = UnsafeApi.getInt(getGroupAddress(batchVertices[index]));
        }
        for (int index = 0; index < batchSize; index++) {
            int group = batchGroups[index] == 0 ? assignGroup(batchVertices[index]) : batchGroups[index];
            if (rowEnds.getInt(group) == 0) {
                modifiedGroups.add(group);
                deltas.size(Math.addExact(deltas.size(), rowLength));
                rowEnds.set(group, deltas.size());
            }
            deltas.elements()[rowEnds.getInt(group) - rowLength + batchPositions[index]] += batchDeltas[index];
        }
        batchSize = 0;
    }

    private int assignGroup(int vertex) {
        int group = UnsafeApi.getInt(getGroupAddress(vertex));
        if (group != 0) {
            return group;
        }
        long[] values = new long[table.groupBy().size()];
        Arrays.setAll(
                values,
                index -> graph.getVertexAttribute(table.groupBy().get(index).index())
                        .getLong(vertex));
        LongArrayList key = LongArrayList.wrap(values);
        group = groupsByValues.getInt(key);
        if (group == 0) {
            group = valuesByGroup.size();
            groupsByValues.put(key, group);
            valuesByGroup.add(key);
            rowEnds.add(0);
        }
        UnsafeApi.putInt(getGroupAddress(vertex), group);
        return group;
    }

    private long getGroupAddress(int vertex) {
        return groupsAddress + (long) vertex * Integer.BYTES;
    }
}
