package io.tickgraph.graph;

import io.tickgraph.api.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The attribute values of a list of edges, indexed by row: the order in which the edges were added. */
final class EdgeValues {
    private final LongArrayList[] columns;

    EdgeValues(GraphSchema schema) {
        columns = new LongArrayList[schema.edgeAttributes().size()];
        Arrays.setAll(columns, _ -> new LongArrayList());
    }

    void reserveRows(int rowCount) {
        for (LongArrayList column : columns) {
            column.ensureCapacity(rowCount);
        }
    }

    void addRow(long[] values) {
        if (values.length != columns.length) {
            throw new IllegalArgumentException(
                    "An edge has " + values.length + " attribute values, expected " + columns.length);
        }
        for (int attribute = 0; attribute < values.length; attribute++) {
            columns[attribute].add(values[attribute]);
        }
    }

    long getValue(int attribute, int row) {
        return columns[attribute].getLong(row);
    }

    /** Defines the canonical order of repeated edges: by raw signed values, in schema order. */
    int compareRows(int left, int right) {
        for (LongArrayList column : columns) {
            int order = Long.compare(column.getLong(left), column.getLong(right));
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    long hashEdge(long sourceId, long targetId, int row) {
        long hash = Hashing.mix64(Hashing.mix64(sourceId + Hashing.GAMMA) + targetId);
        for (LongArrayList column : columns) {
            hash = Hashing.mix64(hash + column.getLong(row));
        }
        return hash;
    }
}
