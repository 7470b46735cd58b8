package io.tickgraph.engine.output;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.VertexState;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the contributions, rows and grouped counters of one shard's tick, and encodes the last two for
 * {@link OutputDecoder}. A tick that is suspended and resumed gives the same bytes as one ascending pass over its vertices.
 */
public final class OutputCollector implements CheckedState {
    private static final byte[] NO_OUTPUT = new byte[0];
    private static final int RETAINED_BYTES = 1 << 20;

    /** Up to this number, one vectorized pass per counter costs less than one scalar pass. */
    private static final int MAX_COMPARED_COUNTERS = 10;

    private static final ThreadLocal<ByteWriter> ENCODED_OUTPUT = ThreadLocal.withInitial(ByteWriter::new);

    private final RowBuffer[] rowBuffers;
    private final GroupedCounters[] groupedCounters;
    private long[] contributions = new long[0];
    private boolean suspended;

    /** While the tick is suspended, the expected result of {@link #sumWords}; otherwise 0 unless a word was corrupt. */
    private long checksum;

    public OutputCollector(ModelDefinition model, GraphShard graph) {
        rowBuffers = model.rowTables().stream().map(RowBuffer::new).toArray(RowBuffer[]::new);
        groupedCounters = model.counterTables().stream()
                .map(table -> new GroupedCounters(table, model.counters().size(), graph))
                .toArray(GroupedCounters[]::new);
    }

    /** Discards any collected output. */
    public void beginTick(long[] emptyContributions) {
        if (suspended) {
            resumeTick();
        }
        contributions = emptyContributions;
        for (RowBuffer rows : rowBuffers) {
            rows.clear();
        }
        for (GroupedCounters counters : groupedCounters) {
            counters.clear();
        }
    }

    /** Follows {@link #beginTick} if the tick may be suspended. */
    public void beginFirstPass() {
        for (RowBuffer rows : rowBuffers) {
            rows.beginFirstPass();
        }
    }

    /** Ends a first ascending pass. The pass after {@link #resumeTick} must visit other vertices. */
    public void suspendTick() {
        for (GroupedCounters counters : groupedCounters) {
            counters.applyBatch();
        }
        checksum += sumWords();
        suspended = true;
    }

    public void resumeTick() {
        checksum -= sumWords();
        suspended = false;
        for (RowBuffer rows : rowBuffers) {
            rows.beginLastPass();
        }
    }

    /** Returns the heap of the row buffers beyond what they retain between ticks anyway. */
    public long sumExtraRowBytes() {
        long sum = 0;
        for (RowBuffer rows : rowBuffers) {
            sum += rows.getExtraBytes();
        }
        return sum;
    }

    /** Discards the rows of a tick that is not suspended, and frees their heap. */
    public void releaseRows() {
        for (RowBuffer rows : rowBuffers) {
            rows.releaseRows();
        }
    }

    public long[] getContributions() {
        return contributions;
    }

    public void appendRow(RowTable table, long vertexId, long[] values) {
        rowBuffers[table.index()].appendRow(vertexId, values);
    }

    public void addCounterDelta(VertexState state, int vertex, int counterIndex, long delta) {
        for (GroupedCounters counters : groupedCounters) {
            counters.addDelta(state, vertex, counterIndex, delta);
        }
    }

    public void registerGroups(VertexState state, int vertex) {
        for (GroupedCounters counters : groupedCounters) {
            counters.registerGroup(state, vertex);
        }
    }

    public void appendRows(OutputRows rows, RowTable table, long[][] columns) {
        rowBuffers[table.index()].appendRows(rows.getIds(), columns, rows.getRowCount());
    }

    public void addToCounter(OutputRows rows, Counter counter, long[] deltas) {
        contributions[counter.index()] += sumDeltas(deltas, rows.getRowCount());
        for (GroupedCounters grouped : groupedCounters) {
            grouped.addDeltas(rows, counter, deltas);
        }
    }

    /** See {@link io.tickgraph.api.VertexBlock#addToCounters}. */
    public void addToCounters(OutputRows rows, @Nullable Counter[] counters, long[] indexes, long delta) {
        int rowCount = rows.getRowCount();
        int vectorCount = VectorApi.countVectorized(rowCount);
        long[] counts = vectorCount > 0 && counters.length <= Long.BYTES
                ? HistogramSimd.countIndexes(indexes, vectorCount, counters.length)
                : null;
        if (counts != null) {
            for (int index = 0; index < counters.length; index++) {
                addContribution(counters[index], delta * counts[index]);
            }
            addContributions(counters, indexes, vectorCount, rowCount, delta);
        } else if (counters.length <= MAX_COMPARED_COUNTERS) {
            long remainingCount = rowCount;
            for (int index = 0; remainingCount > 0 && index < counters.length; index++) {
                long count = countEqual(indexes, rowCount, index);
                addContribution(counters[index], delta * count);
                remainingCount -= count;
            }
            for (int row = 0; remainingCount > 0 && row < rowCount; row++) {
                Objects.checkIndex(indexes[row], counters.length);
            }
        } else {
            addContributions(counters, indexes, 0, rowCount, delta);
        }
        for (GroupedCounters grouped : groupedCounters) {
            grouped.addDeltas(rows, counters, indexes, delta);
        }
    }

    /** Returns whether all of {@code values[0..count)} are in {@code 0..length-1}. */
    static boolean areIndexes(long[] values, int count, long length) {
        long signs = 0;
        for (int row = 0; row < count; row++) {
            signs |= values[row] | (length - 1 - values[row]);
        }
        return signs >= 0;
    }

    /**
     * C2 does not vectorize a loop that only reduces, so the loop inverts each word's highest bit, and the last term undoes
     * that (journal/update-passes.md).
     */
    private static long sumDeltas(long[] deltas, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += deltas[row] ^ Long.MIN_VALUE;
        }
        return sum + count * Long.MIN_VALUE;
    }

    private static long countEqual(long[] values, int count, long expected) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            long difference = values[row] ^ expected;
            sum += ((difference - 1) & ~difference) >>> (Long.SIZE - 1);
        }
        return sum;
    }

    private void addContributions(@Nullable Counter[] counters, long[] indexes, int start, int end, long delta) {
        for (int row = start; row < end; row++) {
            addContribution(counters[Math.toIntExact(indexes[row])], delta);
        }
    }

    private void addContribution(@Nullable Counter counter, long delta) {
        if (counter != null) {
            contributions[counter.index()] += delta;
        }
    }

    /** Orders the rows since the last call by vertex, as if the model had visited the block's vertices in turn. */
    public void finishBlock() {
        for (RowBuffer rows : rowBuffers) {
            rows.finishBlock();
        }
    }

    /** Returns the output of the tick, once. */
    public byte[] drainOutput() {
        if (isEmpty()) {
            return NO_OUTPUT;
        }
        ByteWriter output = ENCODED_OUTPUT.get();
        output.clear(RETAINED_BYTES);
        output.writeVarint(RowFormat.CURRENT.version());
        for (RowBuffer rows : rowBuffers) {
            rows.drainTo(output);
        }
        for (GroupedCounters counters : groupedCounters) {
            counters.drainTo(output);
        }
        return output.copyBytes();
    }

    @Override
    public boolean isIntact() {
        return checksum == (suspended ? sumWords() : 0);
    }

    @Override
    public void flipBit(long bitIndex) {
        if (suspended && contributions.length > 0) {
            contributions[(int) (bitIndex / Long.SIZE % contributions.length)] ^= 1L << bitIndex;
        }
    }

    private long sumWords() {
        long sum = Checksums.weighWords(0, contributions, 0, contributions.length);
        for (RowBuffer rows : rowBuffers) {
            sum = Hashing.mix64(sum) + rows.sumWords();
        }
        for (GroupedCounters counters : groupedCounters) {
            sum = Hashing.mix64(sum) + counters.sumWords();
        }
        return sum;
    }

    private boolean isEmpty() {
        boolean empty = true;
        for (RowBuffer rows : rowBuffers) {
            empty &= rows.isEmpty();
        }
        for (GroupedCounters counters : groupedCounters) {
            empty &= counters.isEmpty();
        }
        return empty;
    }
}
