package io.tickgraph.protocol.worker.execution;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Computes the CRC32C of many ranges. Most batches have a few bytes, for which the JDK's loops mispredict their branches. */
final class RangeChecksums {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The checksum of each number of zero bytes. */
    private static final int[] ZERO_CHECKSUMS = new int[Long.BYTES + 1];

    /** A CRC is linear: each value of each of the last eight bytes changes it by a constant. */
    private static final int[] BYTE_TERMS = new int[Long.BYTES << Byte.SIZE];

    static {
        var general = new RangeChecksums();
        Arrays.setAll(ZERO_CHECKSUMS, sizeBytes -> general.computeWithJdk(new byte[sizeBytes], 0, sizeBytes));
        Arrays.setAll(BYTE_TERMS, index -> {
            var bytes = new byte[Long.BYTES];
            bytes[index >> Byte.SIZE] = (byte) index;
            return general.computeWithJdk(bytes, 0, Long.BYTES) ^ ZERO_CHECKSUMS[Long.BYTES];
        });
    }

    private final CRC32C checksum = new CRC32C();

    /** Requires a positive {@code sizeBytes}. */
    int computeChecksum(byte[] data, int offset, int sizeBytes) {
        if (sizeBytes > Long.BYTES || offset > data.length - Long.BYTES) {
            return computeWithJdk(data, offset, sizeBytes);
        }
        long word = (long) LONGS.get(data, offset) << (Long.SIZE - Byte.SIZE * sizeBytes);
        int result = ZERO_CHECKSUMS[sizeBytes];
        for (int index = 0; index < Long.BYTES; index++) {
            result ^= BYTE_TERMS[(index << Byte.SIZE) + ((int) (word >>> (Byte.SIZE * index)) & 0xFF)];
        }
        return result;
    }

    private int computeWithJdk(byte[] data, int offset, int sizeBytes) {
        checksum.reset();
        checksum.update(data, offset, sizeBytes);
        return (int) checksum.getValue();
    }
}
