package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.BatchSet;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredCheckpointTest {
    private static final String PATH = "checkpoint";
    private static final String DELTA_PATH = StoredCheckpoint.getDeltaPath(PATH);

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path directory;

    @Test
    void restoresScatteredChangesAndResizedFramesFromSmallDelta() throws IOException {
        for (int round = 0; round < 20; round++) {
            List<byte[]> frames = createFrames(0, 7, 300_000, 2 * BaseCursor.MAX_WINDOW_BYTES, 900, 3);
            writeBase(1, frames);
            frames.replaceAll(frame -> Arrays.copyOf(frame, Math.max(0, frame.length + random.nextInt(-9, 10))));
            for (byte[] frame : frames) {
                for (int index = frame.length - 1; index >= 0; index -= random.nextInt(1, 2000)) {
                    frame[index]++;
                }
            }
            frames.removeLast();
            frames.addAll(createFrames(random.ints(round % 3, 0, 1000).toArray()));
            CheckpointLayout layout = writeDelta(2, frames);
            assertTrue(layout.sizeBytes() < 1.02 * layout.base().sizeBytes(), layout.toString());
            assertCheckpoint(2, frames);

            var downloaded = new byte[(int) layout.sizeBytes()];
            try (StoredCheckpoint checkpoint = StoredCheckpoint.open(new LocalDisk(directory), PATH)) {
                checkpoint.readBytes(0, downloaded);
            }
            Files.write(directory.resolve(PATH), downloaded);
            Files.delete(directory.resolve(DELTA_PATH));
            assertCheckpoint(2, frames);
            frames.get(2)[round]++;
            writeDelta(3, frames);
            assertCheckpoint(3, frames);
        }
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
        List<byte[]> frames = createFrames(1000);
        writeBase(1, frames);
        writeDelta(2, frames);
        List<byte[]> newFrames = createFrames(1000);
        writeBase(3, newFrames);
        assertCheckpoint(3, newFrames);
    }

    @Test
    void abandonsDeltaEarlyIfEverythingChanged() throws IOException {
        writeBase(1, createFrames(20_000_000));
        assertThrows(DeltaFile.UnusableBaseException.class, () -> writeDelta(2, createFrames(20_000_000)));
        assertTrue(Files.size(directory.resolve(DELTA_PATH)) < 400_000);
    }

    @Test
    void neverReturnsDamagedDelta() throws IOException {
        List<byte[]> baseFrames = createFrames(1000);
        writeBase(1, baseFrames);
        writeDelta(2, List.of(Arrays.copyOf(baseFrames.getFirst(), 990), new byte[] {1}));
        byte[] intact = Files.readAllBytes(directory.resolve(DELTA_PATH));
        int rejectedCount = 0;
        for (int index = 0; index < intact.length; index++) {
            byte[] damaged = intact.clone();
            damaged[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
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

    private CheckpointLayout writeDelta(int tick, List<byte[]> frames) throws IOException {
        var disk = new LocalDisk(directory);
        CheckpointFile.StateWriter state = output -> output.write(encodeCapture(frames));
        try (DiskFile file = disk.createFile("temporary")) {
            return DeltaFile.sealFile(
                    file,
                    tick,
                    DeltaFile.writeDelta(DiskStreams.openOutput(file), createHeader(tick), state, disk, PATH, _ -> {}));
        } finally {
            disk.renamePath("temporary", DELTA_PATH);
        }
    }

    private List<byte[]> createFrames(int... sizes) {
        var frames = new ArrayList<byte[]>();
        for (int sizeBytes : sizes) {
            frames.add(new byte[sizeBytes]);
            random.nextBytes(frames.getLast());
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
