package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The wake flags of one type. A model's changes are only listed, so the flags at delivery stay readable in a tick. */
final class WakeFlags {
    private final IndexSet nonWaking;

    /** Each change is twice its vertex, plus 1 if the flag is turned off. */
    private IndexList changes = new IndexList();

    private final SourceList suspendedChanges;

    WakeFlags(int vertexCount, CheckedParts parts) {
        nonWaking = parts.addPart(new IndexSet(vertexCount));
        suspendedChanges = parts.addPart(new SourceList(0));
    }

    IndexSet getNonWaking() {
        return nonWaking;
    }

    /** Lists the changes of a tick in {@code buffer}. */
    void beginTick(IndexList buffer) {
        changes = buffer;
        changes.resize(0);
    }

    void suspendTick() {
        suspendedChanges.copyFrom(changes, LongArrays.EMPTY_ARRAY, 0);
    }

    void resumeTick() {
        suspendedChanges.appendSourcesTo(changes);
    }

    boolean hasChanges() {
        return changes.getSize() > 0;
    }

    void setFlag(int vertex, boolean wakes) {
        changes.append(2 * vertex + (wakes ? 0 : 1));
    }

    void setFlags(int[] vertices, int count, long[] conditions) {
        for (int row = 0; row < count; row++) {
            setFlag(vertices[row], conditions[row] != 0);
        }
    }

    void applyChanges() {
        nonWaking.prefetchIfDense(changes.getSize());
        for (int start = 0; start < changes.getSize(); ) {
            start = applyAscendingRun(changes.getValues(), start, changes.getSize());
        }
        changes.resize(0);
    }

    /** Applies the changes from index {@code start} while their vertices ascend, and returns the next index. */
    private int applyAscendingRun(int[] values, int start, int end) {
        int toggleCount = 0;
        int index = start;
        for (int previous = -1; index < end && values[index] >>> 1 > previous; index++) {
            int change = values[index];
            previous = change >>> 1;
            values[toggleCount] = previous;
            toggleCount += (nonWaking.getBit(previous) ^ change) & 1;
        }
        nonWaking.toggleAscending(values, toggleCount);
        return index;
    }
}
