package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.storage.Disk;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.MappedFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the failures of a worker's disk that its callers cannot report: read errors, which they take for a damaged
 * file, and calls that never return. It times single calls, so a long or paced task is never overdue. Time is the
 * number of calls of {@link #checkCalls}, which does not advance while the process is paused.
 */
final class MonitoredDisk implements Disk {
    static final long CHECK_INTERVAL_NANOS = SECOND_NANOS;
    static final int MIN_TIMEOUT_CHECK_COUNT = 20;

    /** Any call may wait for the unsynced bytes of all files, which a working disk writes at least at this rate. */
    static final long MIN_WRITTEN_BYTES_PER_CHECK = 4L << 20;

    static final int ERROR_RETENTION_CHECK_COUNT = 3;
    static final int MAX_READ_ATTEMPT_COUNT = 3;

    /** The deletion of a tree takes any number of system calls. */
    static final int DELETION_TIMEOUT_CHECK_COUNT = 120;

    /** Outlasts the time for which a stalled run avoids this worker before it writes here again. */
    static final int FAULT_RETENTION_CHECK_COUNT = 30;

    /** The messages of EIO and EROFS, since an {@link IOException} has no error number. */
    private static final Pattern FAULT_MESSAGE = Pattern.compile("Input/output error|Read-only file system");

    private static final Logger LOGGER = LoggerFactory.getLogger(MonitoredDisk.class);

    private final Disk disk;
    private final Set<PendingCall> pendingCalls = ConcurrentHashMap.newKeySet();
    private final AtomicLong callCount = new AtomicLong();
    private final AtomicLong checkCount = new AtomicLong();
    private final AtomicLong unsyncedBytes = new AtomicLong();
    private final AtomicLong faultExpiryCheckCount = new AtomicLong();
    private final AtomicReference<@Nullable ReadError> lastReadError = new AtomicReference<>();
    private @Nullable PendingCall overdueCall;

    private record PendingCall(long id, String operation, String path, long deadlineCheckCount) {}

    private record ReadError(String message, long expiryCheckCount) {}

    private interface Call<T> {
        T run() throws IOException;
    }

    private interface VoidCall {
        void run() throws IOException;
    }

    MonitoredDisk(Disk disk) {
        this.disk = disk;
    }

    /** Called on the event loop once per {@link #CHECK_INTERVAL_NANOS}. */
    void checkCalls() {
        long count = checkCount.incrementAndGet();
        boolean wasOverdue = overdueCall != null;
        overdueCall = pendingCalls.stream()
                .filter(call -> count > call.deadlineCheckCount())
                .min(Comparator.comparingLong(PendingCall::id))
                .orElse(null);
        if (overdueCall != null && !wasOverdue) {
            LOGGER.warn("{}", getTimeoutError());
        }
    }

    /** Describes the oldest call that was overdue at the last check, or returns an empty string. For the event loop. */
    String getTimeoutError() {
        return overdueCall == null
                ? ""
                : "The disk does not complete the " + overdueCall.operation() + " of " + overdueCall.path() + ".";
    }

    /** Returns whether the disk hangs, or has recently had an error that free space would not prevent. For the event loop. */
    boolean hasFault() {
        return overdueCall != null || checkCount.get() < faultExpiryCheckCount.get();
    }

    /** Describes a recent read error, or returns an empty string. */
    String getReadError() {
        ReadError error = lastReadError.get();
        return error == null || checkCount.get() >= error.expiryCheckCount() ? "" : error.message();
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        return new MonitoredFile(path, timeCall("creation", path, () -> disk.createFile(path)));
    }

    @Override
    public DiskFile createUncached(String path) throws IOException {
        return new MonitoredFile(path, timeCall("creation", path, () -> disk.createUncached(path)));
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        return new MonitoredFile(path, readWithRetries(path, () -> disk.openFile(path)));
    }

    @Override
    public MappedFile mapFile(String path) throws IOException {
        return readWithRetries(path, () -> disk.mapFile(path));
    }

    @Override
    public List<String> listDirectory(String directory) throws IOException {
        return readWithRetries(directory, () -> disk.listDirectory(directory));
    }

    @Override
    public boolean tryLinkFile(String sourcePath, String targetPath) throws IOException {
        return timeCall("link", targetPath, () -> disk.tryLinkFile(sourcePath, targetPath));
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) throws IOException {
        timeVoidCall("rename", sourcePath, () -> disk.renamePath(sourcePath, targetPath));
    }

    @Override
    public void deletePath(String path) throws IOException {
        timeCall("deletion", path, DELETION_TIMEOUT_CHECK_COUNT, () -> {
            disk.deletePath(path);
            return path;
        });
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        timeVoidCall("fsync", directory, () -> disk.syncDirectory(directory));
    }

    @Override
    public long getFreeBytes() throws IOException {
        return timeCall("statfs", "the data directory", disk::getFreeBytes);
    }

    /** Not timed, because a tree takes any number of system calls. */
    @Override
    public long measureDirectory(String directory) throws IOException {
        return disk.measureDirectory(directory);
    }

    /** The callers discard a file that they cannot read, so a transient error must not reach them. */
    private <T> T readWithRetries(String path, Call<T> read) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return timeCall("read", path, read);
            } catch (EOFException | NoSuchFileException | ClosedChannelException notOfDisk) {
                throw notOfDisk;
            } catch (IOException failure) {
                if (attempt == MAX_READ_ATTEMPT_COUNT) {
                    recordReadError("The disk fails to read " + path + ": " + failure.getMessage());
                    throw failure;
                }
            }
        }
    }

    private void recordReadError(String message) {
        if (getReadError().isEmpty()) {
            LOGGER.warn("{}", message);
        }
        lastReadError.set(new ReadError(message, checkCount.get() + ERROR_RETENTION_CHECK_COUNT));
    }

    private void timeVoidCall(String operation, String path, VoidCall call) throws IOException {
        timeCall(operation, path, () -> {
            call.run();
            return path;
        });
    }

    private <T> T timeCall(String operation, String path, Call<T> call) throws IOException {
        return timeCall(operation, path, MIN_TIMEOUT_CHECK_COUNT, call);
    }

    private <T> T timeCall(String operation, String path, int minCheckCount, Call<T> call) throws IOException {
        long timeoutCheckCount = minCheckCount + unsyncedBytes.get() / MIN_WRITTEN_BYTES_PER_CHECK;
        var pending =
                new PendingCall(callCount.incrementAndGet(), operation, path, checkCount.get() + timeoutCheckCount);
        pendingCalls.add(pending);
        try {
            return call.run();
        } catch (IOException failure) {
            if (FAULT_MESSAGE.matcher(String.valueOf(failure.getMessage())).find()) {
                faultExpiryCheckCount.set(checkCount.get() + FAULT_RETENTION_CHECK_COUNT);
            }
            throw failure;
        } finally {
            pendingCalls.remove(pending);
        }
    }

    private final class MonitoredFile implements DiskFile {
        private final String path;
        private final DiskFile file;
        private final AtomicLong fileUnsyncedBytes = new AtomicLong();

        MonitoredFile(String path, DiskFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public void appendBytes(ByteBuffer source) throws IOException {
            fileUnsyncedBytes.addAndGet(source.remaining());
            unsyncedBytes.addAndGet(source.remaining());
            timeVoidCall("write", path, () -> file.appendBytes(source));
        }

        @Override
        public void readBytes(long offset, ByteBuffer target) throws IOException {
            int startPosition = target.position();
            readWithRetries(path, () -> {
                file.readBytes(offset, target.position(startPosition));
                return target;
            });
        }

        @Override
        public long getSizeBytes() throws IOException {
            return readWithRetries(path, file::getSizeBytes);
        }

        @Override
        public void syncContent() throws IOException {
            timeVoidCall("fsync", path, file::syncContent);
            clearUnsyncedBytes();
        }

        @Override
        public void close() throws IOException {
            clearUnsyncedBytes();
            file.close();
        }

        private void clearUnsyncedBytes() {
            unsyncedBytes.addAndGet(-fileUnsyncedBytes.getAndSet(0));
        }
    }
}
