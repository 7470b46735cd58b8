package io.tickgraph.protocol.worker.replica;

import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A checkpoint that is being written by one task at a time. It is either installed or discarded. */
public final class TemporaryFile extends OutputStream {
    /** Data is synced in steps of this size, so that the log's fsync never queues behind a whole checkpoint. */
    private static final long SYNC_INTERVAL_BYTES = 8L << 20;

    private final RunDirectory directory;
    private final String path;
    private @Nullable DiskFile file;
    private long unsyncedBytes;
    private Optional<BlobRef> linkedSnapshot = Optional.empty();

    @FunctionalInterface
    public interface Copier {
        void copyContent() throws IOException;
    }

    TemporaryFile(RunDirectory directory, String path) {
        this.directory = directory;
        this.path = path;
    }

    /** Creates the file at the first call. */
    public DiskFile getFile() throws IOException {
        if (file == null) {
            file = directory.retainFile(directory.getDisk().createFile(path));
        }
        return file;
    }

    /** Makes this file a hard link to the stored copy of {@code snapshot}. Without hard links, {@code copier} writes that to this file. */
    public CheckpointLayout linkSnapshot(BlobRef snapshot, Copier copier) throws IOException {
        if (directory.getDisk().tryLinkFile(BlobFiles.getPath(snapshot), path)) {
            linkedSnapshot = Optional.of(snapshot);
        } else {
            copier.copyContent();
            getFile().syncContent();
        }
        try (var checkpoint = StoredCheckpoint.open(directory.getDisk(), path)) {
            if (!checkpoint.getLayout().isSnapshot()) {
                throw new IOException("The blob " + snapshot.sha256() + " is not a snapshot");
            }
            return checkpoint.getLayout();
        }
    }

    Optional<BlobRef> getLinkedSnapshot() {
        return linkedSnapshot;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        getFile().appendBytes(ByteBuffer.wrap(source, offset, length));
        unsyncedBytes += length;
        if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
            getFile().syncContent();
            unsyncedBytes = 0;
        }
    }

    /** Called on the event loop. */
    public void discardFile() {
        directory.discardFile(path, file);
    }

    void renameDurably(String targetPath) throws IOException {
        directory.closeFile(file);
        directory.getDisk().renamePath(path, targetPath);
        directory.syncDirectory();
    }
}
