package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.storage.Disk;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.LocalDisk;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoredDiskTest {
    private final MonitoredDisk disk = new MonitoredDisk((Disk)
            Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, _) -> {
                var file = new ScriptedFile();
                if (method.getName().equals("deletePath")) {
                    file.syncContent();
                }
                return file;
            }));
    private int readFailureCount;
    private int syncCheckCount;
    private String timeoutErrorAtEndOfSync = "";

    @Test
    void repeatsAPartialReadAfterTransientErrors() throws IOException {
        readFailureCount = MonitoredDisk.MAX_READ_ATTEMPT_COUNT - 1;
        ByteBuffer target = ByteBuffer.allocate(4).put((byte) 9);
        disk.openFile("file").readBytes(5, target);
        assertArrayEquals(new byte[] {9, 5, 6, 7}, target.array());
        assertEquals("", disk.getReadError());
    }

    @Test
    void reportsAPersistentReadErrorUntilItExpires() {
        readFailureCount = Integer.MAX_VALUE;
        assertThrows(IOException.class, () -> disk.openFile("file").readBytes(0, ByteBuffer.allocate(4)));
        runChecks(MonitoredDisk.ERROR_RETENTION_CHECK_COUNT - 1);
        assertEquals("The disk fails to read file: Input/output error", disk.getReadError());
        runChecks(1);
        assertEquals("", disk.getReadError());
    }

    @Test
    void ignoresMissingAndTruncatedFiles(@TempDir Path directory) throws IOException {
        var local = new MonitoredDisk(new LocalDisk(directory));
        assertThrows(NoSuchFileException.class, () -> local.openFile("missing"));
        try (DiskFile file = local.createFile("empty")) {
            assertThrows(EOFException.class, () -> file.readBytes(0, ByteBuffer.allocate(1)));
        }
        assertEquals("", local.getReadError());
    }

    @Test
    void reportsAnOverdueCallUntilItReturns() throws IOException {
        syncCheckCount = MonitoredDisk.MIN_TIMEOUT_CHECK_COUNT + 1;
        disk.createFile("file").syncContent();
        assertEquals("The disk does not complete the fsync of file.", timeoutErrorAtEndOfSync);
        runChecks(1);
        assertEquals("", disk.getTimeoutError());
    }

    @Test
    void extendsTheTimeoutWhileAnotherFileHasUnsyncedBytes() throws IOException {
        DiskFile large = disk.createFile("large");
        ByteBuffer block = ByteBuffer.allocate(1 << 20);
        for (int index = 0; index < 3 << 10; index++) {
            large.appendBytes(block.clear());
        }
        syncCheckCount = 600;
        disk.createFile("small").syncContent();
        assertEquals("", timeoutErrorAtEndOfSync);
        large.syncContent();
        assertEquals("", timeoutErrorAtEndOfSync);
        disk.createFile("small").syncContent();
        assertEquals("The disk does not complete the fsync of small.", timeoutErrorAtEndOfSync);
    }

    @Test
    void reportsAnOverdueDeletion() throws IOException {
        syncCheckCount = MonitoredDisk.DELETION_TIMEOUT_CHECK_COUNT;
        disk.deletePath("file");
        assertEquals("", timeoutErrorAtEndOfSync);
        syncCheckCount++;
        disk.deletePath("file");
        assertEquals("The disk does not complete the deletion of file.", timeoutErrorAtEndOfSync);
    }

    @Test
    void takesNoFullDiskForFaulty(@TempDir Path directory) throws IOException {
        var full = new MonitoredDisk(new LocalDisk(directory, 1));
        try (DiskFile file = full.createFile("file")) {
            assertThrows(IOException.class, () -> file.appendBytes(ByteBuffer.allocate(2)));
        }
        assertFalse(full.hasFault());
    }

    private void runChecks(int count) {
        for (int index = 0; index < count; index++) {
            disk.checkCalls();
        }
    }

    /** Each byte equals its offset. A read fails after its first byte, and an fsync lasts for some checks. */
    private final class ScriptedFile implements DiskFile {
        @Override
        public void appendBytes(ByteBuffer source) {
            source.position(source.limit());
        }

        @Override
        public void readBytes(long offset, ByteBuffer target) throws IOException {
            for (long next = offset; target.hasRemaining(); next++) {
                target.put((byte) next);
                if (readFailureCount-- > 0) {
                    throw new IOException("Input/output error");
                }
            }
        }

        @Override
        public long getSizeBytes() {
            return 0;
        }

        @Override
        public void syncContent() {
            runChecks(syncCheckCount);
            timeoutErrorAtEndOfSync = disk.getTimeoutError();
        }

        @Override
        public void close() {}
    }
}
