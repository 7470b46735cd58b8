package io.tickgraph.engine.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;

/** Allocates native memory that Linux may back with huge pages, which spares random reads most TLB misses. */
@SuppressWarnings("restricted")
public final class HugePageMemory {
    static final long HUGE_PAGE_BYTES = 2L << 20;

    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final FunctionDescriptor MMAP =
            FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final FunctionDescriptor MADVISE = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    private static final FunctionDescriptor MUNMAP = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG);

    private HugePageMemory() {}

    /**
     * Returns memory that is freed with {@code arena}. The arena's own allocator touches pages before they can be
     * advised.
     */
    public static MemorySegment allocateSegment(Arena arena, long sizeBytes) {
        if (!CLibrary.IS_LINUX || sizeBytes < HUGE_PAGE_BYTES) {
            return arena.allocate(sizeBytes, NativeMemory.CACHE_LINE_BYTES);
        }
        long address = mapPages(sizeBytes);
        return MemorySegment.ofAddress(address).reinterpret(sizeBytes, arena, _ -> unmapPages(address, sizeBytes));
    }

    static long mapPages(long sizeBytes) {
        var start = (MemorySegment) CLibrary.callFunction(
                "mmap",
                MMAP,
                MemorySegment.NULL,
                roundToPages(sizeBytes),
                PROT_READ_WRITE,
                MAP_PRIVATE_ANONYMOUS,
                -1,
                0L);
        if (start.address() == -1) {
            throw new OutOfMemoryError("Cannot allocate sizeBytes=" + sizeBytes + " of native memory");
        }
        CLibrary.callFunction("madvise", MADVISE, start, sizeBytes, MADV_HUGEPAGE);
        return start.address();
    }

    /** Frees the physical memory of whole pages, which stay mapped. */
    static void discardPages(long address, long sizeBytes) {
        CLibrary.callFunction("madvise", MADVISE, MemorySegment.ofAddress(address), sizeBytes, MADV_DONTNEED);
    }

    static void unmapPages(long address, long sizeBytes) {
        CLibrary.callFunction("munmap", MUNMAP, MemorySegment.ofAddress(address), roundToPages(sizeBytes));
    }

    private static long roundToPages(long sizeBytes) {
        return Math.ceilDiv(sizeBytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    }
}
