package io.tickgraph.protocol.worker.execution;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.worker.ScriptedEnvironment;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LocalDisk;
import io.tickgraph.storage.ResidentBlobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GraphPreloaderTest {
    private static final int FILE_BYTES = (int) GraphPreloader.MIN_FILE_BYTES;

    /** A quarter of it holds one file. */
    private static final long MEMORY_BYTES = 4L * FILE_BYTES;

    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private final MemoryBudget memory = new MemoryBudget(MEMORY_BYTES, () -> MEMORY_BYTES);
    private final Path directory;
    private final ResidentBlobs residentBlobs;
    private final GraphPreloader preloader;
    private boolean isIdle = true;

    GraphPreloaderTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        residentBlobs = new ResidentBlobs(new LocalDisk(directory));
        preloader = new GraphPreloader(environment, residentBlobs, memory, () -> isIdle);
    }

    @Test
    void transfersCopyToRun() throws IOException {
        BlobRef file = offerFile(FILE_BYTES);
        assertTrue(preloader.isActive());

        try (ResidentBlobs.Copy copy = residentBlobs.loadBlob(file)) {
            environment.runFor(1000);

            assertFalse(copy.isShared());
            assertTrue(copy.verifyContent());
        }
        assertNothingLoaded(file);
    }

    @Test
    void releasesCopyThatNoRunUses() throws IOException {
        BlobRef file = offerFile(FILE_BYTES);

        environment.runFor(GraphPreloader.RETENTION_NANOS / MILLISECOND_NANOS);

        assertNothingLoaded(file);
    }

    @Test
    void releasesCopyWhoseMemoryAnExecutorNeeds() throws IOException {
        BlobRef file = offerFile(FILE_BYTES);

        memory.addExecutorBytes(MemoryBudget.Use.MEMBER, 1, MEMORY_BYTES / 2);
        environment.runFor(1000);
        memory.releaseRun(1);

        assertNothingLoaded(file);
    }

    @Test
    void skipsFilesThatAreSmallOrExceedTheSpareMemory() throws IOException {
        assertNothingLoaded(offerFile(FILE_BYTES - 1));
        assertNothingLoaded(offerFile(FILE_BYTES + 1));
    }

    @Test
    void loadsNothingOnBusyWorker() throws IOException {
        isIdle = false;

        assertNothingLoaded(offerFile(FILE_BYTES));
    }

    @Test
    void releasesReservationOfUnreadableFile() {
        var file = new BlobRef("1".repeat(64), FILE_BYTES);

        preloader.addFile(file);
        environment.runFor(1000);

        assertNothingLoaded(file);
    }

    /** Deletes the file afterwards, so that only a copy in memory can be loaded. */
    private BlobRef offerFile(int sizeBytes) throws IOException {
        byte[] content = new byte[sizeBytes];
        BlobRef file = BlobFiles.computeReference(content);
        Path path = directory.resolve(BlobFiles.getPath(file));
        Files.createDirectories(path.getParent());
        Files.write(path, content);
        preloader.addFile(file);
        environment.runFor(1000);
        Files.delete(path);
        return file;
    }

    private void assertNothingLoaded(BlobRef file) {
        assertFalse(preloader.isActive());
        assertEquals(FILE_BYTES, memory.getFreeWarmBytes());
        assertThrows(NoSuchFileException.class, () -> residentBlobs.loadBlob(file));
    }
}
