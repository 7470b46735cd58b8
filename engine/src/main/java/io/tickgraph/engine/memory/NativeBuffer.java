package io.tickgraph.engine.memory;

/** A growable off-heap block. */
public final class NativeBuffer {
    private static final long MIN_SHRINKAGE_BYTES = 4 << 10;

    private final NativeArena arena;
    private long address;
    private long capacityBytes;

    public NativeBuffer(NativeArena arena) {
        this.arena = arena;
    }

    /** Returns the address, which is valid until the buffer grows or is trimmed. */
    public long getAddress() {
        return address;
    }

    /** Grows to at least {@code sizeBytes}, retaining the content, and returns the address. */
    public long reserveBytes(long sizeBytes) {
        if (sizeBytes > capacityBytes) {
            long grownBytes = Math.max(sizeBytes, capacityBytes + capacityBytes / 2);
            address = arena.reallocateMemory(address, grownBytes);
            capacityBytes = grownBytes;
        }
        return address;
    }

    /** Frees the memory of an earlier peak if {@code usedBytes} is far below the capacity, retaining those bytes. */
    public void shrinkCapacity(long usedBytes) {
        if (capacityBytes > 2 * usedBytes + MIN_SHRINKAGE_BYTES) {
            long shrunkBytes = usedBytes + usedBytes / 4;
            address = arena.reallocateMemory(address, shrunkBytes);
            capacityBytes = shrunkBytes;
        }
    }

    /** Discards the content, and frees the memory if it exceeds {@code retainedBytes}. */
    public void trimCapacity(long retainedBytes) {
        if (capacityBytes > retainedBytes) {
            arena.freeMemory(address);
            address = 0;
            capacityBytes = 0;
        }
    }
}
