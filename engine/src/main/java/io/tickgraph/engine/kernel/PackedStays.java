package io.tickgraph.engine.kernel;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.state.FieldColumn;
import io.tickgraph.engine.state.TimerIndex;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.concurrent.Semaphore;

/**
 * A write-back copy of three columns, with one <b>word</b> per vertex: from the lowest bit the state, the episode, and the exit
 * tick as an offset from a base tick. A susceptible vertex has no exit, and instead the offset of its latest change. While the
 * words exist, the columns are valid only directly after {@link #writeBack}.
 */
final class PackedStays implements CheckedState {
    static final int STATE_BITS = 4;
    static final int STATE_MASK = (1 << STATE_BITS) - 1;
    static final int EXIT_SHIFT = 16;
    static final int EPISODE_MASK = (1 << (EXIT_SHIFT - STATE_BITS)) - 1;
    static final int MAX_EXIT_OFFSET = (1 << (Integer.SIZE - EXIT_SHIFT)) - 1;

    /** The highest bit of the episode. Once it is set, the word must not change in a later tick. */
    static final int OVERFLOW_BIT = 1 << (EXIT_SHIFT - 1);

    private static final int BLOCK_LENGTH = Windows.MAX_ROW_COUNT;

    /** For the words of all shards, which are on the heap because a vector can gather only from an array. */
    private static final Semaphore SPARE_HEAP_KIB =
            new Semaphore((int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 8 / 1024));

    private final FieldColumn states;
    private final FieldColumn episodes;
    private final TimerIndex exits;
    private final int vertexCount;
    private final PackedTables tables;

    /** The tick from which the offsets count. */
    private final CheckedLong baseTick = new CheckedLong();

    /** Padded to a multiple of 64; empty unless the state is packed. */
    private int[] words = IntArrays.EMPTY_ARRAY;

    private long checksum;

    /** Whether words have been discarded that did not match the checksum. */
    private boolean isCorrupt;

    PackedStays(FieldColumn states, FieldColumn episodes, TimerIndex exits, int vertexCount, PackedTables tables) {
        this.states = states;
        this.episodes = episodes;
        this.exits = exits;
        this.vertexCount = vertexCount;
        this.tables = tables;
    }

    boolean isPacked() {
        return words.length > 0;
    }

    int getBaseTick() {
        return (int) baseTick.get();
    }

    int[] getWords() {
        return words;
    }

    /** Creates the words from the columns after {@code lastTick}, unless a value does not fit or the heap is short. */
    void packColumns(int lastTick) {
        if (!SPARE_HEAP_KIB.tryAcquire(computeSizeKib())) {
            return;
        }
        try {
            createWords(lastTick);
        } finally {
            SPARE_HEAP_KIB.release(isPacked() ? 0 : computeSizeKib());
        }
    }

    /** Frees the words without writing them back. */
    void discardWords() {
        SPARE_HEAP_KIB.release(isPacked() ? computeSizeKib() : 0);
        words = IntArrays.EMPTY_ARRAY;
        checksum = 0;
    }

    private int computeSizeKib() {
        return Math.ceilDiv(vertexCount, 1024 / Integer.BYTES);
    }

    private void createWords(int lastTick) {
        int[] packed = new int[IndexSet.countWords(vertexCount) * Long.SIZE];
        long[][] values = new long[3][BLOCK_LENGTH];
        FieldColumn[] columns = listColumns();
        for (int first = 0; first < vertexCount; first += BLOCK_LENGTH) {
            int count = Math.min(BLOCK_LENGTH, vertexCount - first);
            for (int index = 0; index < columns.length; index++) {
                columns[index].markAccessed(first, first + count);
                columns[index].getAll(first, count, values[index]);
            }
            if (!encodeWords(values[0], values[1], values[2], count, lastTick, packed, first)) {
                return;
            }
        }
        words = packed;
        checksum = Checksums.weighInts(words);
        baseTick.set(lastTick);
    }

    /** Stores the words, if any, in the columns. */
    void writeBack() {
        if (!isPacked()) {
            return;
        }
        isCorrupt = !isIntact();
        long[][] values = new long[3][BLOCK_LENGTH];
        int[] vertices = new int[BLOCK_LENGTH];
        FieldColumn[] columns = listColumns();
        for (int first = 0; first < vertexCount; first += BLOCK_LENGTH) {
            int count = Math.min(BLOCK_LENGTH, vertexCount - first);
            for (int row = 0; row < count; row++) {
                vertices[row] = first + row;
            }
            readStays(vertices, count, values[0], values[1], values[2]);
            for (int index = 0; index < columns.length; index++) {
                columns[index].overwriteRange(first, values[index], count);
            }
        }
    }

    /** Replaces the words, if any, with the columns. */
    void unpackWords() {
        if (isPacked()) {
            writeBack();
            exits.resetBounds();
            discardWords();
        }
    }

    /** {@code checksumChange} is that of {@link Checksums#weighInts}. */
    void storeWords(int[] vertices, int[] newWords, int count, long checksumChange) {
        int[] elements = words;
        for (int row = 0; row < count; row++) {
            elements[vertices[row]] = newWords[row];
        }
        checksum += checksumChange;
    }

    void readStays(int[] vertices, int count, long[] stateValues, long[] episodeValues, long[] exitTicks) {
        long timedStates = tables.timedStates();
        int base = getBaseTick();
        for (int row = 0; row < count; row++) {
            long word = Integer.toUnsignedLong(words[vertices[row]]);
            stateValues[row] = word & STATE_MASK;
            episodeValues[row] = (word >>> STATE_BITS) & EPISODE_MASK;
            exitTicks[row] = ((word >>> EXIT_SHIFT) + base) & -((timedStates >>> (word & STATE_MASK)) & 1);
        }
    }

    @Override
    public boolean isIntact() {
        return !isCorrupt && baseTick.isIntact() && checksum == Checksums.weighInts(words);
    }

    @Override
    public void flipBit(long bitIndex) {
        if (bitIndex / Integer.SIZE % 16 == 0) {
            baseTick.flipBit(bitIndex);
        } else if (words.length > 0) {
            words[(int) (bitIndex / Integer.SIZE % words.length)] ^= 1 << bitIndex;
        }
    }

    private FieldColumn[] listColumns() {
        return new FieldColumn[] {states, episodes, exits.getColumn()};
    }

    /** Returns false if a value does not fit, or if a fork has left an exit that the state does not imply. */
    private boolean encodeWords(
            long[] stateValues, long[] episodeValues, long[] exitTicks, int count, int base, int[] output, int first) {
        long signs = 0;
        for (int row = 0; row < count; row++) {
            long timedMask = -((tables.timedStates() >>> (int) stateValues[row]) & 1);
            long offset = exitTicks[row] - (base & timedMask);
            signs |= (offset + timedMask)
                    | ((MAX_EXIT_OFFSET & timedMask) - offset)
                    | ((OVERFLOW_BIT >>> STATE_BITS) - 1 - episodeValues[row]);
            output[first + row] =
                    (int) ((offset << EXIT_SHIFT) | (episodeValues[row] << STATE_BITS) | stateValues[row]);
        }
        return signs >= 0;
    }
}
