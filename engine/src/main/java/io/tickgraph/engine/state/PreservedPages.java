package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import java.io.IOException;
import java.lang.ref.Reference;
import org.agrona.UnsafeApi;

/**
 * The write barrier of an open capture: retains the old values of the pages that have not been written yet.
 *
 * <p>Up to a byte budget, the first modification copies its page. Scattered updates would make that a second copy of a
 * large state, so further pages get an undo log, which becomes a copy once it has half the size of one.
 */
final class PreservedPages implements AutoCloseable {
    private static final long COPY_BUDGET_BYTES = 16 << 20;

    /** An undo entry is the old value, then its 16-bit row. */
    private static final long ENTRY_BYTES = Long.BYTES + Character.BYTES;

    private static final int MIN_LOG_CAPACITY = 64;

    private final CaptureHeader header;
    private final int groupShift;
    private final int groupCount;
    private final NativeArena columnArena;
    private final NativeArena arena = new NativeArena();

    /** Confined to the executing thread: whether modifications of a page no longer need the barrier. */
    private final boolean[] unguarded;

    // Guarded by this. A page's block is an undo log if its entry count is positive, and otherwise a copy or 0.
    private final long[] blocks;
    private final int[] entryCounts;
    private final boolean[] transferred;
    private long copiedBytes;
    private boolean closed;

    PreservedPages(CaptureHeader header, NativeArena columnArena) {
        this.header = header;
        this.columnArena = columnArena;
        groupShift = header.groupShift();
        groupCount = header.getGroupCount();
        int pageCount = Math.multiplyExact(groupCount, header.columns().size());
        unguarded = new boolean[pageCount];
        blocks = new long[pageCount];
        entryCounts = new int[pageCount];
        transferred = new boolean[pageCount];
    }

    /** Called by the executing thread before it modifies the value of {@code vertex}. */
    void preserveValue(StateColumn column, int vertex) {
        int page = getPageIndex(column, vertex);
        if (!unguarded[page]) {
            unguarded[page] = preserveGuardedValue(column, vertex, page);
        }
    }

    /** Copies the captured content of one page into {@code group} and releases its memory. */
    synchronized void transferPage(StateColumn column, RowGroup group) throws IOException {
        if (closed) {
            throw new IOException("The state capture or its executor is closed");
        }
        int vertex = group.getFirstVertex();
        int page = getPageIndex(column, vertex);
        if (entryCounts[page] > 0) {
            copyPage(column, vertex, page);
        }
        if (blocks[page] == 0) {
            group.copyPageFrom(column.getIndex(), column.getAddress(vertex));
        } else {
            group.copyPageFrom(column.getIndex(), blocks[page]);
            arena.free(blocks[page]);
            copiedBytes -= getPageBytes(column, vertex);
        }
        transferred[page] = true;
    }

    synchronized boolean isClosed() {
        return closed;
    }

    @Override
    public synchronized void close() {
        closed = true;
        try {
            arena.close();
        } finally {
            // The columns must outlive the capture even if their executor has become unreachable.
            Reference.reachabilityFence(columnArena);
        }
    }

    /** Returns whether later modifications of the page need no barrier. */
    private synchronized boolean preserveGuardedValue(StateColumn column, int vertex, int page) {
        if (closed || transferred[page]) {
            return true;
        }
        int entryCount = entryCounts[page];
        if (copiedBytes < COPY_BUDGET_BYTES
                || 2 * ENTRY_BYTES * Math.max(entryCount, MIN_LOG_CAPACITY) >= getPageBytes(column, vertex)) {
            copyPage(column, vertex, page);
            return true;
        }
        if (entryCount == 0 || (entryCount >= MIN_LOG_CAPACITY && Integer.bitCount(entryCount) == 1)) {
            blocks[page] = arena.reallocate(blocks[page], Math.max(2 * entryCount, MIN_LOG_CAPACITY) * ENTRY_BYTES);
        }
        long entry = blocks[page] + entryCount * ENTRY_BYTES;
        UnsafeApi.putLong(entry, column.getBits(vertex));
        UnsafeApi.putChar(entry + Long.BYTES, (char) (vertex & ((1 << groupShift) - 1)));
        entryCounts[page] = entryCount + 1;
        return false;
    }

    /** Replaces the page's undo log, which may be empty, with a copy of its captured content. */
    private void copyPage(StateColumn column, int vertex, int page) {
        int sizeShift = column.getFormat().sizeShift();
        long pageBytes = getPageBytes(column, vertex);
        long copy = arena.reallocate(0, pageBytes);
        UnsafeApi.copyMemory(column.getAddress((vertex >>> groupShift) << groupShift), copy, pageBytes);
        for (int entryIndex = entryCounts[page] - 1; entryIndex >= 0; entryIndex--) {
            long entry = blocks[page] + entryIndex * ENTRY_BYTES;
            long row = UnsafeApi.getChar(entry + Long.BYTES);
            NativeMemory.putTruncated(copy + (row << sizeShift), sizeShift, UnsafeApi.getLong(entry));
        }
        arena.free(blocks[page]);
        blocks[page] = copy;
        entryCounts[page] = 0;
        copiedBytes += pageBytes;
    }

    private int getPageIndex(StateColumn column, int vertex) {
        return column.getIndex() * groupCount + (vertex >>> groupShift);
    }

    private long getPageBytes(StateColumn column, int vertex) {
        return (long) header.getRowCount(vertex >>> groupShift)
                << column.getFormat().sizeShift();
    }
}
