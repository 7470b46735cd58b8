package io.tickgraph.protocol.worker.replica;

import io.tickgraph.storage.LogRecord;
import org.jspecify.annotations.Nullable;

/** One record of a replica's log. Its bytes are in memory, in a segment, or in both. */
final class LogEntry {
    final LogRecord.Header header;
    final int sizeBytes;

    @Nullable
    LogRecord record;

    /** Set once the record is durable. */
    LogStore.@Nullable Segment segment;

    long offset;

    LogEntry(LogRecord.Header header, int sizeBytes) {
        this.header = header;
        this.sizeBytes = sizeBytes;
    }

    boolean isRemoved() {
        return record == null && segment == null;
    }

    void setLocation(LogStore.Segment newSegment, long newOffset) {
        segment = newSegment;
        offset = newOffset;
        newSegment.referenceCount++;
    }
}
