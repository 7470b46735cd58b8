package io.tickgraph.engine.state;

import io.tickgraph.engine.CaptureLimitException;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.List;
import org.agrona.BitUtil;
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

    /** The mean growth per write: a log has up to twice the capacity that it uses, and becomes a copy of twice its size. */
    private static final long MAX_BYTES_PER_WRITE = 4 * ENTRY_BYTES;

    private final CaptureHeader header;
    private final int groupShift;
    private final int groupCount;
    private final NativeArena columnArena;
    private final NativeArena arena = new NativeArena();

    /** The columns that were unallocated, and therefore zero, when the capture started. */
    private final boolean[] zeroColumns;

    /** The element size of each column when the capture started. */
    private final int[] sizeShifts;

    /** Confined to the executing thread: whether modifications of a page no longer need the barrier. */
    private final boolean[] unguarded;

    // Guarded by this. A page's block is an undo log if its entry count is positive, and otherwise a copy or 0.
    private final long[] blocks;
    private final int[] entryCounts;
    private final boolean[] transferred;
    private long copiedBytes;
    private long logBytes;

    /** The size of the pages that are not zero and have not been transferred. */
    private long pendingBytes;

    private long limitBytes = Long.MAX_VALUE;
    private boolean hasExceededLimit;
    private boolean closed;

    PreservedPages(CaptureHeader header, List<StateColumn> columns, NativeArena columnArena) {
        zeroColumns = new boolean[columns.size()];
        columns.forEach(column -> zeroColumns[column.getIndex()] = !column.isAllocated());
        sizeShifts = columns.stream().mapToInt(StateColumn::getSizeShift).toArray();
        this.header = header;
        this.columnArena = columnArena;
        groupShift = header.groupShift();
        groupCount = header.getGroupCount();
        int pageCount = Math.multiplyExact(groupCount, header.columns().size());
        unguarded = new boolean[pageCount];
        blocks = new long[pageCount];
        entryCounts = new int[pageCount];
        transferred = new boolean[pageCount];
        pendingBytes = columns.stream()
                .filter(StateColumn::isAllocated)
                .mapToLong(column -> (long) header.vertexCount() << column.getSizeShift())
                .sum();
    }

    /** Called by the executing thread before it modifies the value of {@code vertex}. */
    void preserveValue(StateColumn column, int vertex) {
        int page = getPageIndex(column, vertex);
        if (!unguarded[page]) {
            unguarded[page] = preserveGuardedValue(column, vertex, page);
        }
    }

    /** Called by the executing thread before it moves a column to other memory. */
    synchronized void preserveColumn(StateColumn column) {
        for (int group = 0; group < groupCount; group++) {
            int page = getPageIndex(column, group << groupShift);
            if (!unguarded[page] && isPending(column, page)) {
                copyPage(column, group << groupShift, page);
                enforceLimit();
            }
            unguarded[page] = true;
        }
    }

    int getSizeShift(StateColumn column) {
        return sizeShifts[column.getIndex()];
    }

    /** Reads the captured content of the page that starts at {@code vertex}, and releases its memory. */
    synchronized void transferPage(StateColumn column, int vertex, long[] values) throws IOException {
        if (hasExceededLimit) {
            throw new CaptureLimitException("The old values of a capture exceeded limitBytes=" + limitBytes);
        } else if (closed) {
            throw new IOException("The state capture or its executor is closed");
        }

        int page = getPageIndex(column, vertex);
        if (entryCounts[page] > 0) {
            copyPage(column, vertex, page);
        }
        if (zeroColumns[column.getIndex()]) {
            Arrays.fill(values, 0);
        } else {
            pendingBytes -= getPageBytes(column, vertex);
            long address = blocks[page] == 0 ? column.getAddress(vertex) : blocks[page];
            NativeMemory.getAllUnsigned(
                    address, getSizeShift(column), header.getRowCount(vertex >>> groupShift), values);
        }
        if (blocks[page] != 0) {
            arena.freeMemory(blocks[page]);
            copiedBytes -= getPageBytes(column, vertex);
        }
        transferred[page] = true;
    }

    /** Returns the memory that the pages may take after {@code writeCount} more writes. */
    synchronized long estimateMemoryBytes(long writeCount) {
        return Math.min(
                getMaxMemoryBytes(),
                Math.max(copiedBytes, COPY_BUDGET_BYTES) + logBytes + writeCount * MAX_BYTES_PER_WRITE);
    }

    /** Returns the memory that the pages take if every value is written. */
    synchronized long getMaxMemoryBytes() {
        return closed ? 0 : pendingBytes;
    }

    synchronized void setLimitBytes(long sizeBytes) {
        limitBytes = sizeBytes;
    }

    synchronized boolean hasExceededLimit() {
        return hasExceededLimit;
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
        if (!isPending(column, page)) {
            return true;
        }
        int entryCount = entryCounts[page];
        if (copiedBytes < COPY_BUDGET_BYTES
                || 2 * ENTRY_BYTES * Math.max(entryCount, MIN_LOG_CAPACITY) >= getPageBytes(column, vertex)) {
            copyPage(column, vertex, page);
            enforceLimit();
            return true;
        }
        if (entryCount == 0 || (entryCount >= MIN_LOG_CAPACITY && Integer.bitCount(entryCount) == 1)) {
            blocks[page] = arena.reallocateMemory(blocks[page], getLogBytes(entryCount + 1));
            logBytes += getLogBytes(entryCount + 1) - getLogBytes(entryCount);
        }
        long entry = blocks[page] + entryCount * ENTRY_BYTES;
        UnsafeApi.putLong(entry, column.get(vertex));
        UnsafeApi.putChar(entry + Long.BYTES, (char) (vertex & ((1 << groupShift) - 1)));
        entryCounts[page] = entryCount + 1;
        enforceLimit();
        return false;
    }

    /** Waiting for the writer instead would hold a thread that other runs need. */
    private void enforceLimit() {
        if (copiedBytes + logBytes > limitBytes) {
            hasExceededLimit = true;
            close();
        }
    }

    /** Replaces the page's undo log, which may be empty, with a copy of its captured content. */
    private void copyPage(StateColumn column, int vertex, int page) {
        int sizeShift = getSizeShift(column);
        long pageBytes = getPageBytes(column, vertex);
        long copy = arena.reallocateMemory(0, pageBytes);
        UnsafeApi.copyMemory(column.getAddress((vertex >>> groupShift) << groupShift), copy, pageBytes);
        for (int entryIndex = entryCounts[page] - 1; entryIndex >= 0; entryIndex--) {
            long entry = blocks[page] + entryIndex * ENTRY_BYTES;
            long row = UnsafeApi.getChar(entry + Long.BYTES);
            NativeMemory.putTruncated(copy + (row << sizeShift), sizeShift, UnsafeApi.getLong(entry));
        }
        arena.freeMemory(blocks[page]);
        logBytes -= getLogBytes(entryCounts[page]);
        blocks[page] = copy;
        entryCounts[page] = 0;
        copiedBytes += pageBytes;
    }

    /** Returns the capacity of an undo log with {@code entryCount} entries. */
    private static long getLogBytes(int entryCount) {
        return entryCount == 0
                ? 0
                : Math.max(BitUtil.findNextPositivePowerOfTwo(entryCount), MIN_LOG_CAPACITY) * ENTRY_BYTES;
    }

    /** Returns whether the capture still has to read the page. */
    private boolean isPending(StateColumn column, int page) {
        return !closed && !transferred[page] && !zeroColumns[column.getIndex()];
    }

    private int getPageIndex(StateColumn column, int vertex) {
        return column.getIndex() * groupCount + (vertex >>> groupShift);
    }

    private long getPageBytes(StateColumn column, int vertex) {
        return (long) header.getRowCount(vertex >>> groupShift) << getSizeShift(column);
    }
}
