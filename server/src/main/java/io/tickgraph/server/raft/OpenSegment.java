package io.tickgraph.server.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log segment to which Ratis appends. It is preallocated with zeros, and each entry is a varint size, a payload and
 * the CRC32C of both. Ratis refuses a segment in which a power loss left only some sectors of the last write.
 */
final class OpenSegment {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenSegment.class);
    private static final int SECTOR_BYTES = 512;

    private OpenSegment() {}

    /**
     * Truncates {@code file} at its first invalid entry if a sector of that entry was never written, so that it was never
     * acknowledged. Other corruption remains for Ratis to refuse. Also syncs what a killed process left unsynced.
     */
    static void truncateTornWrite(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        int offset = SegmentedRaftLogFormat.getHeaderLength();
        while (offset < content.length && hasValidChecksum(content, offset, findEntryEnd(content, offset))) {
            offset = findEntryEnd(content, offset);
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            if (!isZero(content, offset, content.length)
                    && hasUnwrittenSector(content, offset, findEntryEnd(content, offset))) {
                LOGGER.info("Discarding a torn write at offset={} of {}", offset, file);
                channel.truncate(offset);
            }
            channel.force(true);
        }
    }

    /** Returns the end offset of the entry at {@code offset}, limited to the size of {@code content}. */
    private static int findEntryEnd(byte[] content, int offset) throws IOException {
        // The copy is padded with zeros, which terminate a varint that the end of the file cuts off.
        CodedInputStream input = CodedInputStream.newInstance(Arrays.copyOfRange(content, offset, offset + Long.BYTES));
        long payloadBytes = Integer.toUnsignedLong(input.readRawVarint32());
        return (int) Math.min(content.length, payloadBytes + offset + input.getTotalBytesRead() + Integer.BYTES);
    }

    private static boolean hasValidChecksum(byte[] content, int startOffset, int endOffset) {
        int checksumOffset = endOffset - Integer.BYTES;
        if (checksumOffset <= startOffset) {
            return false;
        }
        var checksum = new CRC32C();
        checksum.update(content, startOffset, checksumOffset - startOffset);
        return (int) checksum.getValue() == ByteBuffer.wrap(content).getInt(checksumOffset);
    }

    private static boolean hasUnwrittenSector(byte[] content, int startOffset, int endOffset) {
        return IntStream.range(startOffset / SECTOR_BYTES, Math.ceilDiv(endOffset, SECTOR_BYTES))
                .anyMatch(sector -> isZero(
                        content,
                        Math.max(startOffset, sector * SECTOR_BYTES),
                        Math.min(content.length, (sector + 1) * SECTOR_BYTES)));
    }

    private static boolean isZero(byte[] content, int startOffset, int endOffset) {
        return IntStream.range(startOffset, endOffset).allMatch(offset -> content[offset] == 0);
    }
}
