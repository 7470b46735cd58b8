package io.tickgraph.engine.kernel;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.engine.memory.WordList;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.Prefetcher;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Records by tick, in linked off-heap chunks, for less than {@link #BUCKET_COUNT} ticks ahead. A record has one or two words,
 * and the high half of its first is a {@linkplain #encodeTick tick} and a {@linkplain #encodeVertex vertex}. The checksum of a bucket is the
 * sum of its words' hashes, which does not depend on their order. It is verified when the bucket is drained.
 */
final class RecordCalendar implements CheckedState {
    static final int BUCKET_SHIFT = 58;
    private static final int BUCKET_COUNT = 1 << (Long.SIZE - BUCKET_SHIFT);
    private static final int MIN_CHUNK_LENGTH = 64;
    private static final int MAX_CHUNK_LENGTH = 256;

    /** With this many vertices per word of a chunk, the partly filled chunks take at most half a byte per vertex. */
    private static final int VERTICES_PER_CHUNK_WORD = 512;

    private static final int MAX_HASHED_COUNT = 1024;
    private static final ThreadLocal<long[]> HASHES = ThreadLocal.withInitial(() -> new long[MAX_HASHED_COUNT]);

    private final NativeArena arena;
    private final int recordLength;

    /** A power of two. */
    private final int chunkLength;

    /** By bucket, the index after its last word in the pool, or 0. Then the first free chunk. */
    private final int[] ends = new int[BUCKET_COUNT + 1];

    private final long[] bucketChecksums = new long[BUCKET_COUNT];

    /** By chunk, the previous chunk of its bucket or the next free one. Chunk 0 is unused, and ends both lists. */
    private int[] links = new int[1];

    /** Of {@link #ends}, followed by {@link #links}. */
    private long indexChecksum;

    /** No result depends on it, so it has no checksum. */
    private long usedChunkCount;

    private long poolAddress;
    private boolean isCorrupt;

    RecordCalendar(int recordLength, NativeArena arena) {
        this(recordLength, 0, arena);
    }

    /** The calendar of a shard with a high {@code vertexCount} has longer chunks, which cost less time per record. */
    RecordCalendar(int recordLength, int vertexCount, NativeArena arena) {
        chunkLength = Math.clamp(
                Integer.highestOneBit(vertexCount / VERTICES_PER_CHUNK_WORD), MIN_CHUNK_LENGTH, MAX_CHUNK_LENGTH);
        this.recordLength = recordLength;
        this.arena = arena;
    }

    static long encodeVertex(int vertex) {
        return (long) vertex << Integer.SIZE;
    }

    static int decodeVertex(long firstWord) {
        return (int) (firstWord >>> Integer.SIZE) & (GraphShard.MAX_VERTEX_COUNT - 1);
    }

    /** The sum of two results is the result for the sum of the ticks. */
    static long encodeTick(long tick) {
        return tick << BUCKET_SHIFT;
    }

    /** Returns the bits of {@code word} that {@link #encodeTick} has set. */
    static long extractTick(long word) {
        return word & encodeTick(-1);
    }

    /** Returns the checksum of {@code words[0..count)}. */
    static long sumHashes(long[] words, int count) {
        long sum = 0;
        for (int first = 0; first < count; first += MAX_HASHED_COUNT) {
            sum += Draws.hashWords(words, first, Math.min(count, first + MAX_HASHED_COUNT), HASHES.get());
        }
        return sum;
    }

    /** Adds {@code count} words of whole records. */
    void addWords(long[] words, int count) {
        if (count == 0) {
            return;
        }
        indexChecksum -= Checksums.weighInts(ends);
        try {
            checkEnds();
            long[] hashes = HASHES.get();
            for (int first = 0; first < count; first += MAX_HASHED_COUNT) {
                int end = Math.min(count, first + MAX_HASHED_COUNT);
                Draws.hashWords(words, first, end, hashes);
                for (int position = first;
                        (position = fillChunks(words, hashes, position, end)) < end;
                        position += recordLength) {
                    int bucket = (int) (words[position] >>> BUCKET_SHIFT);
                    int index = allocateChunk(findLastChunk(bucket)) * chunkLength;
                    for (int word = position; word < position + recordLength; word++) {
                        UnsafeApi.putLong(poolAddress + (long) index++ * Long.BYTES, words[word]);
                        bucketChecksums[bucket] += hashes[word - first];
                    }
                    ends[bucket] = index;
                }
            }
        } finally {
            indexChecksum += Checksums.weighInts(ends);
        }
    }

    /** Replaces the content of {@code output} with the words of {@code tick}, and removes them. Records are in no defined order. */
    void drainWords(int tick, WordList output) {
        int bucket = tick & (BUCKET_COUNT - 1);
        output.resize(0);
        if (ends[bucket] == 0) {
            return;
        }
        indexChecksum -= Checksums.weighInts(ends);
        try {
            touchChunks(findLastChunk(bucket));
            for (int end = ends[bucket], remainingCount = links.length; end != 0 && remainingCount-- > 0; ) {
                int chunk = Objects.checkIndex((end - 1) / chunkLength, links.length);
                appendWords(chunk * chunkLength, end, output);
                end = links[chunk] == 0 ? 0 : (links[chunk] + 1) * chunkLength;
                setLink(chunk, ends[BUCKET_COUNT]);
                ends[BUCKET_COUNT] = chunk;
                usedChunkCount--;
            }
            isCorrupt |= sumHashes(output.getWords(), output.getSize()) != bucketChecksums[bucket];
            ends[bucket] = 0;
            bucketChecksums[bucket] = 0;
        } finally {
            indexChecksum += Checksums.weighInts(ends);
        }
        if (isCorrupt) {
            throw new CorruptStateException("The attempts of tick=" + tick + " do not match their checksum");
        }
    }

    /** Removes the records of {@code vertices} from all ticks. {@code words} is scratch space. */
    void removeRecords(IndexSet vertices, WordList words) {
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            drainWords(bucket, words);
            long[] elements = words.getWords();
            int count = 0;
            for (int first = 0; first < words.getSize(); first += recordLength) {
                int retainedLength = vertices.contains(decodeVertex(elements[first])) ? 0 : recordLength;
                elements[count] = elements[first];
                elements[count + recordLength - 1] = elements[first + recordLength - 1];
                count += retainedLength;
            }
            addWords(elements, count);
        }
    }

    /** Returns the first tick after {@code lastTick} with a record, or {@link TickResult#NEVER}. */
    int findNextTick(int lastTick) {
        for (long tick = lastTick + 1L; links.length > 1 && tick < lastTick + (long) BUCKET_COUNT; tick++) {
            if (ends[(int) tick & (BUCKET_COUNT - 1)] != 0) {
                return (int) Math.min(tick, TickResult.NEVER);
            }
        }
        return TickResult.NEVER;
    }

    int countRecords(int tick) {
        int bucket = tick & (BUCKET_COUNT - 1);
        int count = ends[bucket] - findLastChunk(bucket) * chunkLength;
        for (int chunk = links[findLastChunk(bucket)], remainingCount = links.length;
                ends[bucket] != 0 && chunk != 0 && --remainingCount > 0;
                chunk = links[chunk]) {
            count += chunkLength;
        }
        return count / recordLength;
    }

    /** Returns a hash of the records of {@code tick}. */
    long getChecksum(int tick) {
        return bucketChecksums[tick & (BUCKET_COUNT - 1)];
    }

    long getSizeBytes() {
        return usedChunkCount * chunkLength * Long.BYTES;
    }

    @Override
    public boolean isIntact() {
        return !isCorrupt
                && indexChecksum
                        == Checksums.weighInts(ends) + Checksums.weighInts(ends.length, links, 0, links.length);
    }

    @Override
    public void flipBit(long bitIndex) {
        int index = (int) (bitIndex / Long.SIZE / 4);
        switch (links.length == 1 ? 0 : (int) (bitIndex / Long.SIZE % 4)) {
            case 0 -> ends[index % ends.length] ^= 1 << bitIndex;
            case 1 -> links[index % links.length] ^= 1 << bitIndex;
            case 2 -> bucketChecksums[index % BUCKET_COUNT] ^= 1L << bitIndex;
            default -> {
                // The last word of a bucket, so that most flips hit a record.
                int wordIndex = Math.floorMod(ends[index % BUCKET_COUNT] - 1, links.length * chunkLength);
                long address = poolAddress + (long) wordIndex * Long.BYTES;
                UnsafeApi.putLong(address, UnsafeApi.getLong(address) ^ (1L << bitIndex));
            }
        }
    }

    /** Keeps a corrupt index from addressing memory outside the pool. */
    private void checkEnds() {
        int capacity = poolAddress == 0 ? 0 : links.length * chunkLength;
        int signs = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            signs |= ends[bucket] | (capacity - ends[bucket]) | -(ends[bucket] & (recordLength - 1));
        }
        if (signs < 0) {
            throw new CorruptStateException("The end of a bucket of attempts is outside 0.." + capacity);
        }
    }

    /** Returns the position of the first record that needs a new chunk. */
    private int fillChunks(long[] words, long[] hashes, int start, int end) {
        return recordLength == 1 ? fillChunks(words, hashes, start, end, 1) : fillChunks(words, hashes, start, end, 2);
    }

    /** The loop has no call, so its values stay in registers. */
    private int fillChunks(long[] words, long[] hashes, int start, int end, int length) {
        long address = poolAddress;
        int[] bucketEnds = ends;
        long[] checksums = bucketChecksums;
        long position = start;
        long chunkMask = chunkLength - 1L;
        for (long first = start & -MAX_HASHED_COUNT; position < end; position += length) {
            long word = NativeMemory.getElement(words, position);
            long bucket = word >>> BUCKET_SHIFT;
            long index = NativeMemory.getElement(bucketEnds, bucket);
            if ((index & chunkMask) == 0) {
                break;
            }
            long checksum =
                    NativeMemory.getElement(checksums, bucket) + NativeMemory.getElement(hashes, position - first);
            NativeMemory.setElement(bucketEnds, bucket, (int) index + length);
            UnsafeApi.putLong(address + index * Long.BYTES, word);
            if (length == 2) {
                checksum += NativeMemory.getElement(hashes, position - first + 1);
                UnsafeApi.putLong(address + (index + 1) * Long.BYTES, NativeMemory.getElement(words, position + 1));
            }
            NativeMemory.setElement(checksums, bucket, checksum);
        }
        return (int) position;
    }

    /** Prefetches a list of chunks, which the hardware cannot predict. */
    private void touchChunks(int lastChunk) {
        Prefetcher prefetcher = Prefetcher.getCurrent();
        for (int chunk = lastChunk, remainingCount = links.length; chunk != 0 && --remainingCount > 0; ) {
            long offset = (long) Objects.checkIndex(chunk, links.length) * chunkLength * Long.BYTES;
            prefetcher.touchRange(poolAddress + offset, chunkLength * Long.BYTES);
            chunk = links[chunk];
        }
    }

    /** Appends the words {@code start..end-1} of the pool. */
    private void appendWords(int start, int end, WordList output) {
        Objects.checkFromToIndex(start, end, poolAddress == 0 ? 0 : links.length * chunkLength);
        int size = output.getSize();
        long[] words = output.resize(size + end - start);
        NativeMemory.copyWords(poolAddress + (long) start * Long.BYTES, words, size, end - start);
    }

    private int findLastChunk(int bucket) {
        return Math.max(0, ends[bucket] - 1) / chunkLength;
    }

    private int allocateChunk(int previousChunk) {
        if (ends[BUCKET_COUNT] == 0) {
            int oldCount = links.length;
            int newCount = oldCount + oldCount / 4 + 8;
            poolAddress =
                    arena.reallocateMemory(poolAddress, (long) Math.multiplyExact(newCount, chunkLength) * Long.BYTES);
            links = Arrays.copyOf(links, newCount);
            for (int chunk = oldCount; chunk < newCount - 1; chunk++) {
                setLink(chunk, chunk + 1);
            }
            ends[BUCKET_COUNT] = oldCount;
        }
        int chunk = ends[BUCKET_COUNT];
        ends[BUCKET_COUNT] = links[chunk];
        setLink(chunk, previousChunk);
        usedChunkCount++;
        // Loads overlap their cache misses, and the stores that follow would not.
        Prefetcher.getCurrent()
                .touchRange(
                        poolAddress + (long) Objects.checkIndex(chunk, links.length) * chunkLength * Long.BYTES,
                        chunkLength * Long.BYTES);
        return chunk;
    }

    private void setLink(int chunk, int link) {
        indexChecksum +=
                Checksums.weighInt(ends.length + chunk, link) - Checksums.weighInt(ends.length + chunk, links[chunk]);
        links[chunk] = link;
    }
}
