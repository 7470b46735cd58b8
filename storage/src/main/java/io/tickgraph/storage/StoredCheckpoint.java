package io.tickgraph.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * A replica's open, sealed {@link CheckpointFile}, or the {@link SnapshotBlob} from which it has started. The latter has no run key;
 * see {@link RunFiles#getSnapshotMarkerName}.
 */
public final class StoredCheckpoint implements Closeable {
    private final DiskFile file;
    private final CheckpointLayout layout;

    /** Takes ownership of {@code file} unless it throws. */
    public StoredCheckpoint(DiskFile file) throws IOException {
        this.file = file;
        layout = CheckpointFile.readLayout(file);
    }

    public static StoredCheckpoint open(Disk disk, String path) throws IOException {
        DiskFile file = disk.openFile(path);
        try {
            return new StoredCheckpoint(file);
        } catch (IOException exception) {
            try (file) {
                throw exception;
            }
        }
    }

    public CheckpointLayout getLayout() {
        return layout;
    }

    /** Reads the header, and checks that the checkpoint belongs to {@code shard} of the run with {@code runKey}. */
    public CheckpointFile.Reader openReader(long runKey, int shard) throws IOException {
        if (!layout.isSnapshot()) {
            return CheckpointFile.openReader(DiskStreams.openInput(file), runKey, shard);
        }
        CheckpointFile.Reader reader = SnapshotBlob.openReader(DiskStreams.openInput(file), shard);
        return new CheckpointFile.Reader(reader.header().withRunKey(runKey), reader.state());
    }

    /** Returns the position, and verifies only the header blocks. */
    public LogPosition readPosition(long runKey, int shard) throws IOException {
        return openReader(runKey, shard).header().position();
    }

    /** Verifies every block, and returns the position. */
    public LogPosition verifyBlocks(long runKey, int shard) throws IOException {
        if (!layout.isSnapshot()) {
            return CheckpointFile.verifyBlocks(file, runKey, shard);
        }
        CheckpointFile.Reader reader = openReader(runKey, shard);
        reader.state().transferTo(OutputStream.nullOutputStream());
        return reader.header().position();
    }

    public void readBytes(long offset, byte[] target) throws IOException {
        file.readBytes(offset, ByteBuffer.wrap(target));
    }

    public void syncContent() throws IOException {
        file.syncContent();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
