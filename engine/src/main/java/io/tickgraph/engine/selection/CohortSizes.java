package io.tickgraph.engine.selection;

import io.tickgraph.api.Selection;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** The number of a shard's vertices in each class and cohort of one selection. */
final class CohortSizes implements CheckedState {
    private final int classCount;

    /** By class, then by cohort. */
    private final NativeArray sizes;

    /** They only choose between two ways to the same result, so they need no checksum. */
    private final int[] classSizes;

    private long checksum;

    CohortSizes(int classCount, NativeArena arena) {
        this.classCount = classCount;
        sizes = new NativeArray(classCount * Selection.COHORT_COUNT, Integer.BYTES, arena);
        classSizes = new int[classCount];
    }

    void allocateMemory() {
        sizes.ensureAllocated();
    }

    long getSize(int classIndex, int cohort) {
        return sizes.get(classIndex * Selection.COHORT_COUNT + cohort);
    }

    int getClassSize(int classIndex) {
        return classSizes[classIndex];
    }

    /** Stores all sizes, by class and then by cohort. */
    void copySizes(long[] output) {
        sizes.getAll(0, classCount * Selection.COHORT_COUNT, output);
    }

    /** Either class may be {@link Selection#NO_CLASS}. */
    void moveMember(int cohort, int previousClass, int classIndex) {
        addToSize(previousClass, cohort, -1);
        addToSize(classIndex, cohort, 1);
    }

    @Override
    public boolean isIntact() {
        return !sizes.isAllocated()
                || checksum == Checksums.weighMemory(0, sizes.getAddress(0), classCount * Selection.COHORT_COUNT / 2);
    }

    @Override
    public void flipBit(long bitIndex) {
        allocateMemory();
        int index = (int) (bitIndex / Integer.SIZE % ((long) classCount * Selection.COHORT_COUNT));
        sizes.put(index, sizes.get(index) ^ (1L << (bitIndex % Integer.SIZE)));
    }

    /** Has no branch on {@link Selection#NO_CLASS}, which would be unpredictable, and adds 0 to class 0 instead. */
    private void addToSize(int classIndex, int cohort, int delta) {
        int mask = ~classIndex >> (Integer.SIZE - 1);
        // A corrupt class must not become an address.
        int index = Objects.checkIndex(classIndex & mask, classCount) * Selection.COHORT_COUNT + cohort;
        long address = sizes.getAddress(index);
        int previousSize = UnsafeApi.getInt(address);
        UnsafeApi.putInt(address, previousSize + (delta & mask));
        checksum += Checksums.weighInt(index, previousSize + (delta & mask)) - Checksums.weighInt(index, previousSize);
        classSizes[classIndex & mask] += delta & mask;
    }
}
