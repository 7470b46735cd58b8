package io.tickgraph.engine.output;

import io.tickgraph.api.Column;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A thread's buffers for encoding rows as {@link OutputDecoder} specifies. The first column of a row is its vertex id. */
final class RowEncoder {
    static final int MAX_ROW_COUNT = 256;

    private static final ThreadLocal<RowEncoder> CURRENT = ThreadLocal.withInitial(RowEncoder::new);

    private final long[] previousIds = new long[MAX_ROW_COUNT + 1];
    private final long[] differences = new long[MAX_ROW_COUNT];
    private final long[] words = new long[MAX_ROW_COUNT];
    private final long[] bitCounts = new long[MAX_ROW_COUNT];
    private long[] values = LongArrays.EMPTY_ARRAY;

    private RowEncoder() {}

    static RowEncoder getCurrent() {
        return CURRENT.get();
    }

    /** Writes {@code count} rows of {@code columns} from {@code start}, which follow a row with {@code previousId}. */
    void encodeRows(long[][] columns, int start, int count, long previousId, ByteWriter output) {
        previousIds[0] = previousId;
        System.arraycopy(columns[0], start, previousIds, 1, count);
        int packedCount = VectorApi.countVectorized(count);
        if (packedCount > 0 && packRows(columns, start, packedCount)) {
            output.writeWords(words, bitCounts, packedCount);
        } else {
            packedCount = 0;
        }
        int rowLength = columns.length;
        values = LongArrays.grow(values, count * rowLength, 0);
        for (int row = packedCount; row < count; row++) {
            values[(row - packedCount) * rowLength] = previousIds[row + 1] - previousIds[row];
        }
        for (int column = 1; column < rowLength; column++) {
            for (int row = packedCount; row < count; row++) {
                values[(row - packedCount) * rowLength + column] =
                        RowFormat.CURRENT.encodeValue(columns[column][start + row]);
            }
        }
        output.writeSignedValues(values, (count - packedCount) * rowLength);
    }

    /** Stores the bytes of each row in one of {@link #words}. Returns false if a row does not fit. */
    private boolean packRows(long[][] columns, int start, int count) {
        Arrays.fill(words, 0);
        Arrays.fill(bitCounts, 0);
        RowEncoderSimd.subtractIds(previousIds, count, differences);
        boolean fits = RowEncoderSimd.appendValues(differences, 0, count, Column.NULL, words, bitCounts);
        for (int column = 1; fits && column < columns.length; column++) {
            fits = RowEncoderSimd.appendValues(
                    columns[column], start, count, RowFormat.CURRENT.getNullCode(), words, bitCounts);
        }
        return fits;
    }
}
