package io.tickgraph.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * A replica's open checkpoint: a whole {@link CheckpointFile}, called the base, and at most one {@link DeltaFile}
 * of an earlier release.
 *
 * <p>The delta has its own file, or follows the base in the main file if both were downloaded together. Either way one
 * rename installs a checkpoint. A delta file of another base is left over from a crash, and is ignored.
 */
public final class StoredCheckpoint implements Closeable {
    private static final String DELTA_SUFFIX = ".delta";

    private final DiskFile mainFile;
    private final @Nullable DiskFile deltaFile;
    private final @Nullable DeltaFile delta;
    private final CheckpointLayout layout;

    /** Takes ownership of the files unless it throws. */
    public StoredCheckpoint(DiskFile mainFile, @Nullable DiskFile deltaFile) throws IOException {
        this.mainFile = mainFile;
        this.deltaFile = deltaFile;
        DeltaFile newest = null;
        if (!CheckpointFile.isSealed(mainFile)) {
            newest = DeltaFile.openAppended(mainFile);
        }
        if (deltaFile != null) {
            DeltaFile separate = DeltaFile.openSeparate(deltaFile);
            if (separate.appliesTo(mainFile) && (newest == null || separate.tick() > newest.tick())) {
                newest = separate;
            }
        }
        delta = newest;
        layout = newest == null ? CheckpointFile.readLayout(mainFile, mainFile.getSizeBytes()) : newest.layout();
    }

    /** Opens the checkpoint whose main file is at {@code path}. */
    public static StoredCheckpoint open(Disk disk, String path) throws IOException {
        DiskFile mainFile = disk.openFile(path);
        DiskFile deltaFile = null;
        try {
            deltaFile = openDeltaFile(disk, path);
            return new StoredCheckpoint(mainFile, deltaFile);
        } catch (IOException exception) {
            try (mainFile;
                    DiskFile _ = deltaFile) {
                throw exception;
            }
        }
    }

    public static String getDeltaPath(String path) {
        return path + DELTA_SUFFIX;
    }

    /** Durably deletes the delta file, if any, of the main file at {@code path}. */
    public static void deleteDeltaFile(Disk disk, String directory, String path) throws IOException {
        try (DiskFile file = openDeltaFile(disk, path)) {
            if (file != null) {
                disk.deletePath(getDeltaPath(path));
                disk.syncDirectory(directory);
            }
        }
    }

    public CheckpointLayout getLayout() {
        return layout;
    }

    /** Reads the header, and checks that the checkpoint belongs to {@code shard} of the run with {@code runKey}. */
    public CheckpointFile.Reader openReader(long runKey, int shard) throws IOException {
        CheckpointFile.Reader base = openBase(runKey, shard);
        return delta == null ? base : delta.applyTo(base);
    }

    /** Returns the position, and verifies only the header blocks. */
    public LogPosition readPosition(long runKey, int shard) throws IOException {
        return openReader(runKey, shard).header().position();
    }

    /** Verifies every block, and returns the position. */
    public LogPosition verifyBlocks(long runKey, int shard) throws IOException {
        LogPosition basePosition = CheckpointFile.verifyBlocks(mainFile, runKey, shard);
        return delta == null ? basePosition : delta.verifyBlocks(runKey, shard);
    }

    /** Fills {@code target} from {@code offset} of the layout. */
    public void readBytes(long offset, byte[] target) throws IOException {
        long baseBytes = layout.base().sizeBytes();
        int bytesFromBase = delta == null ? target.length : Math.clamp(baseBytes - offset, 0, target.length);
        if (bytesFromBase > 0) {
            mainFile.readBytes(offset, ByteBuffer.wrap(target, 0, bytesFromBase));
        }
        if (delta != null && bytesFromBase < target.length) {
            long deltaOffset = delta.offset() + offset + bytesFromBase - baseBytes;
            delta.file().readBytes(deltaOffset, ByteBuffer.wrap(target, bytesFromBase, target.length - bytesFromBase));
        }
    }

    public void syncFiles() throws IOException {
        mainFile.syncContent();
        if (deltaFile != null) {
            deltaFile.syncContent();
        }
    }

    @Override
    public void close() throws IOException {
        try (deltaFile) {
            mainFile.close();
        }
    }

    private CheckpointFile.Reader openBase(long runKey, int shard) throws IOException {
        return CheckpointFile.openReader(DiskStreams.openInput(mainFile), runKey, shard);
    }

    private static @Nullable DiskFile openDeltaFile(Disk disk, String path) throws IOException {
        try {
            return disk.openFile(getDeltaPath(path));
        } catch (NoSuchFileException _) {
            return null;
        }
    }
}
