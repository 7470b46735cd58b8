package io.tickgraph.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * An immutable set of shard indexes, which stays in its encoded form. {@link RecordCodec} encodes it like a {@code byte[]},
 * and never interprets it.
 *
 * <p>Layout, little-endian: nothing for the empty set. Otherwise the number of members in 16 bits, then either the members in
 * 16 bits each, or a bitmap of 64-bit words up to the last member if that is shorter.
 */
public final class ShardSet {
    public static final ShardSet EMPTY = new ShardSet(new byte[0]);

    private static final int HEADER_BYTES = Character.BYTES;
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    final byte[] bytes;

    ShardSet(byte[] bytes) {
        this.bytes = bytes;
    }

    /** {@code shards} must ascend. */
    public static ShardSet of(int... shards) {
        if (shards.length == 0) {
            return EMPTY;
        }
        var set = new ShardSet(allocateBytes(shards.length, shards[shards.length - 1]));
        for (int index = 0; index < shards.length; index++) {
            setMember(set.bytes, shards.length, index, shards[index]);
        }
        return set;
    }

    /** Returns, for each index of {@code sets}, the indexes of the sets that contain it. The cost follows their sizes. */
    public static ShardSet[] transposeSets(ShardSet[] sets) {
        var members = new int[sets.length][];
        var counts = new int[sets.length];
        var lastIndexes = new int[sets.length];
        for (int index = 0; index < sets.length; index++) {
            members[index] = sets[index].toArray();
            for (int member : members[index]) {
                counts[member]++;
                lastIndexes[member] = index;
            }
        }
        var encoded = new byte[sets.length][];
        Arrays.setAll(
                encoded, shard -> counts[shard] == 0 ? EMPTY.bytes : allocateBytes(counts[shard], lastIndexes[shard]));
        var positions = new int[sets.length];
        for (int index = 0; index < sets.length; index++) {
            for (int member : members[index]) {
                setMember(encoded[member], counts[member], positions[member]++, index);
            }
        }
        var transposed = new ShardSet[sets.length];
        Arrays.setAll(transposed, shard -> counts[shard] == 0 ? EMPTY : new ShardSet(encoded[shard]));
        return transposed;
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    public int getSize() {
        return isEmpty() ? 0 : (char) CHARS.get(bytes, 0);
    }

    public int getEncodedBytes() {
        return bytes.length;
    }

    /** Returns the members in ascending order. */
    public int[] toArray() {
        var shards = new int[getSize()];
        if (isList(bytes, shards.length)) {
            for (int index = 0; index < shards.length; index++) {
                shards[index] = (char) CHARS.get(bytes, HEADER_BYTES + index * Character.BYTES);
            }
            return shards;
        }
        for (int index = 0, word = 0; index < shards.length; word++) {
            for (long bits = (long) WORDS.get(bytes, HEADER_BYTES + word * Long.BYTES); bits != 0; bits &= bits - 1) {
                shards[index++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return shards;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ShardSet set && Arrays.equals(bytes, set.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Shows the bytes, since those of a stored frontier may have an earlier layout. */
    @Override
    public String toString() {
        return "ShardSet[" + HexFormat.of().formatHex(bytes) + "]";
    }

    private static byte[] allocateBytes(int count, int lastMember) {
        var bytes =
                new byte[HEADER_BYTES + Math.min(count * Character.BYTES, (lastMember / Long.SIZE + 1) * Long.BYTES)];
        CHARS.set(bytes, 0, (char) count);
        return bytes;
    }

    private static void setMember(byte[] bytes, int count, int index, int shard) {
        if (isList(bytes, count)) {
            CHARS.set(bytes, HEADER_BYTES + index * Character.BYTES, (char) shard);
        } else {
            bytes[HEADER_BYTES + (shard >>> 3)] |= (byte) (1 << (shard & 7));
        }
    }

    private static boolean isList(byte[] bytes, int count) {
        return bytes.length == HEADER_BYTES + count * Character.BYTES;
    }
}
