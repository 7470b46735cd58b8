package io.tickgraph.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads segment files, which are concatenations of the {@link LogRecord}s of any shards of one run. */
public final class LogSegments {
    private LogSegments() {}

    /** A valid record found in a segment. */
    public record ScannedRecord(LogRecord.Header header, long offset, int sizeBytes) {}

    /**
     * Returns the valid records in file order. Damaged, torn and foreign records are omitted; the hash chain reveals the
     * gap that they leave.
     */
    public static List<ScannedRecord> scanRecords(DiskFile file, long runKey) throws IOException {
        var records = new ArrayList<ScannedRecord>();
        long fileBytes = file.getSizeBytes();
        ByteBuffer sizeField = ByteBuffer.allocate(Integer.BYTES);
        long offset = 0;
        while (fileBytes - offset >= LogRecord.HEADER_BYTES) {
            file.readBytes(offset + LogRecord.SIZE_OFFSET, sizeField.clear());
            int sizeBytes = sizeField.getInt(0);
            if (sizeBytes < LogRecord.HEADER_BYTES || sizeBytes > fileBytes - offset) {
                break;
            }
            LogRecord record = readUnchecked(file, offset, sizeBytes);
            if (record.isValid(runKey)) {
                records.add(new ScannedRecord(record.decodeHeader(), offset, sizeBytes));
            }
            offset += sizeBytes;
        }
        return records;
    }

    /** Reads the record that was written or scanned as {@code expected}. */
    public static LogRecord readRecord(DiskFile file, ScannedRecord expected, long runKey) throws IOException {
        LogRecord record = readUnchecked(file, expected.offset(), expected.sizeBytes());
        if (!record.isValid(runKey) || !record.decodeHeader().equals(expected.header())) {
            throw new IOException("The log record at offset=" + expected.offset() + " is corrupt or was replaced");
        }
        return record;
    }

    private static LogRecord readUnchecked(DiskFile file, long offset, int sizeBytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
        file.readBytes(offset, buffer);
        return new LogRecord(buffer.array());
    }
}
