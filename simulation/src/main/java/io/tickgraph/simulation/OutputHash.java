package io.tickgraph.simulation;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.scenario.OutputSink;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Hashes the rows and counter deltas of one shard's tick, in order within each table. It omits the registered groups, which
 * an unchanged fork reports again in its first tick.
 */
final class OutputHash implements OutputSink {
    private final Map<String, Long> hashesByTable = new HashMap<>();

    private OutputHash() {}

    /** The hash of an output equals the sum of the hashes of its tables' parts. */
    static long hashOutput(ResultSchema schema, byte[] output) {
        var hash = new OutputHash();
        OutputDecoder.decodeOutput(schema, 0, output, hash);
        return hash.hashesByTable.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        extendHash(table.name(), vertexId);
        extendHash(table.name(), values);
    }

    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        if (Arrays.stream(deltas).anyMatch(delta -> delta != 0)) {
            extendHash(table.name(), groupValues);
            extendHash(table.name(), deltas);
        }
    }

    private void extendHash(String tableName, long... values) {
        long hash = hashesByTable.getOrDefault(tableName, (long) tableName.hashCode());
        for (long value : values) {
            hash = Hashing.mix64(hash + Hashing.GAMMA + value);
        }
        hashesByTable.put(tableName, hash);
    }
}
