package io.tickgraph.engine.results;

import java.io.IOException;
import java.util.List;

/** Merges cursors whose vertices are disjoint. */
final class MergedCursor implements StateCursor {
    // A binary min-heap. Its keys are compared as unsigned, so that END is the largest.
    private final StateCursor[] cursors;
    private final long[] vertexIds;
    private long previousId = END;

    /** {@code inputs} must not be empty. */
    MergedCursor(List<StateCursor> inputs) throws IOException {
        cursors = inputs.toArray(StateCursor[]::new);
        vertexIds = new long[cursors.length];
        for (int index = cursors.length - 1; index >= 0; index--) {
            advanceCursor(index);
        }
    }

    @Override
    public long readNextId() throws IOException {
        if (previousId != END) {
            advanceCursor(0);
        }
        long id = vertexIds[0];
        if (id != END && id <= previousId) {
            throw new IOException("Cannot export the state: vertex id " + id + " is repeated or out of order");
        }
        previousId = id;
        return id;
    }

    @Override
    public long getFieldBits(int fieldIndex) {
        return cursors[0].getFieldBits(fieldIndex);
    }

    /** Advances the cursor at {@code index}, and sifts it down. */
    private void advanceCursor(int index) throws IOException {
        StateCursor cursor = cursors[index];
        long id = cursor.readNextId();
        int parent = index;
        for (int child = 2 * parent + 1; child < cursors.length; child = 2 * parent + 1) {
            if (child + 1 < cursors.length) {
                child += Long.compareUnsigned(vertexIds[child + 1], vertexIds[child]) >>> (Integer.SIZE - 1);
            }
            if (Long.compareUnsigned(id, vertexIds[child]) <= 0) {
                break;
            }
            cursors[parent] = cursors[child];
            vertexIds[parent] = vertexIds[child];
            parent = child;
        }
        cursors[parent] = cursor;
        vertexIds[parent] = id;
    }
}
