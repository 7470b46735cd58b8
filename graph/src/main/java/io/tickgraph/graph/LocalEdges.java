package io.tickgraph.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The edges inside a shard that is being written, indexed by row: the order in which they were added. */
record LocalEdges(IntArrayList sources, IntArrayList targets, EdgeValues values) {
    /** Compressed sparse rows in canonical order. An entry is {@code target << 32 | row}. */
    record Adjacency(int[] starts, long[] entries) {
        int getTarget(int edge) {
            return (int) (entries[edge] >>> Integer.SIZE);
        }

        int getRow(int edge) {
            return (int) entries[edge];
        }
    }

    LocalEdges(GraphSchema schema) {
        this(new IntArrayList(), new IntArrayList(), new EdgeValues(schema));
    }

    void reserveRows(int rowCount) {
        sources.ensureCapacity(rowCount);
        targets.ensureCapacity(rowCount);
        values.reserveRows(rowCount);
    }

    void addRow(int source, int target, long[] attributeValues) {
        values.addRow(attributeValues);
        sources.add(source);
        targets.add(target);
    }

    Adjacency buildAdjacency(int vertexCount, boolean directed) {
        int[] starts = new int[vertexCount + 1];
        for (int row = 0; row < sources.size(); row++) {
            starts[sources.getInt(row)]++;
            if (!directed && sources.getInt(row) != targets.getInt(row)) {
                starts[targets.getInt(row)]++;
            }
        }
        CountingSort.accumulateCounts(starts);
        long[] entries = new long[starts[vertexCount]];
        for (int row = sources.size() - 1; row >= 0; row--) {
            int source = sources.getInt(row);
            int target = targets.getInt(row);
            entries[--starts[source]] = ((long) target << Integer.SIZE) | row;
            if (!directed && source != target) {
                entries[--starts[target]] = ((long) source << Integer.SIZE) | row;
            }
        }
        var adjacency = new Adjacency(starts, entries);
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            sortEntries(adjacency, starts[vertex], starts[vertex + 1]);
        }
        return adjacency;
    }

    private void sortEntries(Adjacency adjacency, int start, int end) {
        Arrays.sort(adjacency.entries(), start, end);
        int runStart = start;
        for (int edge = start + 1; edge <= end; edge++) {
            if (edge == end || adjacency.getTarget(edge) != adjacency.getTarget(runStart)) {
                if (edge - runStart > 1) {
                    LongArrays.quickSort(
                            adjacency.entries(),
                            runStart,
                            edge,
                            (left, right) -> values.compareRows((int) left, (int) right));
                }
                runStart = edge;
            }
        }
    }
}
