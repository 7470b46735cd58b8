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
 * The format of snapshot blobs: checksummed blocks with a version, a header and a state capture. Every later release must read
 * it, so its header has its own records, which a change to those of {@link CheckpointFile} leaves alone.
 */
public final class SnapshotBlob {
    private static final int MAGIC = 0x54474350;
    private static final int FORMAT_VERSION = 1;
    private static final RecordCodec<StoredHeader> CODEC = RecordCodec.createForStorage(StoredHeader.class);

    private SnapshotBlob() {}

    record StoredHeader(
            long runKey, int shard, LogPosition position, long digest, StoredOutbox outbox, List<StoredRows> outputs) {}

    /** The batch for shard {@code s} is {@code data[offsets[s]..offsets[s + 1])}. The offsets may end at the last batch. */
    record StoredOutbox(byte[] data, int[] offsets) {}

    record StoredRows(int tick, byte[] rows) {}

    public static void writeSnapshot(
            OutputStream target, CheckpointFile.Header header, CheckpointFile.StateWriter state) throws IOException {
        var stored = new StoredHeader(
                CheckpointFile.SNAPSHOT_RUN_KEY,
                header.shard(),
                header.position(),
                header.digest(),
                new StoredOutbox(header.outbox().data(), header.outbox().computeDenseOffsets()),
                header.outputs().stream()
                        .map(chunk -> new StoredRows(chunk.tick(), chunk.rows()))
                        .toList());
        var blocks = new BlockOutputStream(target);
        var output = new DataOutputStream(blocks);
        output.writeInt(MAGIC);
        output.writeInt(FORMAT_VERSION);
        CODEC.writeWithLength(output, stored);
        state.writeTo(blocks);
        blocks.finishBlocks();
    }

    /** Returns whether {@code file} starts like a snapshot. No {@link CheckpointFile} does, since its header would have 1.4 GB. */
    static boolean isSnapshot(DiskFile file) throws IOException {
        ByteBuffer start = ByteBuffer.allocate(2 * Integer.BYTES);
        if (file.getSizeBytes() < BlockOutputStream.HEADER_BYTES + start.capacity()) {
            return false;
        }
        file.readBytes(BlockOutputStream.HEADER_BYTES, start);
        return start.getInt(0) == MAGIC && start.getInt(Integer.BYTES) == FORMAT_VERSION;
    }

    /** Reads the header, and checks that the blob belongs to {@code shard}. */
    public static CheckpointFile.Reader openReader(InputStream source, int shard) throws IOException {
        var input = new DataInputStream(new BlockInputStream(source));
        int magic = input.readInt();
        int version = input.readInt();
        if (magic != MAGIC || version != FORMAT_VERSION) {
            throw new IOException(String.format(
                    Locale.ROOT,
                    "The snapshot of shard=%d has magic=%08x and formatVersion=%d, expected %08x and %d",
                    shard,
                    magic,
                    version,
                    MAGIC,
                    FORMAT_VERSION));
        }
        StoredHeader stored = CODEC.readWithLength(input);
        var header = new CheckpointFile.Header(
                stored.runKey(),
                stored.shard(),
                stored.position(),
                stored.digest(),
                BatchSet.createFromDenseOffsets(
                        stored.outbox().data(), stored.outbox().offsets()),
                stored.outputs().stream()
                        .map(chunk -> new CheckpointFile.OutputChunk(chunk.tick(), chunk.rows()))
                        .toList());
        header.checkIdentity(CheckpointFile.SNAPSHOT_RUN_KEY, shard);
        return new CheckpointFile.Reader(header, input);
    }
}
