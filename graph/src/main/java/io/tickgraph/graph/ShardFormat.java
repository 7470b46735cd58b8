package io.tickgraph.graph;

import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Definitions shared by the reader and the writer of shard files. docs/graphs.md specifies the layout. */
final class ShardFormat {
    /** The ASCII bytes "TGSHARD" and a line feed, little-endian. */
    static final long MAGIC = 0x0A44524148534754L;

    static final int VERSION = 1;
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** The widest value that one 64-bit load covers at any bit offset. Wider columns use 64 bits. */
    static final int MAX_PACKED_BITS = 57;

    private static final int SECTION_ALIGNMENT = 64;

    private ShardFormat() {}

    /** Returns the start of the next section. The padding permits a 64-bit load at any offset up to {@code end}. */
    static long getNextSectionOffset(long end) {
        return (end + Long.BYTES + SECTION_ALIGNMENT - 1) & -SECTION_ALIGNMENT;
    }

    /** Returns how many low bits of a boundary entry hold the destination shard. */
    static int getShardBits(int shardCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(shardCount - 1);
    }

    static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("The Java runtime has no SHA-256 provider", exception);
        }
    }
}
