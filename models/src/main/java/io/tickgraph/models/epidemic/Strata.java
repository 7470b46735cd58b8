package io.tickgraph.models.epidemic;

import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import java.util.stream.IntStream;

/**
 * Finds the strata of a {@link StratifiedValue} by column.
 *
 * @param strataByValue the strata of the smallest non-negative integers
 */
record Strata(StratifiedValue value, long[] strataByValue) {
    /** A power of two above any age in years. */
    private static final int TABULATED_VALUE_COUNT = 256;

    Strata(StratifiedValue value) {
        this(
                value,
                IntStream.range(0, TABULATED_VALUE_COUNT)
                        .mapToLong(value::findStratum)
                        .toArray());
    }

    long[] findStrata(VertexBlock block) {
        VertexAttribute attribute = value.attribute();
        if (attribute == null) {
            return block.createColumn();
        }
        int rowCount = block.getRowCount();
        if (attribute.type() != ValueType.REAL) {
            long[] values = CurrentAge.readLongs(block, attribute);
            long unusedBits = -1;
            for (int row = 0; row < rowCount; row++) {
                unusedBits &= ~values[row];
            }
            if (Long.compareUnsigned(~unusedBits, TABULATED_VALUE_COUNT) < 0) {
                return Columns.lookUp(block, strataByValue, values);
            }
        }
        double[] values = CurrentAge.readDoubles(block, attribute);
        long[] strata = Columns.allocate(block);
        for (int row = 0; row < rowCount; row++) {
            strata[row] = value.findStratum(values[row]);
        }
        return strata;
    }
}
