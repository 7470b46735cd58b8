package io.tickgraph.engine.memory;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.ref.Cleaner;
import org.agrona.UnsafeApi;

/**
 * Owns off-heap blocks and frees them when it is closed or unreachable. Unlike a shared {@link java.lang.foreign.Arena},
 * it frees single blocks, and closing it needs no handshake with other threads. Thread-safe.
 */
public final class NativeArena implements AutoCloseable {
    private static final Cleaner CLEANER = Cleaner.create();

    private final LongOpenHashSet blocks = new LongOpenHashSet();
    private final Cleaner.Cleanable cleanable = CLEANER.register(this, createDeallocator(blocks));

    /** Returns the address of {@code sizeBytes} zero bytes. */
    public long allocateZeroed(long sizeBytes) {
        long address = reallocate(0, sizeBytes);
        UnsafeApi.setMemory(address, sizeBytes, (byte) 0);
        return address;
    }

    /** Resizes the block at {@code address}, or allocates one if it is 0. Added bytes are uninitialized. */
    public synchronized long reallocate(long address, long sizeBytes) {
        long resized = UnsafeApi.reallocateMemory(address, Math.max(1, sizeBytes));
        blocks.remove(address);
        blocks.add(resized);
        return resized;
    }

    /** Frees the block at {@code address}; does nothing for 0. */
    public synchronized void free(long address) {
        if (blocks.remove(address)) {
            UnsafeApi.freeMemory(address);
        }
    }

    @Override
    public synchronized void close() {
        cleanable.clean();
    }

    private static Runnable createDeallocator(LongOpenHashSet blocks) {
        return () -> {
            blocks.longStream().forEach(UnsafeApi::freeMemory);
            blocks.clear();
        };
    }
}
