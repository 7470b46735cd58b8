package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.BatchSet;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredCheckpointTest {
    private static final String PATH = "checkpoint";
    private static final String DELTA_PATH = StoredCheckpoint.getDeltaPath(PATH);

    @TempDir
    Path directory;

    @Test
    void restoresStoredDeltaAlsoAfterDownload() throws IOException {
        copyStoredFiles();
        List<byte[]> frames = createFrames(0, 9, 990, 905, 3, 20);
        for (byte[] frame : frames) {
            for (int index = 0; index < frame.length; index += 400) {
                frame[index]++;
            }
        }
        assertCheckpointAlsoAfterDownload(frames);
    }

    /** Release 0.2.0 wrote the delta, for a base whose large frames have 300,000, 262,144 and 131,080 bytes. */
    @Test
    void restoresStoredDeltaOfFramesWithSeveralWindows() throws IOException {
        for (String name : List.of(PATH, DELTA_PATH)) {
            try (InputStream content = new GZIPInputStream(openResource("large-" + name + ".gz"))) {
                Files.copy(content, directory.resolve(name));
            }
        }
        var frames = new ArrayList<byte[]>();
        for (int sizeBytes : new int[] {7, 300_009, 262_150, 131_070, 900}) {
            var frame = new byte[sizeBytes];
            for (int index = 0; index < sizeBytes; index++) {
                boolean isChanged = index % 1999 == 0 || Math.abs(index - BaseCursor.MAX_WINDOW_BYTES) < 300;
                frame[index] = (byte) (index % 251 + (isChanged ? 1 : 0));
            }
            frames.add(frame);
        }
        assertCheckpointAlsoAfterDownload(frames);
    }

    private void assertCheckpointAlsoAfterDownload(List<byte[]> frames) throws IOException {
        assertCheckpoint(2, frames);

        byte[] downloaded;
        try (StoredCheckpoint checkpoint = StoredCheckpoint.open(new LocalDisk(directory), PATH)) {
            downloaded = new byte[(int) checkpoint.getLayout().sizeBytes()];
            checkpoint.readBytes(0, downloaded);
        }
        Files.write(directory.resolve(PATH), downloaded);
        Files.delete(directory.resolve(DELTA_PATH));
        assertCheckpoint(2, frames);
    }

    /** A checkpoint whose tick is uncommitted must not be usable, even under the installed checkpoint's name. */
    @Test
    void refusesCheckpointWithoutCommitMarker() throws IOException {
        List<byte[]> frames = createFrames(1000);
        try (DiskFile file = new LocalDisk(directory).createFile(PATH)) {
            CheckpointFile.writeCheckpoint(
                    DiskStreams.openOutput(file), createHeader(1), output -> output.write(encodeCapture(frames)));
        }
        assertThrows(IOException.class, () -> assertCheckpoint(1, frames));
    }

    @Test
    void ignoresDeltaOfEarlierBase() throws IOException {
        copyStoredFiles();
        List<byte[]> newFrames = createFrames(1000);
        writeBase(3, newFrames);
        assertCheckpoint(3, newFrames);
    }

    @Test
    void neverReturnsDamagedDelta() throws IOException {
        copyStoredFiles();
        List<byte[]> baseFrames = createFrames(0, 7, 1000, 900, 3);
        byte[] intact = Files.readAllBytes(directory.resolve(DELTA_PATH));
        int rejectedCount = 0;
        for (int index = 0; index < intact.length; index++) {
            byte[] damaged = intact.clone();
            damaged[index] ^= (byte) (1 << new SplittableRandom(index).nextInt(Byte.SIZE));
            Files.write(directory.resolve(DELTA_PATH), damaged);
            try {
                assertCheckpoint(1, baseFrames);
            } catch (IOException _) {
                rejectedCount++;
            }
        }
        // Damage to the 16 bytes that name the base makes the delta obsolete instead of unreadable.
        assertTrue(rejectedCount >= intact.length - 2 * Long.BYTES, "rejectedCount=" + rejectedCount);
    }

    private void assertCheckpoint(int expectedTick, List<byte[]> expectedFrames) throws IOException {
        try (StoredCheckpoint checkpoint = StoredCheckpoint.open(new LocalDisk(directory), PATH)) {
            assertEquals(expectedTick, checkpoint.verifyBlocks(1, 0).tick());
            assertArrayEquals(
                    encodeCapture(expectedFrames),
                    checkpoint.openReader(1, 0).state().readAllBytes());
        }
    }

    private void writeBase(int tick, List<byte[]> frames) throws IOException {
        try (DiskFile file = new LocalDisk(directory).createFile(PATH)) {
            CheckpointFile.writeCheckpoint(
                    DiskStreams.openOutput(file), createHeader(tick), output -> output.write(encodeCapture(frames)));
            CheckpointFile.sealFile(file);
        }
    }

    /** Release 0.2.0 wrote these files: a base of tick 1 and its delta of tick 2. */
    private void copyStoredFiles() throws IOException {
        for (String name : List.of(PATH, DELTA_PATH)) {
            try (InputStream content = openResource(name)) {
                Files.copy(content, directory.resolve(name));
            }
        }
    }

    private static InputStream openResource(String name) {
        return Objects.requireNonNull(StoredCheckpointTest.class.getResourceAsStream(name));
    }

    private static List<byte[]> createFrames(int... sizes) {
        var frames = new ArrayList<byte[]>();
        for (int sizeBytes : sizes) {
            frames.add(new byte[sizeBytes]);
            new SplittableRandom(1).nextBytes(frames.getLast());
        }
        return frames;
    }

    private static byte[] encodeCapture(List<byte[]> frames) throws IOException {
        var bytes = new ByteArrayOutputStream();
        for (byte[] frame : frames) {
            new DataOutputStream(bytes).writeLong(frame.length);
            bytes.write(frame);
        }
        return bytes.toByteArray();
    }

    private static CheckpointFile.Header createHeader(int tick) {
        return new CheckpointFile.Header(1, 0, new LogPosition(tick, tick), 0, BatchSet.createEmpty(1), List.of());
    }
}
