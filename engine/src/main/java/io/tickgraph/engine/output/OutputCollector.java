package io.tickgraph.engine.output;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.graph.GraphShard;

/** Collects the output rows and grouped counters of one shard, and encodes them for {@link OutputDecoder}. */
public final class OutputCollector {
    private static final byte[] NO_OUTPUT = new byte[0];
    private static final int RETAINED_BYTES = 1 << 20;
    private static final ThreadLocal<ByteWriter> ENCODED_OUTPUT = ThreadLocal.withInitial(ByteWriter::new);

    private final RowBuffer[] rowBuffers;
    private final GroupedCounters[] groupedCounters;

    public OutputCollector(ModelDefinition model, GraphShard graph) {
        rowBuffers = model.rowTables().stream().map(RowBuffer::new).toArray(RowBuffer[]::new);
        groupedCounters = model.counterTables().stream()
                .map(table -> new GroupedCounters(table, model.counters().size(), graph))
                .toArray(GroupedCounters[]::new);
    }

    public void appendRow(RowTable table, long vertexId, long[] values) {
        rowBuffers[table.index()].appendRow(vertexId, values);
    }

    public void addCounterDelta(int vertex, int counterIndex, long delta) {
        for (GroupedCounters counters : groupedCounters) {
            counters.addDelta(vertex, counterIndex, delta);
        }
    }

    /** Returns the output since the previous call. */
    public byte[] drainOutput() {
        if (isEmpty()) {
            return NO_OUTPUT;
        }
        ByteWriter output = ENCODED_OUTPUT.get();
        output.clear(RETAINED_BYTES);
        output.writeVarint(OutputDecoder.FORMAT_VERSION);
        for (RowBuffer rows : rowBuffers) {
            rows.drainTo(output);
        }
        for (GroupedCounters counters : groupedCounters) {
            counters.drainTo(output);
        }
        return output.copyBytes();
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
