package io.tickgraph.protocol.worker;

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

    /** The replica's preceding entry, which may have been removed. */
    @Nullable
    LogEntry previous;

    long offset;
    boolean isRemoved;

    LogEntry(LogRecord.Header header, int sizeBytes) {
        this.header = header;
        this.sizeBytes = sizeBytes;
    }

    void setLocation(LogStore.Segment newSegment, long newOffset) {
        segment = newSegment;
        offset = newOffset;
        newSegment.referenceCount++;
    }
}
