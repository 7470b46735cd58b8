package io.tickgraph.storage;

import io.tickgraph.engine.BatchSet;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;

/**
 * The format of checkpoints: checksummed blocks with a header and a state capture. It has no version, because no release reads
 * the checkpoints of another.
 */
public final class CheckpointFile {
    /** The run key in the header of a {@link SnapshotBlob}, which several runs may share. */
    public static final long SNAPSHOT_RUN_KEY = 0;

    private static final byte COMMIT_MARKER = 'C';
    private static final RecordCodec<Header> CODEC = RecordCodec.create(Header.class);

    private CheckpointFile() {}

    /**
     * What a shard needs beside its state to continue after {@code position}.
     *
     * @param outbox the batches of the last tick, which their destinations may not have logged yet
     * @param outputs the output rows that may not be in an output part yet
     */
    public record Header(
            long runKey, int shard, LogPosition position, long digest, BatchSet outbox, List<OutputChunk> outputs) {
        public Header withRunKey(long newRunKey) {
            return new Header(newRunKey, shard, position, digest, outbox, outputs);
        }

        void checkIdentity(long expectedRunKey, int expectedShard) throws IOException {
            if (runKey != expectedRunKey || shard != expectedShard) {
                throw new IOException(String.format(
                        Locale.ROOT,
                        "A checkpoint has shard=%d and runKey=%016x, expected %d and %016x",
                        shard,
                        runKey,
                        expectedShard,
                        expectedRunKey));
            }
        }
    }

    /** The output rows of one tick of one shard. */
    public record OutputChunk(int tick, byte[] rows) {}

    /** An opened file. {@code state} yields what {@code StateCapture.writeTo} wrote. */
    public record Reader(Header header, InputStream state) {}

    /** Produces a state capture. */
    @FunctionalInterface
    public interface StateWriter {
        void writeTo(OutputStream output) throws IOException;
    }

    public static void writeCheckpoint(OutputStream target, Header header, StateWriter state) throws IOException {
        var blocks = new BlockOutputStream(target);
        CODEC.writeWithLength(new DataOutputStream(blocks), header);
        state.writeTo(blocks);
        blocks.finishBlocks();
    }

    /** Reads the header, and checks that the file belongs to {@code shard} of the run with {@code runKey}. */
    public static Reader openReader(InputStream source, long runKey, int shard) throws IOException {
        var input = new DataInputStream(new BlockInputStream(source));
        Header header = CODEC.readWithLength(input);
        header.checkIdentity(runKey, shard);
        return new Reader(header, input);
    }

    /** Appends the marker without which a file is no checkpoint, once its tick is committed, and syncs the file. */
    public static CheckpointLayout sealFile(DiskFile file) throws IOException {
        file.appendBytes(ByteBuffer.wrap(new byte[] {COMMIT_MARKER}));
        file.syncContent();
        return readLayout(file);
    }

    /** Identifies the sealed checkpoint or the snapshot in {@code file}, without verifying it. */
    static CheckpointLayout readLayout(DiskFile file) throws IOException {
        long sizeBytes = file.getSizeBytes();
        boolean isSnapshot = SnapshotBlob.isSnapshot(file);
        long endOffset = isSnapshot ? sizeBytes : sizeBytes - 1;
        if (sizeBytes <= 2 * BlockOutputStream.HEADER_BYTES
                || (!isSnapshot && DiskStreams.openInput(file, endOffset).read() != COMMIT_MARKER)) {
            throw new IOException("A checkpoint file of sizeBytes=" + sizeBytes + " has no commit marker");
        }
        ByteBuffer checksums = ByteBuffer.allocate(Long.BYTES);
        file.readBytes(Integer.BYTES, checksums.slice(0, Integer.BYTES));
        file.readBytes(endOffset - Integer.BYTES, checksums.slice(Integer.BYTES, Integer.BYTES));
        return new CheckpointLayout(sizeBytes, checksums.getLong(), isSnapshot);
    }

    /** Verifies every block of a sealed file, and returns its position. */
    public static LogPosition verifyBlocks(DiskFile file, long runKey, int shard) throws IOException {
        InputStream source = DiskStreams.openInput(file);
        Reader reader = openReader(source, runKey, shard);
        reader.state().transferTo(OutputStream.nullOutputStream());
        if (source.read() != COMMIT_MARKER) {
            throw new IOException("The checkpoint for shard=" + shard + " has no commit marker");
        }
        return reader.header().position();
    }
}
