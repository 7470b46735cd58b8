package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.BoundaryRows;
import io.tickgraph.graph.GraphShard;
import java.lang.foreign.MemorySegment;
import java.util.stream.LongStream;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The changes of {@link SignalCounts} by the broadcasts that early updates start and stop. They are added while the senders'
 * rows are in the cache for their boundary entries, and merged a tick later, when the counts may change
 * (journal/edge-visits.md). A vertex has one byte, which is 128 more than its change.
 */
final class StagedCounts implements CheckedState, RowChunks.CarryHandler {
    private static final int BLOCK_WORD_COUNT = 512;

    /** With fewer senders than one per this many vertices, the merge would cost more than a second visit. */
    private static final int MIN_SENDER_RATIO = 128;

    /** The boundary entries of most rows end within this many bytes after their targets. */
    private static final int ROW_SURPLUS_BYTES = 24;

    private static final int BIAS = 0x80;
    private static final long BIASES = 0x80808080_80808080L;
    private static final long[] UNCHANGED_BLOCK =
            LongStream.generate(() -> BIASES).limit(BLOCK_WORD_COUNT).toArray();

    // The values of the phase.
    private static final int EMPTY = 0;
    private static final int STAGED = 1;
    private static final int COMMITTED = 2;

    private final GraphShard graph;
    private final int targetMask;
    private final int wordCount;
    private final NativeArray changes;

    /** The vertex of each wrap of a byte; complemented for a wrap below zero. */
    private final SourceList carries;

    private final CheckedLong signalCount;
    private final CheckedLong phase;

    StagedCounts(GraphShard graph, NativeArena arena, CheckedParts parts) {
        this.graph = graph;
        targetMask = BitUtil.findNextPositivePowerOfTwo(graph.getVertexCount()) - 1;
        wordCount = IndexSet.countWords(graph.getVertexCount()) * Long.BYTES;
        changes = new NativeArray(targetMask + 1, 1, arena);
        carries = parts.addPart(new SourceList(0));
        signalCount = parts.addPart(new CheckedLong());
        phase = parts.addPart(new CheckedLong());
    }

    /** Returns whether staging the changes of {@code senderCount} senders is possible and profitable. */
    boolean acceptsSenders(int senderCount) {
        return phase.get() == EMPTY && senderCount > graph.getVertexCount() / MIN_SENDER_RATIO;
    }

    /** Implements {@link BoundaryRows.RowLoader}: adds the weight of each sender's tag to its local targets. */
    void stageRows(int[] senders, int[] tags, int first, int count) {
        if (first == 0) {
            beginStaging();
        }
        Workspace workspace = Workspace.getCurrent();
        EdgeBatch batch = workspace.edges;
        batch.resetRows(false, count, 0);
        batch.appendSources(senders, first, count);
        batch.locateLocalEdges(graph, ROW_SURPLUS_BYTES);
        int[] addends = workspace.positions.resize(count);
        for (int row = 0; row < count; row++) {
            addends[row] = BoundaryRows.getWeight(tags[first + row]);
        }
        signalCount.add(workspace.chunks.addRows(batch, addends, changes.getAddress(0), targetMask, this));
    }

    @Override
    public void addCarry(int vertex, int carry) {
        carries.getSources().append(carry > 0 ? vertex : ~vertex);
        carries.addToChecksum(carries.getSize() - 1);
    }

    /** Commits the staged changes if they are {@code valid}, and otherwise discards them. Returns whether it commits any. */
    boolean finishTick(boolean valid) {
        if (phase.get() != STAGED) {
            return false;
        }
        phase.set(valid ? COMMITTED : EMPTY);
        return valid;
    }

    /** Discards the committed changes, if any. */
    void discardChanges() {
        if (phase.get() == COMMITTED) {
            phase.set(EMPTY);
        }
    }

    /** Moves the committed changes, if any, to {@code inbox}. */
    void mergeInto(Inbox inbox, Workspace workspace) {
        if (phase.get() != COMMITTED) {
            return;
        }
        SignalCounts counts = inbox.counts;
        counts.makeDense();
        long[] sums = workspace.reserveLongs(BLOCK_WORD_COUNT);
        for (int firstWord = 0; firstWord < wordCount; firstWord += BLOCK_WORD_COUNT) {
            mergeBlock(firstWord, Math.min(BLOCK_WORD_COUNT, wordCount - firstWord), counts, sums);
        }
        carries.verifyChecksum();
        for (int index = 0; index < carries.getSize(); index++) {
            int value = carries.getSources().getValues()[index];
            counts.addCarry(value < 0 ? ~value : value, value < 0 ? -1 : 1);
        }
        counts.addToChecksum(signalCount.get());
        inbox.signalCount.add(signalCount.get());
        phase.set(EMPTY);
    }

    /** A corrupt byte is discarded, or merged into counts whose checksum then detects it. */
    @Override
    public boolean isIntact() {
        return true;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (changes.isAllocated()) {
            int vertex = (int) (bitIndex / Byte.SIZE % graph.getVertexCount());
            changes.put(vertex, changes.get(vertex) ^ (1L << (bitIndex % Byte.SIZE)));
        }
    }

    /** Resets the changes, which also loads them into the cache. */
    private void beginStaging() {
        changes.ensureAllocated();
        for (int word = 0; word < wordCount; word += BLOCK_WORD_COUNT) {
            UnsafeApi.copyMemory(
                    UNCHANGED_BLOCK,
                    NativeMemory.LONG_ARRAY_OFFSET,
                    null,
                    changes.getAddress(word * Long.BYTES),
                    (long) Math.min(BLOCK_WORD_COUNT, wordCount - word) * Long.BYTES);
        }
        carries.clear();
        signalCount.set(0);
        phase.set(STAGED);
    }

    private void mergeBlock(int firstWord, int count, SignalCounts counts, long[] sums) {
        int firstVertex = firstWord * Long.BYTES;
        long address = counts.getAddress(firstVertex);
        long changesAddress = changes.getAddress(firstVertex);
        if (hasWraps(address, changesAddress, count)) {
            for (int offset = 0; offset < count * Long.BYTES; offset += Long.BYTES) {
                if (findWraps(UnsafeApi.getLong(address + offset), UnsafeApi.getLong(changesAddress + offset)) != 0) {
                    mergeWithCarries(firstVertex + offset, counts);
                }
            }
        }
        // The JIT compiler does not vectorize a loop that stores to native memory and loads from other native memory.
        addWords(address, changesAddress, count, sums);
        UnsafeApi.copyMemory(sums, NativeMemory.LONG_ARRAY_OFFSET, null, address, (long) count * Long.BYTES);
    }

    /** Moves the changes of the word that starts at {@code firstVertex}. */
    private void mergeWithCarries(int firstVertex, SignalCounts counts) {
        for (int vertex = firstVertex; vertex < firstVertex + Long.BYTES; vertex++) {
            RowChunks.addWithCarry(counts.getAddress(0), vertex, (int) changes.get(vertex) - BIAS, counts);
            changes.put(vertex, BIAS);
        }
    }

    private static boolean hasWraps(long countsAddress, long changesAddress, int count) {
        MemorySegment countWords = NativeMemory.createView(countsAddress, count);
        MemorySegment changeWords = NativeMemory.createView(changesAddress, count);
        long wraps = 0;
        for (int index = 0; index < count; index++) {
            wraps |= findWraps(NativeMemory.getWord(countWords, index), NativeMemory.getWord(changeWords, index));
        }
        return wraps != 0;
    }

    /** Returns the high bit of each byte of {@code counts} that wraps: that of both operands, and the carry into it, are equal. */
    private static long findWraps(long counts, long changes) {
        long lowSums = (counts & ~BIASES) + (changes & ~BIASES);
        return ~((counts ^ changes) | (counts ^ lowSums)) & BIASES;
    }

    private static void addWords(long countsAddress, long changesAddress, int count, long[] sums) {
        MemorySegment countWords = NativeMemory.createView(countsAddress, count);
        MemorySegment changeWords = NativeMemory.createView(changesAddress, count);
        for (int index = 0; index < count; index++) {
            sums[index] = NativeMemory.getWord(countWords, index) + NativeMemory.getWord(changeWords, index) - BIASES;
        }
    }

}
