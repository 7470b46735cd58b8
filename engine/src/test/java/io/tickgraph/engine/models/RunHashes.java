package io.tickgraph.engine.models;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.scenario.OutputSink;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A hash of each kind of result of a run. Each is a sum, so it does not depend on the order of calls. Thread-safe. */
final class RunHashes implements OutputSink {

    enum Kind {
        DIGESTS,
        /** The counters and the numbers of signals. */
        COUNTERS,
        /** The decoded output, independent of its encoding. */
        TABLES
    }

    private final Map<Kind, Long> sums = new ConcurrentHashMap<>();

    String formatHash(Kind kind) {
        return HexFormat.of().toHexDigits(sums.getOrDefault(kind, 0L));
    }

    void addTotals(ModelDefinition model, TickTotals totals) {
        int tick = totals.tick();
        addValues(Kind.DIGESTS, tick, totals.digest());
        addValues(Kind.COUNTERS, tick, hashValues(totals.counters()), totals.signalsSent(), totals.signalsApplied());
        totals.outputs().forEach(output -> OutputDecoder.decodeOutput(model, tick, output, this));
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        addValues(
                Kind.TABLES,
                tick,
                table.name().hashCode(),
                vertexId,
                hashValues(OutputRecorder.convertToFileValues(table, values)));
    }

    /** Is linear in {@code deltas}, so it does not depend on how they are split over shards. */
    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        for (int index = 0; index < deltas.length; index++) {
            long cellHash = hashValues(tick, table.name().hashCode(), hashValues(groupValues), index);
            sums.merge(Kind.TABLES, (cellHash | 1) * deltas[index], Long::sum);
        }
    }

    private void addValues(Kind kind, long... values) {
        sums.merge(kind, hashValues(values), Long::sum);
    }

    private static long hashValues(long... values) {
        long hash = 0;
        for (long value : values) {
            hash = Hashing.mix64(hash + Hashing.GAMMA + value);
        }
        return hash;
    }
}
