package io.tickgraph.results.member;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.scenario.OutputSink;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;

/** One hash per tick of an execution, over its digest, counters and output. It does not depend on the sharding. */
public final class ResultHashes implements OutputSink {
    private final LocalExecution execution;
    private final LongStream.Builder hashes = LongStream.builder();
    private final Set<Long> registeredGroupHashes = new HashSet<>();
    private long outputHash;

    public ResultHashes(LocalExecution execution) {
        this.execution = execution;
    }

    public void addTick(TickTotals totals) {
        outputHash = 0;
        for (byte[] output : totals.outputs()) {
            OutputDecoder.decodeOutput(execution.getSchemaAt(totals.tick()), totals.tick(), output, this);
        }
        registeredGroupHashes.clear();
        hashes.add(hashValues(Hashing.mix64(totals.digest()) + outputHash, totals.counters()));
    }

    /** May be called once. */
    public long[] toArray() {
        return hashes.build().toArray();
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        outputHash += hashValues(Hashing.mix64(vertexId) + table.name().hashCode(), values);
    }

    /** The hash is linear in {@code deltas}, because each shard reports a part of a group's total. */
    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        long groupHash = hashValues(table.name().hashCode(), groupValues);
        for (int index = 0; index < deltas.length; index++) {
            outputHash += deltas[index] * (Hashing.mix64(groupHash + index) | 1);
        }
    }

    /** A registration gives a group rows. It counts once, because each shard with a vertex of the group reports it. */
    @Override
    public void acceptGroup(int tick, CounterTable table, long[] groupValues) {
        long groupHash = hashValues(table.name().hashCode(), groupValues);
        if (registeredGroupHashes.add(groupHash)) {
            outputHash += Hashing.mix64(~groupHash);
        }
    }

    private static long hashValues(long seed, long[] values) {
        long hash = Hashing.mix64(seed);
        for (long value : values) {
            hash = Hashing.mix64(hash + Hashing.GAMMA + value);
        }
        return hash;
    }
}
