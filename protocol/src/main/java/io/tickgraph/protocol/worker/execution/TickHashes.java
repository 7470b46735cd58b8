package io.tickgraph.protocol.worker.execution;

import io.tickgraph.api.Hashing;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.TickResult;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.storage.LogPosition;
import java.util.zip.CRC32C;

/** The hashes by which independent executions of a tick are compared.  */
final class TickHashes {
    private TickHashes() {}

    /** Sums the hashes of the batches. A batch has the same hash in its source's outbox and its destination's inbox. */
    static long hashBatches(BatchSet batches, int shard, boolean isOutbox) {
        var checksum = new CRC32C();
        long sum = 0;
        for (int index = 0; index < batches.getBatchCount(); index++) {
            int peer = batches.peers()[index];
            int sizeBytes = batches.getBatchBytes(index);
            checksum.reset();
            checksum.update(batches.data(), batches.offsets()[index], sizeBytes);
            long route = isOutbox ? ((long) shard << 32) | peer : ((long) peer << 32) | shard;
            sum += extendHash(Hashing.mix64(route), ((long) sizeBytes << 32) | checksum.getValue());
        }
        return sum;
    }

    static LogPosition computePosition(
            LogPosition previous,
            int tick,
            long[] globals,
            TickResult result,
            Report.Flow sent,
            Report.Flow consumed,
            long outputChecksum) {
        long hash = extendAll(
                previous.hash(),
                tick,
                result.digest(),
                result.auxiliaryHash(),
                result.nextWakeTick(),
                sent.signalCount(),
                sent.batchHash(),
                consumed.signalCount(),
                consumed.batchHash(),
                outputChecksum);
        return new LogPosition(tick, extendAll(extendAll(hash, globals), result.contributions()));
    }

    private static long extendAll(long initialHash, long... values) {
        long hash = initialHash;
        for (long value : values) {
            hash = extendHash(hash, value);
        }
        return hash;
    }

    private static long extendHash(long hash, long value) {
        return Hashing.mix64(hash + Hashing.GAMMA + value);
    }
}
