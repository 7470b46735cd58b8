package io.tickgraph.storage;

import io.tickgraph.engine.BatchSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The inputs of one tick of one shard, and the position that executing them yields. The same bytes are sent to replicas
 * and stored. They have no version, because no release reads the records of another.
 *
 * <p>Layout, big-endian: CRC32C of the rest, total size, run key, shard, generation, previous position,
 * position, the globals, the set of source shards, the size of each batch, the batches, and in the remaining bytes the setup log.
 */
public record LogRecord(byte[] bytes) {
    /** The most bytes of batches that a shard may send, or receive, in one tick. They must fit in one message. */
    public static final int MAX_BATCH_BYTES = 1000 << 20;

    static final int SIZE_OFFSET = 4;
    static final int HEADER_BYTES = 48;

    private static final int RUN_KEY_OFFSET = 8;
    private static final int SHARD_OFFSET = 16;

    /**
     * Where a record belongs.
     *
     * @param generation the number of uncommitted tails that the run had discarded when the tick was executed
     */
    public record Header(int shard, int generation, LogPosition previous, LogPosition position) {}

    /** What {@code ShardExecutor.executeTick} receives. The inbox is a range of the bytes of its record. */
    public static final class Inputs {
        private final long[] globals;
        private final BatchSet inbox;

        private Inputs(long[] globals, byte[] recordBytes, int firstBatchOffset, int[] sources, int[] batchSizes) {
            var offsets = new int[batchSizes.length + 1];
            offsets[0] = firstBatchOffset;
            for (int index = 0; index < batchSizes.length; index++) {
                offsets[index + 1] = offsets[index] + batchSizes[index];
            }
            this.globals = globals;
            inbox = new BatchSet(recordBytes, sources, offsets);
        }

        public long[] getGlobals() {
            return globals;
        }

        public BatchSet getInbox() {
            return inbox;
        }

        /** Returns the words that describe the setup rounds before the tick, of which most records have none. */
        public long[] readSetupLog() {
            ByteBuffer buffer = ByteBuffer.wrap(inbox.data()).position(inbox.offsets()[inbox.getBatchCount()]);
            var words = new long[buffer.remaining() / Long.BYTES];
            Arrays.setAll(words, _ -> buffer.getLong());
            return words;
        }

        /** Completes the record that {@link #allocateInputs} began; {@code runKey} identifies the cluster and the run. */
        public LogRecord finishRecord(long runKey, Header header) {
            byte[] bytes = inbox.data();
            ByteBuffer buffer = ByteBuffer.wrap(bytes).putInt(0).putInt(bytes.length);
            buffer.putLong(runKey).putInt(header.shard()).putInt(header.generation());
            buffer.putInt(header.previous().tick()).putLong(header.previous().hash());
            buffer.putInt(header.position().tick()).putLong(header.position().hash());
            buffer.putInt(0, computeChecksum(bytes));
            return new LogRecord(bytes);
        }
    }

    /** Allocates a record with a batch of {@code batchSizes[i]} bytes from each of the ascending {@code sources}. The caller fills its inbox. */
    public static Inputs allocateInputs(long[] globals, int[] sources, int[] batchSizes, long[] setupLog) {
        byte[] sourceSet = ShardSet.of(sources).bytes;
        int sizeBytes = HEADER_BYTES
                + Varints.getSizeBytes(globals.length)
                + Varints.getSizeBytes(sourceSet.length)
                + sourceSet.length
                + (globals.length + setupLog.length) * Long.BYTES;
        for (int batchBytes : batchSizes) {
            sizeBytes = Math.addExact(sizeBytes, Varints.getSizeBytes(batchBytes) + batchBytes);
        }
        var bytes = new byte[sizeBytes];
        ByteBuffer buffer = ByteBuffer.wrap(bytes).position(HEADER_BYTES);
        Varints.writeInt(buffer, globals.length);
        for (long global : globals) {
            buffer.putLong(global);
        }
        Varints.writeInt(buffer, sourceSet.length);
        buffer.put(sourceSet);
        for (int batchBytes : batchSizes) {
            Varints.writeInt(buffer, batchBytes);
        }
        for (int index = 0; index < setupLog.length; index++) {
            buffer.putLong(sizeBytes - (setupLog.length - index) * Long.BYTES, setupLog[index]);
        }
        return new Inputs(globals, bytes, buffer.position(), sources, batchSizes);
    }

    /** Returns whether the record is undamaged and belongs to the run with {@code runKey}. */
    public boolean isValid(long runKey) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return bytes.length >= HEADER_BYTES
                && buffer.getInt(0) == computeChecksum(bytes)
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
        var globals = new long[Varints.readInt(buffer)];
        Arrays.setAll(globals, _ -> buffer.getLong());
        var sourceSet = new byte[Varints.readInt(buffer)];
        buffer.get(sourceSet);
        int[] sources = new ShardSet(sourceSet).toArray();
        var batchSizes = new int[sources.length];
        for (int index = 0; index < batchSizes.length; index++) {
            batchSizes[index] = Varints.readInt(buffer);
        }
        return new Inputs(globals, bytes, buffer.position(), sources, batchSizes);
    }

    private static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes, SIZE_OFFSET, bytes.length - SIZE_OFFSET);
        return (int) checksum.getValue();
    }
}
