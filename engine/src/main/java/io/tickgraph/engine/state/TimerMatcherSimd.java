package io.tickgraph.engine.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tickgraph.engine.jit.SimdLoops;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import java.lang.foreign.Arena;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/** The vector forms of {@link TimerMatcher#matchBlocks}, by the size of a timer. */
public final class TimerMatcherSimd {
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    private TimerMatcherSimd() {}

    static void matchBytes(long address, int blockCount, int tick, long[] dueWords) {
        for (int block = 0; block < blockCount; block++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                long offset = (long) block * Long.SIZE + lane;
                bits |= ByteVector.fromMemorySegment(BYTES, NativeMemory.ADDRESS_SPACE, address + offset, LITTLE_ENDIAN)
                                .eq((byte) tick)
                                .toLong()
                        << lane;
            }
            dueWords[block] = bits;
        }
    }

    static void matchShorts(long address, int blockCount, int tick, long[] dueWords) {
        for (int block = 0; block < blockCount; block++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
                long offset = ((long) block * Long.SIZE + lane) * Short.BYTES;
                bits |= ShortVector.fromMemorySegment(
                                        SHORTS, NativeMemory.ADDRESS_SPACE, address + offset, LITTLE_ENDIAN)
                                .eq((short) tick)
                                .toLong()
                        << lane;
            }
            dueWords[block] = bits;
        }
    }

    static void matchInts(long address, int blockCount, int tick, long[] dueWords) {
        for (int block = 0; block < blockCount; block++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                long offset = ((long) block * Long.SIZE + lane) * Integer.BYTES;
                bits |= IntVector.fromMemorySegment(INTS, NativeMemory.ADDRESS_SPACE, address + offset, LITTLE_ENDIAN)
                                .eq(tick)
                                .toLong()
                        << lane;
            }
            dueWords[block] = bits;
        }
    }

    public static SimdLoops createWarmUp() {
        long[] dueWords = new long[Long.SIZE];
        long address = Arena.global()
                .allocate((long) IndexSet.REGION_SIZE * Integer.BYTES, Long.BYTES)
                .address();
        return count -> {
            int blockCount = Math.min(dueWords.length, count / VectorApi.STEP);
            matchBytes(address, blockCount, count, dueWords);
            matchShorts(address, blockCount, count, dueWords);
            matchInts(address, blockCount, count, dueWords);
        };
    }
}
