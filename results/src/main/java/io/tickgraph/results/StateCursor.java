package io.tickgraph.results;

import io.tickgraph.scenario.StateView;
import java.io.IOException;

/** Iterates over vertices in ascending order of id. */
interface StateCursor {
    /**
     * Stores the next rows at the start of {@code values}, and returns their number, which is 0 at the end. A row is a
     * vertex id followed by the zero-extended bits of each field.
     */
    int readRows(long[] values) throws IOException;

    static StateCursor of(StateView view, int fieldCount) {
        return new StateCursor() {
            private int nextIndex;

            @Override
            public int readRows(long[] values) {
                int rowCount = Math.min(view.getVertexCount() - nextIndex, values.length / (1 + fieldCount));
                int offset = 0;
                for (int end = nextIndex + rowCount; nextIndex < end; nextIndex++) {
                    values[offset++] = view.getVertexId(nextIndex);
                    for (int field = 0; field < fieldCount; field++) {
                        values[offset++] = view.getFieldBits(nextIndex, field);
                    }
                }
                return rowCount;
            }
        };
    }
}
