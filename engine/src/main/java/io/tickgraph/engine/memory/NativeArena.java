package io.tickgraph.engine.memory;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.lang.ref.Cleaner;
import org.agrona.UnsafeApi;

/**
 * Owns off-heap blocks and frees them when it is closed or unreachable. Unlike a shared
 * {@link java.lang.foreign.Arena}, it frees single blocks, and closing it needs no handshake with other threads.
 * Thread-safe.
 */
public final class NativeArena implements AutoCloseable {
    private static final Cleaner CLEANER = Cleaner.create();
    private static final HugePagePool POOL = new HugePagePool();
    private static final long MIN_POOLED_BYTES = 64 << 10;

    /** The size of each block, by address. */
    private final Long2LongOpenHashMap blocks = new Long2LongOpenHashMap();

    private final Cleaner.Cleanable cleanable;
    private final boolean usesHugePages;

    /** Creates an arena for short-lived blocks. */
    public NativeArena() {
        this(false);
    }

    private NativeArena(boolean usesHugePages) {
        this.usesHugePages = usesHugePages;
        cleanable = CLEANER.register(this, createDeallocator(usesHugePages, blocks));
    }

    /** Creates an arena for long-lived blocks that are accessed at random, where huge pages spare most TLB misses. */
    public static NativeArena createWithHugePages() {
        return new NativeArena(CLibrary.IS_LINUX);
    }

    /** Returns the address of {@code sizeBytes} zero bytes. */
    public long allocateZeroed(long sizeBytes) {
        long address = reallocateMemory(0, sizeBytes);
        UnsafeApi.setMemory(address, sizeBytes, (byte) 0);
        return address;
    }

    /** Resizes the block at {@code address}, or allocates one if it is 0. Added bytes are uninitialized. */
    public synchronized long reallocateMemory(long address, long sizeBytes) {
        long previousBytes = blocks.get(address);
        long resized;
        if (isPooled(usesHugePages, Math.max(previousBytes, sizeBytes))) {
            resized = isPooled(usesHugePages, sizeBytes)
                    ? POOL.allocateBlock(sizeBytes)
                    : UnsafeApi.allocateMemory(Math.max(1, sizeBytes));
            UnsafeApi.copyMemory(address, resized, Math.min(previousBytes, sizeBytes));
            freeMemory(address);
        } else {
            resized = UnsafeApi.reallocateMemory(address, Math.max(1, sizeBytes));
            blocks.remove(address);
        }
        blocks.put(resized, sizeBytes);
        return resized;
    }

    /** Frees the block at {@code address}; does nothing for 0. */
    public synchronized void freeMemory(long address) {
        if (blocks.containsKey(address)) {
            freeBlock(usesHugePages, address, blocks.remove(address));
        }
    }

    public synchronized long getSizeBytes() {
        return blocks.values().longStream().sum();
    }

    @Override
    public synchronized void close() {
        cleanable.clean();
    }

    private static boolean isPooled(boolean usesHugePages, long sizeBytes) {
        return usesHugePages && sizeBytes >= MIN_POOLED_BYTES;
    }

    private static void freeBlock(boolean usesHugePages, long address, long sizeBytes) {
        if (isPooled(usesHugePages, sizeBytes)) {
            POOL.freeBlock(address, sizeBytes);
        } else {
            UnsafeApi.freeMemory(address);
        }
    }

    private static Runnable createDeallocator(boolean usesHugePages, Long2LongOpenHashMap blocks) {
        return () -> {
            blocks.long2LongEntrySet()
                    .forEach(block -> freeBlock(usesHugePages, block.getLongKey(), block.getLongValue()));
            blocks.clear();
        };
    }
}
