package io.tickgraph.protocol.state;

import io.tickgraph.api.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * What is kept of one committed tick.
 *
 * @param positionHash of the shards' log positions, which also cover their signals and output rows; {@link #NO_HASH} unless
 *     the run {@linkplain ClusterState#hasReproduciblePositions has reproducible positions}
 */
public record TickSummary(
        int tick,
        long digest,
        long[] counters,
        long signalsSent,
        long signalsApplied,
        int executedShardCount,
        int positionHash) {
    static final int NO_HASH = 0;

    public TickSummary(
            int tick, long digest, long[] counters, long signalsSent, long signalsApplied, int executedShardCount) {
        this(tick, digest, counters, signalsSent, signalsApplied, executedShardCount, NO_HASH);
    }

    /** Returns the first tick whose result differs between two lists that start at the same tick. */
    public static OptionalInt findMismatch(List<TickSummary> expected, List<TickSummary> actual) {
        return IntStream.range(0, actual.size())
                .filter(index -> !expected.get(index).isReproducedBy(actual.get(index)))
                .map(index -> actual.get(index).tick)
                .findFirst();
    }

    private boolean isReproducedBy(TickSummary other) {
        return digest == other.digest
                && Arrays.equals(counters, other.counters)
                && (positionHash == NO_HASH || other.positionHash == NO_HASH || positionHash == other.positionHash);
    }

    /** Returns this summary with the hash of the positions in {@code after}, the frontier of its tick. */
    public TickSummary withPositionHash(Frontier after) {
        long hash = 0;
        for (Frontier.Shard shard : after.shards()) {
            hash = Hashing.mix64(hash + shard.position().hash());
        }
        return new TickSummary(
                tick, digest, counters, signalsSent, signalsApplied, executedShardCount, Long.hashCode(hash));
    }

    public long estimateSizeBytes() {
        return (counters.length + 6L) * Long.BYTES;
    }
}
