package io.tickgraph.protocol.state;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** What clients see of one committed tick. */
public record TickSummary(
        int tick, long digest, long[] counters, long signalsSent, long signalsApplied, int executedShardCount) {
    /** Returns the first tick whose result differs between two lists that start at the same tick. */
    public static OptionalInt findMismatch(List<TickSummary> expected, List<TickSummary> actual) {
        return IntStream.range(0, actual.size())
                .filter(index -> actual.get(index).digest != expected.get(index).digest
                        || !Arrays.equals(actual.get(index).counters, expected.get(index).counters))
                .map(index -> actual.get(index).tick)
                .findFirst();
    }

    public long estimateSizeBytes() {
        return (counters.length + 3L) * Long.BYTES;
    }
}
