package io.tickgraph.engine.state;

import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * An index from due tick to vertices over the timer columns. It is derived state and is not captured.
 *
 * <p>A replaced timer leaves a stale entry, which is skipped when its tick arrives. Each tick's count of live timers is
 * exact, so {@link #getNextDueTick} depends on the columns only.
 */
public final class TimerQueue {
    /** A chunk is the position of the end of the previous chunk, then vertices, as 32-bit integers. */
    private static final int CHUNK_LENGTH = 32;

    private static final int MIN_STALE_ENTRY_LIMIT = 1024;

    private static final class Bucket {
        /** The position after the newest entry; 0 if there is none. */
        int end;

        int entryCount;
        int liveCount;
    }

    private final StateColumn[] columns;
    private final int vertexCount;
    private final NativeBuffer chunks;
    private final Int2ObjectOpenHashMap<Bucket> buckets = new Int2ObjectOpenHashMap<>();
    private final IntRBTreeSet dueTicks = new IntRBTreeSet();
    private final IntArrayList freeChunks = new IntArrayList();
    private int firedTick;
    private int allocatedLength;
    private long staleEntryCount;

    public TimerQueue(StateColumn[] columns, int vertexCount, NativeArena arena) {
        this.columns = columns;
        this.vertexCount = vertexCount;
        chunks = new NativeBuffer(arena);
    }

    /** Returns the earliest due tick, or {@link TickResult#NEVER}. */
    public int getNextDueTick() {
        return dueTicks.isEmpty() ? TickResult.NEVER : dueTicks.firstInt();
    }

    /** Records a change of a timer column. {@code dueTick} is a future tick, or 0 for none. */
    public void replaceTimer(int vertex, int oldDueTick, int dueTick) {
        if (oldDueTick > firedTick) {
            cancelTimer(oldDueTick);
        }
        if (dueTick != 0) {
            addTimer(vertex, dueTick);
        }
    }

    private void addTimer(int vertex, int dueTick) {
        Bucket bucket = buckets.get(dueTick);
        if (bucket == null || bucket.end % CHUNK_LENGTH == 0) {
            bucket = appendChunk(dueTick);
        }
        UnsafeApi.putInt(getAddress(bucket.end++), vertex);
        bucket.entryCount++;
        bucket.liveCount++;
    }

    private void cancelTimer(int dueTick) {
        staleEntryCount++;
        Bucket bucket = buckets.get(dueTick);
        if (bucket != null && --bucket.liveCount == 0) {
            removeBucket(dueTick, null);
        }
    }

    /** Adds the vertices with a timer due in {@code tick} to {@code dueVertices}. */
    public void fireTimers(int tick, IndexSet dueVertices) {
        firedTick = tick;
        if (buckets.containsKey(tick)) {
            removeBucket(tick, dueVertices);
        }
        if (staleEntryCount > MIN_STALE_ENTRY_LIMIT + (long) vertexCount * columns.length) {
            rebuildIndex(tick);
        }
    }

    /** Indexes exactly the timers that are due after {@code tick}. */
    public void rebuildIndex(int tick) {
        firedTick = tick;
        buckets.clear();
        dueTicks.clear();
        freeChunks.clear();
        allocatedLength = 0;
        staleEntryCount = 0;
        for (StateColumn column : columns) {
            for (int vertex = 0; vertex < vertexCount; vertex++) {
                int dueTick = (int) column.getBits(vertex);
                if (dueTick > tick) {
                    addTimer(vertex, dueTick);
                }
            }
        }
    }

    private Bucket appendChunk(int dueTick) {
        Bucket bucket = buckets.get(dueTick);
        if (bucket == null) {
            bucket = new Bucket();
            buckets.put(dueTick, bucket);
            dueTicks.add(dueTick);
        }
        if (freeChunks.isEmpty()) {
            freeChunks.add(allocatedLength);
            allocatedLength = Math.addExact(allocatedLength, CHUNK_LENGTH);
            chunks.reserveBytes((long) allocatedLength * Integer.BYTES);
        }
        int chunk = freeChunks.popInt();
        UnsafeApi.putInt(getAddress(chunk), bucket.end);
        bucket.end = chunk + 1;
        return bucket;
    }

    private void removeBucket(int dueTick, @Nullable IndexSet dueVertices) {
        Bucket bucket = buckets.remove(dueTick);
        dueTicks.remove(dueTick);
        staleEntryCount -= bucket.entryCount - bucket.liveCount;
        int end = bucket.end;
        while (end != 0) {
            int chunk = (end - 1) & -CHUNK_LENGTH;
            if (dueVertices != null) {
                collectDueVertices(chunk + 1, end, dueTick, dueVertices);
            }
            end = UnsafeApi.getInt(getAddress(chunk));
            freeChunks.add(chunk);
        }
    }

    private void collectDueVertices(int start, int end, int tick, IndexSet dueVertices) {
        for (int position = start; position < end; position++) {
            int vertex = UnsafeApi.getInt(getAddress(position));
            for (StateColumn column : columns) {
                if (column.getBits(vertex) == tick) {
                    dueVertices.add(vertex);
                    break;
                }
            }
        }
    }

    private long getAddress(int position) {
        return chunks.getAddress() + (long) position * Integer.BYTES;
    }
}
