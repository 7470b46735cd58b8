package io.tickgraph.models.epidemic;

import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Finds the position of a person's stratum in a list of distinct strata. */
final class StratumIndex {
    static final int MAX_COLUMN_COUNT = 4;
    static final int NO_STRATUM = -1;

    private final List<StratumColumn> columns;

    /** By column, the values that the strata have. */
    private final ValueSet[] values;

    /** The key of a stratum has the position of each of its values as a digit. */
    private final ValueSet keys;

    private final int[] strataByKeyPosition;

    /** Distinct numbers with their positions in ascending order. A narrow range has a table instead of a search. */
    private record ValueSet(long[] values, int[] positionsByOffset) {
        private static final int MAX_TABLE_LENGTH = 1 << 17;

        static ValueSet createSet(int count, IntToLongFunction getValue) {
            long[] values = IntStream.range(0, count)
                    .mapToLong(getValue)
                    .sorted()
                    .distinct()
                    .toArray();
            long range = values[values.length - 1] - values[0];
            int[] positions = new int[range >= 0 && range < MAX_TABLE_LENGTH ? (int) range + 1 : 0];
            Arrays.fill(positions, -1);
            for (int position = 0; positions.length > 0 && position < values.length; position++) {
                positions[(int) (values[position] - values[0])] = position;
            }
            return new ValueSet(values, positions);
        }

        /** Returns a negative number for an absent value. */
        int findPosition(long value) {
            if (positionsByOffset.length == 0) {
                return Arrays.binarySearch(values, value);
            }
            long offset = value - values[0];
            return offset >= 0 && offset < positionsByOffset.length ? positionsByOffset[(int) offset] : -1;
        }

        /** Returns -1 if {@code key} is -1 or {@code value} is absent. */
        long appendDigit(long key, long value) {
            int position = findPosition(value);
            return (key | position) < 0 ? -1 : key * values.length + position;
        }
    }

    StratumIndex(List<StratumColumn> columns, List<List<Long>> strata) {
        this.columns = columns;
        values = new ValueSet[columns.size()];
        Arrays.setAll(
                values,
                column -> ValueSet.createSet(
                        strata.size(), stratum -> strata.get(stratum).get(column)));
        long[] stratumKeys =
                strata.stream().mapToLong(stratum -> computeKey(stratum::get)).toArray();
        keys = ValueSet.createSet(strata.size(), stratum -> stratumKeys[stratum]);
        strataByKeyPosition = new int[strata.size()];
        for (int stratum = 0; stratum < strata.size(); stratum++) {
            strataByKeyPosition[keys.findPosition(stratumKeys[stratum])] = stratum;
        }
    }

    int findStratum(VertexView person) {
        return findByKey(computeKey(column -> columns.get(column).getValue(person)));
    }

    /** Returns {@link #findStratum} of each row. */
    long[] findStrata(VertexBlock block) {
        int rowCount = block.getRowCount();
        long[] rowKeys = block.createColumn();
        for (int column = 0; column < values.length; column++) {
            long[] rowValues = columns.get(column).readValues(block);
            for (int row = 0; row < rowCount; row++) {
                rowKeys[row] = values[column].appendDigit(rowKeys[row], rowValues[row]);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            rowKeys[row] = findByKey(rowKeys[row]);
        }
        return rowKeys;
    }

    private long computeKey(IntToLongFunction getValue) {
        long key = 0;
        for (int column = 0; column < values.length; column++) {
            key = values[column].appendDigit(key, getValue.applyAsLong(column));
        }
        return key;
    }

    private int findByKey(long key) {
        int position = keys.findPosition(key);
        return position < 0 ? NO_STRATUM : strataByKeyPosition[position];
    }
}
