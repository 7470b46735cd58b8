package io.tickgraph.engine.output;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.scenario.OutputSink;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decodes {@link io.tickgraph.engine.TickResult#output}. Non-empty output is the format version, then for each row
 * table and each counter table a record count and the records. All numbers are varints.
 *
 * <ul>
 *   <li>A row is the difference to the previous vertex id, then each value as {@link RowFormat} gives it.
 *   <li>A group is its attribute values, then pairs of a counter's position plus one and its delta, then a zero. The
 *       position after the last counter has the number of {@linkplain OutputSink#acceptGroup registered} vertices.
 * </ul>
 */
public final class OutputDecoder {
    private OutputDecoder() {}

    /**
     * Decodes the output of a tick that a model with {@code schema} executed; throws {@link IllegalArgumentException} if malformed.
     */
    public static void decodeOutput(ResultSchema schema, int tick, byte[] output, OutputSink sink) {
        if (output.length == 0) {
            return;
        }
        var input = new ByteReader(output);
        RowFormat format = RowFormat.readFormat(input);
        schema.rowTables().forEach(table -> decodeRows(tick, table, format, input, sink));
        schema.counterTables().forEach(table -> decodeGroups(tick, table, input, sink));
        ByteReader.checkFormat(input.getRemainingBytes() == 0, "the tick output has more tables than the model");
    }

    /**
     * Returns the offset of each row table and each counter table in the non-empty {@code output}, and then its length;
     * throws {@link IllegalArgumentException} if malformed.
     */
    public static int[] findTableOffsets(ResultSchema schema, byte[] output) {
        var input = new ByteReader(output);
        RowFormat.readFormat(input);
        IntStream.Builder offsets = IntStream.builder();
        for (RowTable table : schema.rowTables()) {
            offsets.add(output.length - input.getRemainingBytes());
            long valueCount = input.readCount() * (1L + table.columns().size());
            input = skipVarints(output, output.length - input.getRemainingBytes(), valueCount);
        }
        for (CounterTable table : schema.counterTables()) {
            offsets.add(output.length - input.getRemainingBytes());
            for (int remaining = input.readCount(); remaining > 0; remaining--) {
                for (int column = 0; column < table.groupBy().size(); column++) {
                    input.readVarint();
                }
                while (input.readVarint() != 0) {
                    input.readVarint();
                }
            }
        }
        ByteReader.checkFormat(input.getRemainingBytes() == 0, "the tick output has more tables than the model");
        return offsets.add(output.length).build().toArray();
    }

    /** Returns whether the table at {@code tableIndex} in the result of {@link #findTableOffsets} has a record. */
    public static boolean hasRecords(int[] tableOffsets, int tableIndex) {
        return tableOffsets[tableIndex + 1] - tableOffsets[tableIndex] > 1;
    }

    /** Returns {@code output} with no records in the tables other than {@code tableIndex}. */
    public static byte[] extractTable(byte[] output, int[] tableOffsets, int tableIndex) {
        int length = tableOffsets[tableIndex + 1] - tableOffsets[tableIndex];
        // The version and each other table's record count take one byte.
        byte[] extracted = new byte[tableOffsets.length - 1 + length];
        extracted[0] = output[0];
        System.arraycopy(output, tableOffsets[tableIndex], extracted, 1 + tableIndex, length);
        return extracted;
    }

    private static ByteReader skipVarints(byte[] data, int start, long count) {
        int position = start;
        long remaining = count;
        for (; remaining > 0 && position < data.length; position++) {
            remaining -= ~data[position] >>> (Integer.SIZE - 1);
        }
        ByteReader.checkFormat(remaining == 0, "a table is truncated");
        return new ByteReader(data, position, data.length);
    }

    private static void decodeRows(int tick, RowTable table, RowFormat format, ByteReader input, OutputSink sink) {
        long[] values = new long[table.columns().size()];
        long vertexId = 0;
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            vertexId += input.readSigned();
            for (int column = 0; column < values.length; column++) {
                values[column] = format.encodeValue(input.readSigned());
            }
            sink.acceptRow(tick, table, vertexId, values);
        }
    }

    private static void decodeGroups(int tick, CounterTable table, ByteReader input, OutputSink sink) {
        long[] groupValues = new long[table.groupBy().size()];
        long[] deltas = new long[table.counters().size()];
        int registrationTag = deltas.length + 1;
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            Arrays.setAll(groupValues, _ -> input.readSigned());
            Arrays.fill(deltas, 0);
            for (int tag = input.readCount(registrationTag); tag != 0; tag = input.readCount(registrationTag)) {
                long value = input.readSigned();
                if (tag == registrationTag) {
                    sink.acceptGroup(tick, table, groupValues);
                } else {
                    deltas[tag - 1] = value;
                }
            }
            sink.acceptCounterDeltas(tick, table, groupValues, deltas);
        }
    }
}
