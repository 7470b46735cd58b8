package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    @TempDir
    Path directory;

    @Test
    void replacedFileStaysReadableWhileOpenOrMapped() throws IOException {
        var disk = new LocalDisk(directory);
        byte[] content = new byte[2_500_000];
        new Random(1).nextBytes(content);
        writeFile(disk, "a/b/file", content);
        try (DiskFile file = disk.openFile("a/b/file");
                MappedFile mapping = disk.mapFile("a/b/file")) {
            writeFile(disk, "a/b/file", new byte[1]);
            disk.deletePath("a");
            ByteBuffer tail = ByteBuffer.allocate(content.length - 7);
            file.readBytes(7, tail);
            file.syncContent();
            assertEquals(ByteBuffer.wrap(content).position(7), tail.flip());
            assertArrayEquals(content, mapping.getSegment().toArray(ValueLayout.JAVA_BYTE));
            assertThrows(EOFException.class, () -> file.readBytes(8, tail));
        }
        assertEquals(List.of(), disk.listDirectory("a"));
    }

    @Test
    void leavesReservedSpaceOfFileSystemFree() throws IOException {
        var disk = new LocalDisk(directory, Long.MAX_VALUE, Long.MAX_VALUE);
        assertEquals(0, disk.getFreeBytes());
        assertThrows(IOException.class, () -> writeFile(disk, "file", new byte[1]));
    }

    @Test
    void noticesThatAnotherProcessHasFilledTheFileSystem() throws IOException {
        var freeBytes = new AtomicLong(1L << 30);
        var reserve = new FileSystemReserve(freeBytes::get, 32 << 20);
        reserve.checkAppend(1);
        freeBytes.set(32 << 20);
        reserve.checkAppend(1 << 20);
        assertThrows(IOException.class, () -> reserve.checkAppend(1));
    }

    @Test
    void uncachedFileKeepsAppendsOfAnySizeAndAlignment() throws IOException {
        int[] appendSizes = {1 << 20, 7, 1_100_000, 9_000_001, 70_000, (1 << 20) - 1, 1 << 20, 3};
        byte[] content = new byte[IntStream.of(appendSizes).sum()];
        new Random(2).nextBytes(content);
        try (DiskFile file = new LocalDisk(directory).createUncached("log")) {
            int sizeBytes = 0;
            for (int appendBytes : appendSizes) {
                ByteBuffer source = ByteBuffer.wrap(content, sizeBytes, appendBytes);
                file.appendBytes(source);
                sizeBytes += appendBytes;
                assertFalse(source.hasRemaining());
                assertEquals(sizeBytes, file.getSizeBytes());
                ByteBuffer actual = ByteBuffer.allocate(sizeBytes);
                file.readBytes(0, actual);
                assertEquals(ByteBuffer.wrap(content, 0, sizeBytes), actual.flip());
            }
            file.syncContent();
        }
        assertArrayEquals(content, Files.readAllBytes(directory.resolve("log")));
    }

    @Test
    void linkSharesTheFileAndCountsTowardsTheQuota() throws IOException {
        var disk = new LocalDisk(directory, 100);
        writeFile(disk, "blobs/source", new byte[40]);

        assertTrue(disk.tryLinkFile("blobs/source", "runs/link"));

        assertTrue(Files.isSameFile(directory.resolve("blobs/source"), directory.resolve("runs/link")));
        assertThrows(IOException.class, () -> disk.tryLinkFile("blobs/source", "runs/second"));
        disk.deletePath("blobs");
        assertEquals(60, disk.getFreeBytes());
        assertEquals(40, Files.size(directory.resolve("runs/link")));
        assertThrows(IOException.class, () -> disk.tryLinkFile("blobs/source", "runs/third"));
    }

    @Test
    void quotaFollowsRestartRenameAndDelete() throws IOException {
        writeFile(new LocalDisk(directory), "a/first", new byte[40]);
        var disk = new LocalDisk(directory, 100);
        writeFile(disk, "a/second", new byte[50]);
        assertEquals(10, disk.getFreeBytes());
        assertThrows(IOException.class, () -> writeFile(disk, "a/third", new byte[11]));
        disk.renamePath("a/second", "a/first");
        disk.renamePath("a", "b");
        assertEquals(List.of("first", "third"), disk.listDirectory("b"));
        assertEquals(50, disk.getFreeBytes());
        disk.deletePath("b");
        assertEquals(100, disk.getFreeBytes());
    }

    @Test
    void rejectsPathOutsideItsDirectory() throws IOException {
        var disk = new LocalDisk(directory.resolve("data"));
        assertThrows(IOException.class, () -> disk.createFile("../outside"));
        assertFalse(Files.exists(directory.resolve("outside")));
    }

    private static void writeFile(Disk disk, String path, byte[] content) throws IOException {
        try (DiskFile file = disk.createFile(path)) {
            file.appendBytes(ByteBuffer.wrap(content));
        }
    }
}
