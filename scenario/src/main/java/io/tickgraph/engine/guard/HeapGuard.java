package io.tickgraph.engine.guard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Stops the model that fills the heap before another thread gets an {@link OutOfMemoryError}. The JVM clears every soft
 * reference before it throws one, so a softly referenced array both signals a full heap and leaves memory to find the
 * cause. See journal/model-isolation.md. Thread-safe.
 */
final class HeapGuard {
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();
    static final int RESERVE_BYTES = (int) Math.min(MAX_HEAP_BYTES / 16, 128 << 20);
    private static final int RESERVE_CHUNK_COUNT = 8;
    private static final long MAX_GROWTH_BYTES = MAX_HEAP_BYTES / 8;
    /** Small enough that 64 threads together stay within the reserve. */
    private static final long MAX_CALL_BYTES = RESERVE_BYTES / 128;

    private static final long INSPECTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final StackWalker STACK_WALKER = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private final ThreadLocal<CallMeter> callMeters = ThreadLocal.withInitial(CallMeter::new);
    private volatile SoftReference<byte[][]> reserve = new SoftReference<>(null);
    private long nextInspectionNanos = System.nanoTime();
    private int inspectionCount;

    boolean isReserveReleased() {
        return reserve.refersTo(null);
    }

    /** Throws {@link HeapExhaustionError} if the heap is full and the calling model retains or allocates too much. */
    synchronized void checkCallingModel(boolean isMethodEntry) {
        CallMeter meter = callMeters.get();
        long callBytes = meter.readCallBytes();
        List<ModelClassLoader> frameLoaders = STACK_WALKER.walk(
                frames -> frames.map(frame -> frame.getDeclaringClass().getClassLoader())
                        .filter(ModelClassLoader.class::isInstance)
                        .map(ModelClassLoader.class::cast)
                        .limit(2)
                        .toList());
        RetainedMemory retained = frameLoaders.getFirst().getRetainedMemory();
        if (retained == null
                || !isReserveReleased()
                || (System.nanoTime() - nextInspectionNanos >= 0 && tryRestoreReserve())) {
            return;
        }
        if (meter.inspectionIndex != inspectionCount || (isMethodEntry && frameLoaders.size() == 1)) {
            callBytes = 0;
        }
        checkModel(retained, callBytes);
        meter.setCallBytes(inspectionCount, callBytes);
    }

    private void checkModel(RetainedMemory retained, long callBytes) {
        if (retained.hasGrown(MAX_GROWTH_BYTES, inspectionCount)) {
            throw new HeapExhaustionError(
                    "its static fields or program object keep growing. Keep state in declared fields");
        }
        if (callBytes > MAX_CALL_BYTES) {
            throw new HeapExhaustionError("one call keeps allocating");
        }
    }

    /** Returns false if the heap is full. The JVM also clears a soft reference for its age. */
    private boolean tryRestoreReserve() {
        long startNanos = System.nanoTime();
        inspectionCount++;
        SoftReference<byte[][]> restored = allocateReserve();
        // Fragmentation can make half of a full heap count as free, so only a second allocation proves free space.
        Runtime runtime = Runtime.getRuntime();
        boolean isMostlyFree = runtime.totalMemory() - runtime.freeMemory() < MAX_HEAP_BYTES / 3;
        if (!restored.refersTo(null) && (isMostlyFree || !allocateReserve().refersTo(null))) {
            reserve = restored;
        }
        if (!isReserveReleased()) {
            return true;
        }
        // The collections of failed attempts take at most a fifth of the time.
        long endNanos = System.nanoTime();
        nextInspectionNanos = endNanos + Math.max(INSPECTION_INTERVAL_NANOS, 4 * (endNanos - startNanos));
        return false;
    }

    /** The chunks are only softly reachable during each allocation, so other threads can always reclaim them. */
    private static SoftReference<byte[][]> allocateReserve() {
        var chunks = new SoftReference<>(new byte[RESERVE_CHUNK_COUNT][]);
        try {
            for (int index = 0; index < RESERVE_CHUNK_COUNT && !chunks.refersTo(null); index++) {
                storeChunk(chunks, index, new byte[RESERVE_BYTES / RESERVE_CHUNK_COUNT]);
            }
        } catch (OutOfMemoryError _) {
            chunks.clear();
        }
        return chunks;
    }

    private static void storeChunk(SoftReference<byte[][]> reference, int index, byte[] chunk) {
        byte[][] chunks = reference.get();
        if (chunks != null) {
            chunks[index] = chunk;
        }
    }

    /** Counts the bytes that a thread allocates in one call from the engine, without those of the guard itself. */
    private static final class CallMeter {
        int inspectionIndex;
        private long originBytes;

        void setCallBytes(int currentInspection, long callBytes) {
            inspectionIndex = currentInspection;
            originBytes = readAllocatedBytes() - callBytes;
        }

        long readCallBytes() {
            return readAllocatedBytes() - originBytes;
        }

        private static long readAllocatedBytes() {
            return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
        }
    }
}
