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

/** The format of checkpoints and snapshot blobs: checksummed blocks with a version, a header and a state capture. */
public final class CheckpointFile {
    /** The run key of a snapshot blob, which several runs may share. */
    public static final long SNAPSHOT_RUN_KEY = 0;

    private static final int MAGIC = 0x54474350;
    private static final int FORMAT_VERSION = 1;
    private static final byte COMMIT_MARKER = 'C';
    private static final RecordCodec<Header> CODEC = RecordCodec.createForStorage(Header.class);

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
        List<ByteBuffer> encodedHeader = CODEC.encodeSegments(header);
        var output = new DataOutputStream(blocks);
        output.writeInt(MAGIC);
        output.writeInt(FORMAT_VERSION);
        output.writeInt(BinaryOutput.countBytes(encodedHeader));
        for (ByteBuffer segment : encodedHeader) {
            output.write(segment.array(), segment.arrayOffset() + segment.position(), segment.remaining());
        }
        state.writeTo(blocks);
        blocks.finishBlocks();
    }

    /** Reads the header, and checks that the file belongs to {@code shard} of the run with {@code runKey}. */
    public static Reader openReader(InputStream source, long runKey, int shard) throws IOException {
        return openReader(source, MAGIC, runKey, shard);
    }

    static Reader openReader(InputStream source, int magic, long runKey, int shard) throws IOException {
        var input = new DataInputStream(new BlockInputStream(source));
        int actualMagic = input.readInt();
        int version = input.readInt();
        if (actualMagic != magic || version != FORMAT_VERSION) {
            throw new IOException(String.format(
                    Locale.ROOT,
                    "The checkpoint for shard=%d has magic=%08x and formatVersion=%d, expected %08x and %d",
                    shard,
                    actualMagic,
                    version,
                    magic,
                    FORMAT_VERSION));
        }
        Header header = CODEC.decode(input.readNBytes(input.readInt()));
        if (header.runKey() != runKey || header.shard() != shard) {
            throw new IOException(String.format(
                    Locale.ROOT,
                    "A checkpoint has shard=%d and runKey=%016x, expected %d and %016x",
                    header.shard(),
                    header.runKey(),
                    shard,
                    runKey));
        }
        return new Reader(header, input);
    }

    /** Appends the marker without which a file is no checkpoint, once its tick is committed, and syncs the file. */
    public static CheckpointLayout sealFile(DiskFile file) throws IOException {
        file.appendBytes(ByteBuffer.wrap(new byte[] {COMMIT_MARKER}));
        file.syncContent();
        return readLayout(file, file.getSizeBytes());
    }

    static boolean isSealed(DiskFile file) throws IOException {
        return DiskStreams.openInput(file, Math.max(0, file.getSizeBytes() - 1)).read() == COMMIT_MARKER;
    }

    /** Identifies the sealed checkpoint in the first {@code sizeBytes} of {@code file}, without verifying it. */
    static CheckpointLayout readLayout(DiskFile file, long sizeBytes) throws IOException {
        if (sizeBytes <= 2 * BlockOutputStream.HEADER_BYTES) {
            throw new IOException("A checkpoint has the invalid sizeBytes=" + sizeBytes);
        }
        ByteBuffer checksums = ByteBuffer.allocate(Long.BYTES);
        file.readBytes(Integer.BYTES, checksums.slice(0, Integer.BYTES));
        file.readBytes(sizeBytes - 1 - Integer.BYTES, checksums.slice(Integer.BYTES, Integer.BYTES));
        return new CheckpointLayout(new CheckpointLayout.Base(sizeBytes, checksums.getLong()), sizeBytes);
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
