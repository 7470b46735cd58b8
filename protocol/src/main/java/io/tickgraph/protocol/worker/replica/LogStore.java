package io.tickgraph.protocol.worker.replica;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.WorkerTiming;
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
public final class LogStore {

    /** Precedes, in a segment's name, the size beyond which a failed write has left its content undefined. */
    static final String LIMIT_SEPARATOR = "-until-";

    private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
    private static final long MAX_SEGMENT_BYTES = 64L << 20;
    private static final long MAX_BACKLOG_BYTES = 256L << 20;
    private static final int WRITE_BUFFER_BYTES = 64 << 10;

    private final Environment environment;
    private final RunDirectory directory;
    private final long runKey;
    private final WorkerTiming timing;
    private final ArrayDeque<Pending> backlog = new ArrayDeque<>();
    private long backlogBytes;
    private @Nullable Segment current;
    private long currentSinceNanos;
    private int nextSegmentNumber;
    private State state = State.IDLE;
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

    private enum State {
        IDLE,
        /** A recovered segment must be written again before any record is written or called durable. */
        CONFIRMING,
        /** A timer or a task will continue with the backlog. */
        WRITING
    }

    private record Pending(LogEntry entry, LogRecord record, long appendNanos) {}

    /** Takes over the segments found at start-up, after the replicas have referenced their entries. */
    LogStore(
            Environment environment, RunDirectory directory, long runKey, List<Segment> segments, int firstFreeNumber) {
        this.environment = environment;
        this.directory = directory;
        this.runKey = runKey;
        timing = environment.getSettings().worker();
        lastWriteNanos = environment.getNanos();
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
        state = segment == null ? State.WRITING : State.CONFIRMING;
        if (segment == null) {
            writeGroup();
            return;
        }
        segment.referenceCount++;
        environment.submit(
                Environment.Lane.LOG,
                () -> {
                    ReplicaRecovery.rewriteSegment(directory, path);
                    return path;
                },
                _ -> {
                    state = State.WRITING;
                    releaseSegment(segment);
                    writeGroup();
                },
                failure -> {
                    error = failure.toString();
                    releaseSegment(segment);
                    environment.schedule(timing.failureBackoffNanos() / 2, () -> confirmSegment(path));
                });
    }

    /** Returns whether no record may be reported as durable yet. */
    boolean hasUnconfirmedSegment() {
        return state == State.CONFIRMING;
    }

    LogEntry appendRecord(LogRecord record, LogRecord.Header header) {
        var entry = new LogEntry(header, record.bytes().length);
        entry.record = record;
        backlog.add(new Pending(entry, record, environment.getNanos()));
        backlogBytes += entry.sizeBytes;
        if (state == State.IDLE) {
            state = State.WRITING;
            scheduleWrite();
        }
        return entry;
    }

    void removeEntry(LogEntry entry) {

        entry.record = null;
        if (entry.segment != null) {
            releaseSegment(entry.segment);
            entry.segment = null;
        }
    }

    PinnedRecords pinRecords(List<LogEntry> entries) {
        var readers = new ArrayList<Callable<LogRecord>>();
        var pinned = new ArrayList<Segment>();
        for (LogEntry entry : entries) {
            LogRecord record = entry.record;
            if (record != null) {
                readers.add(() -> {
                    if (!record.isValid(runKey)) {
                        throw new IOException("A log record has changed in memory");
                    }
                    return record;
                });
            } else {
                Segment segment = Objects.requireNonNull(entry.segment);
                segment.referenceCount++;
                pinned.add(segment);
                var expected = new LogSegments.ScannedRecord(entry.header, entry.offset, entry.sizeBytes);
                readers.add(() -> LogSegments.readRecord(segment.file, expected, runKey));
            }
        }
        return new PinnedRecords(
                entries.stream().map(entry -> entry.header.position()).toList(),
                readers,
                entries.stream().mapToLong(entry -> entry.sizeBytes).sum(),
                () -> pinned.forEach(this::releaseSegment));
    }

    /** Returns whether the disk is so far behind that records from other workers should be dropped. */
    public boolean isOverflowing() {
        return backlogBytes > 2 * MAX_BACKLOG_BYTES;
    }

    /** Returns whether the disk is so far behind that this worker's executors should wait. */
    public boolean isCongested() {
        return backlogBytes > MAX_BACKLOG_BYTES;
    }

    /** Returns the size of all segments once the backlog is written. */
    public long getSizeBytes() {
        long sizeBytes = backlogBytes;
        for (Segment segment : openSegments) {
            sizeBytes += segment.durableBytes;
        }
        return sizeBytes;
    }

    public long getBacklogNanos() {
        return backlog.isEmpty()
                ? 0
                : environment.getNanos() - backlog.getFirst().appendNanos();
    }

    /** Returns the last error of the log until it is written again, or else a recent error of another file. */
    public String getStorageError() {
        return error.isEmpty() ? directory.getRecentWriteError() : error;
    }

    private void scheduleWrite() {
        long delayNanos = lastWriteNanos + timing.logSyncIntervalNanos() - environment.getNanos();
        environment.schedule(backlogBytes >= MAX_SEGMENT_BYTES ? 0 : Math.max(0, delayNanos), this::writeGroup);
    }

    private void writeGroup() {
        while (!backlog.isEmpty() && backlog.getFirst().entry().isRemoved()) {
            backlogBytes -= backlog.removeFirst().entry().sizeBytes;
        }
        if (backlog.isEmpty()) {
            state = State.IDLE;
            error = "";
            return;
        }
        Segment segment = current;
        if (segment != null
                && segment.durableBytes > 0
                && (segment.durableBytes >= MAX_SEGMENT_BYTES
                        || environment.getNanos() - currentSinceNanos > timing.segmentAgeNanos())) {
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
        String path = directory.resolvePath(RunFiles.SEGMENT_PREFIX + nextSegmentNumber++);
        environment.submit(
                Environment.Lane.LOG,
                () -> createFile(path),
                file -> {
                    current = new Segment(path, file);
                    current.referenceCount++;
                    currentSinceNanos = environment.getNanos();
                    openSegments.add(current);
                    writeGroup();
                },
                this::retryLater);
    }

    private DiskFile createFile(String path) throws IOException {
        DiskFile file = directory.getDisk().createUncached(path);
        try {
            directory.syncDirectory();
            return directory.retainFile(file);
        } catch (IOException exception) {
            file.close();
            throw exception;
        }
    }

    private void writeBacklog(Segment segment) {
        // A log that was idle may be written twice in succession, since the records after a takeover arrive one by one.
        long nowNanos = environment.getNanos();
        long intervalNanos = timing.logSyncIntervalNanos();
        lastWriteNanos = nowNanos - Math.clamp(nowNanos - lastWriteNanos - intervalNanos, 0, intervalNanos);
        var group = new ArrayList<LogRecord>();
        long groupBytes = 0;
        for (Iterator<Pending> iterator = backlog.iterator(); iterator.hasNext() && groupBytes < MAX_SEGMENT_BYTES; ) {
            group.add(iterator.next().record());
            groupBytes += group.getLast().bytes().length;
        }
        environment.submit(
                Environment.Lane.LOG,
                () -> writeRecords(segment, group),
                recordCount -> {
                    for (int index = 0; index < recordCount; index++) {
                        LogEntry entry = backlog.removeFirst().entry();
                        if (!entry.isRemoved()) {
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
        directory.getDisk().openFile(segment.path).close();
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
        environment.submit(
                Environment.Lane.LOG,
                () -> {
                    directory.getDisk().renamePath(oldPath, newPath);
                    return newPath;
                },
                finish,
                _ -> finish.accept(oldPath));
    }

    private void retryLater(Throwable failure) {
        if (error.isEmpty()) {
            LOGGER.warn("Cannot write the log in {}: {}", directory.getPath(), failure.toString());
        }
        error = failure.toString();
        environment.schedule(timing.failureBackoffNanos() / 2, this::writeGroup);
    }

    private void releaseSegment(Segment segment) {
        segment.referenceCount--;
        deleteIfUnreferenced(segment);
    }

    private void deleteIfUnreferenced(Segment segment) {
        if (segment.referenceCount == 0) {
            openSegments.remove(segment);
            directory.discardFile(segment.path, segment.file);
        }
    }
}
