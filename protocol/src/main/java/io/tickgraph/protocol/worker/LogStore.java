package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.LogSegments;
import io.tickgraph.storage.RunFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files that all replicas of one run share, so that one fsync serves them all. Records become durable in the
 * order of their appends. A segment is deleted when no entry and no reader refers to it.
 */
final class LogStore {

    /** Precedes, in a segment's name, the size beyond which a failed write has left its content undefined. */
    static final String LIMIT_SEPARATOR = "-until-";

    private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
    private static final long MIN_WRITE_INTERVAL_NANOS = 70 * MILLISECOND_NANOS;
    private static final long RETRY_DELAY_NANOS = 500 * MILLISECOND_NANOS;
    private static final long MAX_SEGMENT_AGE_NANOS = 2 * SECOND_NANOS;
    private static final long MAX_SEGMENT_BYTES = 64L << 20;
    private static final long MAX_BACKLOG_BYTES = 256L << 20;
    private static final int WRITE_BUFFER_BYTES = 64 << 10;

    private final RunContext context;
    private final ArrayDeque<Pending> backlog = new ArrayDeque<>();
    private long backlogBytes;
    private @Nullable Segment current;
    private long currentSinceNanos;
    private int nextSegmentNumber;
    private boolean isWriting;
    private boolean hasUnconfirmedSegment;
    private long lastWriteNanos;
    private String error = "";
    private final Set<Segment> openSegments = new LinkedHashSet<>();

    /** A segment file. */
    static final class Segment {
        final DiskFile file;
        String path;
        long durableBytes;
        int referenceCount;

        Segment(String path, DiskFile file) {
            this.path = path;
            this.file = file;
        }
    }

    /** Records that a task may read until {@code release} runs on the event loop. */
    record PinnedRecords(List<Callable<LogRecord>> readers, Runnable release) {}

    private record Pending(LogEntry entry, LogRecord record, long appendNanos) {}

    LogStore(RunContext context) {
        this.context = context;
        lastWriteNanos = context.scope.getNanos();
    }

    /** Takes over the segments found at start-up, after the replicas have referenced their entries. */
    void adoptSegments(List<Segment> segments, int firstFreeNumber) {
        nextSegmentNumber = firstFreeNumber;
        openSegments.addAll(segments);
        segments.forEach(this::deleteIfUnreferenced);
    }

    /** Rewrites a recovered segment, and writes no record until that succeeds or the segment is obsolete. */
    void confirmSegment(String path) {
        Segment segment = openSegments.stream()
                .filter(open -> open.path.equals(path))
                .findAny()
                .orElse(null);
        hasUnconfirmedSegment = segment != null;
        isWriting = true;
        if (segment == null) {
            writeGroup();
            return;
        }
        segment.referenceCount++;
        context.scope.submit(
                Environment.Lane.LOG,
                () -> {
                    ReplicaRecovery.rewriteSegment(context, path);
                    return path;
                },
                _ -> {
                    hasUnconfirmedSegment = false;
                    releaseSegment(segment);
                    writeGroup();
                },
                failure -> {
                    error = failure.toString();
                    releaseSegment(segment);
                    context.scope.schedule(RETRY_DELAY_NANOS, () -> confirmSegment(path));
                });
    }

    /** Returns whether no record may be reported as durable yet. */
    boolean hasUnconfirmedSegment() {
        return hasUnconfirmedSegment;
    }

    LogEntry appendRecord(LogRecord record, LogRecord.Header header) {
        var entry = new LogEntry(header, record.bytes().length);
        entry.record = record;
        backlog.add(new Pending(entry, record, context.scope.getNanos()));
        backlogBytes += entry.sizeBytes;
        if (!isWriting) {
            isWriting = true;
            scheduleWrite();
        }
        return entry;
    }

    void removeEntry(LogEntry entry) {
        entry.isRemoved = true;
        entry.previous = null;
        entry.record = null;
        if (entry.segment != null) {
            releaseSegment(entry.segment);
        }
    }

    PinnedRecords pinRecords(List<LogEntry> entries) {
        var readers = new ArrayList<Callable<LogRecord>>();
        var pinned = new ArrayList<Segment>();
        for (LogEntry entry : entries) {
            LogRecord record = entry.record;
            if (record != null) {
                readers.add(() -> record);
            } else {
                Segment segment = Objects.requireNonNull(entry.segment);
                segment.referenceCount++;
                pinned.add(segment);
                var expected = new LogSegments.ScannedRecord(entry.header, entry.offset, entry.sizeBytes);
                readers.add(() -> LogSegments.readRecord(segment.file, expected, context.runKey));
            }
        }
        return new PinnedRecords(readers, () -> pinned.forEach(this::releaseSegment));
    }

    /** Returns whether the disk is so far behind that records from other workers should be dropped. */
    boolean isOverflowing() {
        return backlogBytes > 2 * MAX_BACKLOG_BYTES;
    }

    /** Returns whether the disk is so far behind that this worker's executors should wait. */
    boolean isCongested() {
        return backlogBytes > MAX_BACKLOG_BYTES;
    }

    /** Returns the size of all segments once the backlog is written. */
    long getSizeBytes() {
        long sizeBytes = backlogBytes;
        for (Segment segment : openSegments) {
            sizeBytes += segment.durableBytes;
        }
        return sizeBytes;
    }

    long getBacklogNanos() {
        return backlog.isEmpty()
                ? 0
                : context.scope.getNanos() - backlog.getFirst().appendNanos();
    }

    String getError() {
        return error;
    }

    List<DiskFile> getOpenFiles() {
        return openSegments.stream().map(segment -> segment.file).toList();
    }

    private void scheduleWrite() {
        long delayNanos = lastWriteNanos + MIN_WRITE_INTERVAL_NANOS - context.scope.getNanos();
        context.scope.schedule(backlogBytes >= MAX_SEGMENT_BYTES ? 0 : Math.max(0, delayNanos), this::writeGroup);
    }

    private void writeGroup() {
        while (!backlog.isEmpty() && backlog.getFirst().entry().isRemoved) {
            backlogBytes -= backlog.removeFirst().entry().sizeBytes;
        }
        if (backlog.isEmpty()) {
            isWriting = false;
            error = "";
            return;
        }
        Segment segment = current;
        if (segment != null
                && segment.durableBytes > 0
                && (segment.durableBytes >= MAX_SEGMENT_BYTES
                        || context.scope.getNanos() - currentSinceNanos > MAX_SEGMENT_AGE_NANOS)) {
            current = null;
            releaseSegment(segment);
        }
        if (current == null) {
            createSegment();
        } else {
            writeBacklog(current);
        }
    }

    private void createSegment() {
        String path = context.directory + "/" + RunFiles.SEGMENT_PREFIX + nextSegmentNumber++;
        context.scope.submit(
                Environment.Lane.LOG,
                () -> createFile(path),
                file -> {
                    current = new Segment(path, file);
                    current.referenceCount++;
                    currentSinceNanos = context.scope.getNanos();
                    openSegments.add(current);
                    writeGroup();
                },
                this::retryLater);
    }

    private DiskFile createFile(String path) throws IOException {
        DiskFile file = context.worker.disk.createUncached(path);
        try {
            context.worker.disk.syncDirectory(context.directory);
            return file;
        } catch (IOException exception) {
            file.close();
            throw exception;
        }
    }

    private void writeBacklog(Segment segment) {
        lastWriteNanos = context.scope.getNanos();
        var group = new ArrayList<LogRecord>();
        long groupBytes = 0;
        for (Iterator<Pending> iterator = backlog.iterator(); iterator.hasNext() && groupBytes < MAX_SEGMENT_BYTES; ) {
            group.add(iterator.next().record());
            groupBytes += group.getLast().bytes().length;
        }
        context.scope.submit(
                Environment.Lane.LOG,
                () -> writeRecords(segment, group),
                recordCount -> {
                    for (int index = 0; index < recordCount; index++) {
                        LogEntry entry = backlog.removeFirst().entry();
                        if (!entry.isRemoved) {
                            entry.setLocation(segment, segment.durableBytes);
                        }
                        segment.durableBytes += entry.sizeBytes;
                        backlogBytes -= entry.sizeBytes;
                    }
                    error = "";
                    scheduleWrite();
                },
                failure -> abandonSegment(segment, failure));
    }

    private int writeRecords(Segment segment, List<LogRecord> records) throws IOException {
        var output = new BufferedOutputStream(DiskStreams.openOutput(segment.file), WRITE_BUFFER_BYTES);
        for (LogRecord record : records) {
            output.write(record.bytes());
        }
        output.flush();
        segment.file.syncContent();
        // Writes to an unlinked file succeed, but are not durable.
        context.worker.disk.openFile(segment.path).close();
        return records.size();
    }

    /** After a failed fsync the page cache may show data that the disk lacks, so a restart must not trust the tail. */
    private void abandonSegment(Segment segment, Throwable failure) {
        current = null;
        String oldPath = segment.path;
        String newPath = oldPath + LIMIT_SEPARATOR + segment.durableBytes;
        Consumer<String> finish = path -> {
            segment.path = path;
            releaseSegment(segment);
            retryLater(failure);
        };
        context.scope.submit(
                Environment.Lane.LOG,
                () -> {
                    context.worker.disk.renamePath(oldPath, newPath);
                    return newPath;
                },
                finish,
                _ -> finish.accept(oldPath));
    }

    private void retryLater(Throwable failure) {
        if (error.isEmpty()) {
            LOGGER.warn("Cannot write the log in {}: {}", context.directory, failure.toString());
        }
        error = failure.toString();
        context.scope.schedule(RETRY_DELAY_NANOS, this::writeGroup);
    }

    private void releaseSegment(Segment segment) {
        segment.referenceCount--;
        deleteIfUnreferenced(segment);
    }

    private void deleteIfUnreferenced(Segment segment) {
        if (segment.referenceCount == 0) {
            openSegments.remove(segment);
            context.discardFile(segment.path, segment.file);
        }
    }
}
