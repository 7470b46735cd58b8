package io.tickgraph.engine.memory;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A first-fit allocator of blocks in slabs of huge pages, so that blocks smaller than a huge page share one. Unused
 * huge pages return to the operating system at once. Thread-safe; requires Linux.
 */
final class HugePagePool {
    static final long SLAB_BYTES = 64L << 20;

    // Sizes by address. Adjacent free ranges of one slab are always merged.
    private final TreeMap<Long, Long> slabs = new TreeMap<>();
    private final TreeMap<Long, Long> freeRanges = new TreeMap<>();

    /** Returns the address of {@code sizeBytes} uninitialized bytes, aligned to a cache line. */
    synchronized long allocateBlock(long sizeBytes) {
        long blockBytes = alignUp(sizeBytes, NativeMemory.CACHE_LINE_BYTES);
        long address = freeRanges.entrySet().stream()
                .filter(range -> range.getValue() >= blockBytes)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseGet(() -> addSlab(blockBytes));
        long remainingBytes = Objects.requireNonNull(freeRanges.remove(address)) - blockBytes;
        if (remainingBytes > 0) {
            freeRanges.put(address + blockBytes, remainingBytes);
        }
        return address;
    }

    /** Frees a block. {@code sizeBytes} must be the argument of its {@link #allocateBlock}. */
    synchronized void freeBlock(long address, long sizeBytes) {
        Map.Entry<Long, Long> slab = Objects.requireNonNull(slabs.floorEntry(address));
        long blockEnd = address + alignUp(sizeBytes, NativeMemory.CACHE_LINE_BYTES);
        long start = address;
        long end = blockEnd;
        Map.Entry<Long, Long> previous = freeRanges.lowerEntry(address);
        if (address > slab.getKey() && previous != null && previous.getKey() + previous.getValue() == address) {
            start = previous.getKey();
        }
        if (end < slab.getKey() + slab.getValue() && freeRanges.containsKey(end)) {
            end += freeRanges.remove(end);
        }
        if (end - start == slab.getValue()) {
            freeRanges.remove(start);
            slabs.remove(start);
            HugePageMemory.unmapPages(start, end - start);
            return;
        }
        freeRanges.put(start, end - start);
        long pageBytes = HugePageMemory.HUGE_PAGE_BYTES;
        long firstPage = Math.max(alignUp(start, pageBytes), address & -pageBytes);
        long endPage = Math.min(end & -pageBytes, alignUp(blockEnd, pageBytes));
        if (firstPage < endPage) {
            HugePageMemory.discardPages(firstPage, endPage - firstPage);
        }
    }

    synchronized int getSlabCount() {
        return slabs.size();
    }

    private long addSlab(long blockBytes) {
        long slabBytes = Math.max(SLAB_BYTES, alignUp(blockBytes, HugePageMemory.HUGE_PAGE_BYTES));
        long address = HugePageMemory.mapPages(slabBytes);
        slabs.put(address, slabBytes);
        freeRanges.put(address, slabBytes);
        return address;
    }

    private static long alignUp(long value, long alignment) {
        return (value + alignment - 1) & -alignment;
    }
}
