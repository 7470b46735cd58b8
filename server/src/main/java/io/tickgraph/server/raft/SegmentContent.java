package io.tickgraph.server.raft;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * The bytes of a log segment: a header, entries, and preallocated zeros. Each entry is a varint size, a payload and the
 * CRC32C of both.
 */
final class SegmentContent {
    private static final int SECTOR_BYTES = 512;
    private static final int REVERSED_CRC32C_POLYNOMIAL = 0x82F6_3B78;

    /** The protobuf tag of the term, with which every payload begins. */
    private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

    private final byte[] content;
    private final List<Entry> entries = new ArrayList<>();
    /** The offset after the last valid entry, or 0 without a valid header. */
    private final int validBytes;

    record Entry(long term, long index, int endOffset, boolean hasCommands) {}

    SegmentContent(byte[] content) throws IOException {
        this.content = content;
        int offset = SegmentedRaftLogFormat.getHeaderLength();
        if (content.length < offset || SegmentedRaftLogFormat.matchHeader(content, 0, offset) < offset) {
            validBytes = 0;
            return;
        }
        for (long endOffset = findEntryEnd(offset);
                isChecksumInRange(offset, endOffset) && computeSyndrome(offset, (int) endOffset) == 0;
                endOffset = findEntryEnd(offset)) {
            LogEntryProto entry = LogEntryProto.parseDelimitedFrom(
                    new ByteArrayInputStream(content, offset, content.length - offset));
            offset = (int) endOffset;
            entries.add(new Entry(entry.getTerm(), entry.getIndex(), offset, entry.hasStateMachineLogEntry()));
        }
        validBytes = offset;
    }

    /** Returns the entries before the first invalid one. */
    List<Entry> getEntries() {
        return entries;
    }

    boolean mayHaveCommands() {
        return hasInvalidEntry() || entries.stream().anyMatch(Entry::hasCommands);
    }

    int getValidBytes() {
        return validBytes;
    }

    /** Returns whether anything follows the valid entries. The header is synced before an entry is written. */
    boolean hasInvalidEntry() {
        return !isZero(Math.max(validBytes, SegmentedRaftLogFormat.getHeaderLength()), content.length);
    }

    /**
     * Returns whether a part of the first invalid entry was never written, so that it was never acknowledged. Zeros do
     * not prove that: a payload may contain them, and a corrupt size may reach into the preallocated ones.
     */
    boolean isTornWrite() {
        if (validBytes == 0) {
            return false;
        }
        long endOffset = findEntryEnd(validBytes);
        int unwrittenOffset = findZeroSector(validBytes);
        return unwrittenOffset < endOffset
                && IntStream.range(validBytes + 1, unwrittenOffset).noneMatch(this::isIntactPayload)
                && !hasSingleBitError(validBytes, endOffset);
    }

    /**
     * Returns the content with a correct checksum, if the first invalid entry lacks only one bit of its last byte, which
     * starts a sector of zeros. That is a torn write or a flipped bit, and the payload is intact in both cases.
     */
    Optional<byte[]> findCompletedContent() {
        long endOffset = findEntryEnd(validBytes);
        if (validBytes == 0 || !isChecksumInRange(validBytes, endOffset)) {
            return Optional.empty();
        }
        int lastOffset = (int) endOffset - 1;
        int syndrome = computeSyndrome(validBytes, (int) endOffset);
        if (lastOffset % SECTOR_BYTES != 0
                || findZeroSector(lastOffset) != lastOffset
                || Integer.bitCount(syndrome) != 1
                || syndrome >>> Byte.SIZE != 0) {
            return Optional.empty();
        }
        byte[] completed = content.clone();
        completed[lastOffset] = (byte) syndrome;
        return Optional.of(completed);
    }

    /** Returns the end offset that the size of the entry at {@code offset} implies, which may exceed the content. */
    private long findEntryEnd(int offset) {
        long payloadBytes = 0;
        int sizeBytes = 0;
        // The end of the content and the fifth byte terminate a varint.
        for (int value = -1; value < 0 && sizeBytes < 5; sizeBytes++) {
            value = offset + sizeBytes < content.length ? content[offset + sizeBytes] : 0;
            payloadBytes |= (value & 0x7FL) << (7 * sizeBytes);
        }
        return payloadBytes + offset + sizeBytes + Integer.BYTES;
    }

    private boolean isChecksumInRange(int startOffset, long endOffset) {
        return endOffset <= content.length && content[startOffset] != 0;
    }

    /** Returns the difference between the stored and the computed checksum of an entry. */
    private int computeSyndrome(int startOffset, int endOffset) {
        return computeSyndrome(new byte[0], startOffset, endOffset - Integer.BYTES);
    }

    private int computeSyndrome(byte[] prefix, int startOffset, int checksumOffset) {
        var checksum = new CRC32C();
        checksum.update(prefix);
        checksum.update(content, startOffset, checksumOffset - startOffset);
        return (int) checksum.getValue() ^ ByteBuffer.wrap(content).getInt(checksumOffset);
    }

    /** Takes the payload's size from its fields, which are a term, an index and a message, and not from its prefix. */
    private boolean isIntactPayload(int offset) {
        if (content[offset] != TERM_TAG) {
            return false;
        }
        try {
            CodedInputStream input = CodedInputStream.newInstance(content, offset, content.length - offset);
            int tag;
            do {
                tag = input.readTag();
                if (tag == 0 || !input.skipField(tag)) {
                    return false;
                }
            } while (tag >>> 3 <= LogEntryProto.INDEX_FIELD_NUMBER);
            int payloadBytes = input.getTotalBytesRead();
            var size = new byte[CodedOutputStream.computeUInt32SizeNoTag(payloadBytes)];
            CodedOutputStream.newInstance(size).writeUInt32NoTag(payloadBytes);
            return offset + payloadBytes + Integer.BYTES <= content.length
                    && computeSyndrome(size, offset, offset + payloadBytes) == 0;
        } catch (IOException _) {
            return false;
        }
    }

    /** A CRC is linear, so the syndrome of one flipped bit depends only on that bit's distance from the end. */
    private boolean hasSingleBitError(int startOffset, long endOffset) {
        if (!isChecksumInRange(startOffset, endOffset)) {
            return false;
        }
        int syndrome = computeSyndrome(startOffset, (int) endOffset);
        int bitSyndrome = 1;
        for (long bitCount = Byte.SIZE * (endOffset - startOffset);
                bitCount > 0 && bitSyndrome != syndrome;
                bitCount--) {
            bitSyndrome = (bitSyndrome >>> 1) ^ ((bitSyndrome & 1) * REVERSED_CRC32C_POLYNOMIAL);
        }
        return bitSyndrome == syndrome || Integer.bitCount(syndrome) == 1;
    }

    /** Returns the first offset from which the rest of a sector is zero: {@code startOffset} or a sector's start. */
    private int findZeroSector(int startOffset) {
        int offset = startOffset;
        while (offset < content.length) {
            int sectorEnd = Math.min(content.length, (offset / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (isZero(offset, sectorEnd)) {
                break;
            }
            offset = sectorEnd;
        }
        return offset;
    }

    private boolean isZero(int startOffset, int endOffset) {
        return IntStream.range(startOffset, endOffset).allMatch(offset -> content[offset] == 0);
    }
}
