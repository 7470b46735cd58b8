package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResidentBlobsTest {
    private final byte[] content = {1, 2, 3};

    @TempDir
    private Path directory;

    private BlobRef storeBlob() throws IOException {
        var files = new BlobFiles(new LocalDisk(directory), 1);
        BlobWriter writer = files.createWriter();
        writer.write(content);
        BlobRef blob = writer.finishFile();
        files.publishBlob(writer, blob);
        return blob;
    }

    @Test
    void readsFileAgainAfterBitFlipInSharedCopy() throws IOException {
        BlobRef blob = storeBlob();
        var blobs = new ResidentBlobs(new LocalDisk(directory));
        try (ResidentBlobs.Copy damaged = blobs.loadBlob(blob)) {
            assertTrue(damaged.verifyContent());
            damaged.getSegment().set(ValueLayout.JAVA_BYTE, 2, (byte) 7);
            try (ResidentBlobs.Copy replacement = blobs.loadBlob(blob)) {
                assertArrayEquals(content, replacement.getSegment().toArray(ValueLayout.JAVA_BYTE));
            }
            assertFalse(damaged.verifyContent());
        }
    }

    @Test
    void sharesVerifiedCopyUntilItsLastUserClosesIt() throws IOException {
        BlobRef blob = storeBlob();
        var blobs = new ResidentBlobs(new LocalDisk(directory));

        MemorySegment segment;
        try (MappedFile copy = blobs.loadBlob(blob)) {
            segment = copy.getSegment();
            Files.write(directory.resolve(BlobFiles.getPath(blob)), new byte[content.length]);
            blobs.loadBlob(blob).close();
            assertArrayEquals(content, segment.toArray(ValueLayout.JAVA_BYTE));
        }
        assertFalse(segment.scope().isAlive());
        assertThrows(IOException.class, () -> blobs.loadBlob(blob));
    }
}
