package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResidentBlobsTest {
    @Test
    void sharesVerifiedCopyUntilItsLastUserClosesIt(@TempDir Path directory) throws IOException {
        byte[] content = {1, 2, 3};
        var disk = new LocalDisk(directory);
        var files = new BlobFiles(disk, 1);
        BlobWriter writer = files.createWriter();
        writer.write(content);
        BlobRef blob = writer.finishFile();
        files.publishBlob(writer, blob);
        var blobs = new ResidentBlobs(disk);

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
