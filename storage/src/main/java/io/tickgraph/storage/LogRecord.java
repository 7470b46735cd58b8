package io.tickgraph.storage;

import io.tickgraph.engine.BatchSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The inputs of one tick of one shard, and the position that executing them yields. The same bytes are sent to replicas
 * and stored.
 *
 * <p>Layout, big-endian: CRC32C of the rest, total size, format version, run key, shard, generation, previous position,
 * position, the globals, the size of each source shard's batch, the batches.
 */
public record LogRecord(byte[] bytes) {
    static final int SIZE_OFFSET = 4;
    static final int HEADER_BYTES = 49;

    private static final byte FORMAT_VERSION = 1;
    private static final int VERSION_OFFSET = 8;
    private static final int RUN_KEY_OFFSET = 9;
    private static final int SHARD_OFFSET = 17;

    /**
     * Where a record belongs.
     *
     * @param generation the number of uncommitted tails that the run had discarded when the tick was executed
     */
    public record Header(int shard, int generation, LogPosition previous, LogPosition position) {}

    /** What {@code ShardExecutor.executeTick} receives. */
    public record Inputs(long[] globals, BatchSet inbox) {}

    /** Encodes a record; {@code runKey} identifies the cluster and the run. */
    public static LogRecord encode(long runKey, Header header, Inputs inputs) {
        BatchSet inbox = inputs.inbox();
        int shardCount = inbox.getShardCount();
        int dataBytes = inbox.offsets()[shardCount];
        int sizeBytes =
                Math.addExact(HEADER_BYTES + 2 * Integer.BYTES + inputs.globals().length * Long.BYTES, dataBytes);
        for (int source = 0; source < shardCount; source++) {
            sizeBytes += Varints.getSizeBytes(inbox.getSizeBytes(source));
        }
        ByteBuffer buffer =
                ByteBuffer.allocate(sizeBytes).putInt(0).putInt(sizeBytes).put(FORMAT_VERSION);
        buffer.putLong(runKey).putInt(header.shard()).putInt(header.generation());
        buffer.putInt(header.previous().tick()).putLong(header.previous().hash());
        buffer.putInt(header.position().tick()).putLong(header.position().hash());
        buffer.putInt(inputs.globals().length).putInt(shardCount);
        for (long global : inputs.globals()) {
            buffer.putLong(global);
        }
        for (int source = 0; source < shardCount; source++) {
            Varints.write(buffer, inbox.getSizeBytes(source));
        }
        buffer.put(inbox.data(), 0, dataBytes);
        return new LogRecord(buffer.putInt(0, computeChecksum(buffer.array())).array());
    }

    /** Returns whether the record is undamaged and belongs to the run with {@code runKey}. */
    public boolean isValid(long runKey) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return bytes.length >= HEADER_BYTES
                && buffer.getInt(0) == computeChecksum(bytes)
                && bytes[VERSION_OFFSET] == FORMAT_VERSION
                && buffer.getLong(RUN_KEY_OFFSET) == runKey;
    }

    public Header decodeHeader() {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).position(SHARD_OFFSET);
        return new Header(
                buffer.getInt(),
                buffer.getInt(),
                new LogPosition(buffer.getInt(), buffer.getLong()),
                new LogPosition(buffer.getInt(), buffer.getLong()));
    }

    public Inputs decodeInputs() {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).position(HEADER_BYTES);
        var globals = new long[buffer.getInt()];
        var offsets = new int[buffer.getInt() + 1];
        Arrays.setAll(globals, _ -> buffer.getLong());
        for (int index = 1; index < offsets.length; index++) {
            offsets[index] = offsets[index - 1] + Varints.read(buffer);
        }
        return new Inputs(globals, new BatchSet(Arrays.copyOfRange(bytes, buffer.position(), bytes.length), offsets));
    }

    private static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes, SIZE_OFFSET, bytes.length - SIZE_OFFSET);
        return (int) checksum.getValue();
    }
}
