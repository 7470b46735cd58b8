package io.tickgraph.engine.memory;

import io.tickgraph.api.Hashing;
import io.tickgraph.engine.jit.VectorApi;
import java.util.zip.CRC32C;
import org.agrona.UnsafeApi;

/**
 * The checksum of {@link CheckedState}: the sum of each unsigned 32-bit unit times {@code 2 * unitIndex + 1}. A flipped bit
 * changes it by a power of two below 2^32 times an odd weight that no other unit has, so no two flips cancel.
 */
public final class Checksums {
    private Checksums() {}

    /** Returns a hash of the checksums that {@code hash} covers, followed by {@code checksum}. */
    public static long extendHash(long hash, long checksum) {
        return Hashing.mix64(hash + Hashing.GAMMA + checksum);
    }

    /** Returns the CRC32C of bytes that are never modified in place. */
    public static long computeCrc(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }

    /** Returns the term of {@code value}, or of a difference of two values, which lies within one unit at {@code byteOffset}. */
    public static long weighPart(long byteOffset, long value) {
        return (value << ((byteOffset & (Integer.BYTES - 1)) * Byte.SIZE)) * ((byteOffset >>> 1) | 1);
    }

    public static long weighInt(long index, int value) {
        return Integer.toUnsignedLong(value) * (2 * index + 1);
    }

    public static long weighWord(long index, long word) {
        return weighChange(index, 0, word);
    }

    /** Returns the change of the checksum when the 64-bit word at {@code index} is replaced. */
    public static long weighChange(long index, long oldWord, long newWord) {
        long low = Integer.toUnsignedLong((int) newWord) - Integer.toUnsignedLong((int) oldWord);
        long high = (newWord >>> Integer.SIZE) - (oldWord >>> Integer.SIZE);
        return (low + high) * (4 * index + 1) + 2 * high;
    }

    /** Returns the checksum of {@code words[start..end)}, where {@code words[0]} has the index {@code baseIndex}. */
    public static long weighWords(long baseIndex, long[] words, int start, int end) {
        int vectorCount = VectorApi.countVectorized(end - start);
        long sum = vectorCount <= 0 ? 0 : ChecksumsSimd.weighWords(baseIndex + start, words, start, vectorCount);
        for (int index = start + vectorCount; index < end; index++) {
            sum += weighWord(baseIndex + index, words[index]);
        }
        return sum;
    }

    public static long weighWords(long[] words) {
        return weighWords(0, words, 0, words.length);
    }

    /** Like {@link #weighWords}, for 32-bit values. */
    public static long weighInts(long baseIndex, int[] values, int start, int end) {
        int vectorCount = 2 * VectorApi.countVectorized((end - start) / 2);
        long sum = vectorCount <= 0 ? 0 : ChecksumsSimd.weighInts(baseIndex + start, values, start, vectorCount);
        for (int index = start + vectorCount; index < end; index++) {
            sum += weighInt(baseIndex + index, values[index]);
        }
        return sum;
    }

    public static long weighInts(int[] values) {
        return weighInts(0, values, 0, values.length);
    }

    /** Returns the checksum of {@code wordCount} words at {@code address}, of which the first has the index {@code baseIndex}. */
    public static long weighMemory(long baseIndex, long address, long wordCount) {
        int vectorCount = VectorApi.countVectorized((int) Math.min(wordCount, Integer.MAX_VALUE));
        long sum = vectorCount == 0 ? 0 : ChecksumsSimd.weighMemory(baseIndex, address, vectorCount);
        for (long index = vectorCount; index < wordCount; index++) {
            sum += weighWord(baseIndex + index, UnsafeApi.getLong(address + index * Long.BYTES));
        }
        return sum;
    }
}
