package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import java.util.Arrays;

/** {@link BoundaryEntries} that were computed ahead of their tick, for senders that later updates may still change. */
final class PreparedEntries {
    /** The number of senders, the senders, their weights and the entries. */
    private final SourceList content;

    PreparedEntries(CheckedParts parts) {
        content = parts.addPart(new SourceList(0));
    }

    void storeEntries(IndexList senders, int[] weights, BoundaryEntries entries) {
        content.clear();
        IndexList output = content.getSources();
        output.append(senders.getSize());
        output.appendAll(senders.getValues(), senders.getSize());
        output.appendAll(weights, senders.getSize());
        entries.writeTo(output);
        content.addToChecksum(0);
    }

    /** Removes the stored entries. Copies them to {@code entries} and returns true if they have the same arguments. */
    boolean takeEntries(IndexList senders, int[] weights, BoundaryEntries entries) {
        content.verifyChecksum();
        int[] values = content.getSources().getValues();
        int count = senders.getSize();
        boolean matches = content.getSize() > 0
                && values[0] == count
                && Arrays.equals(values, 1, 1 + count, senders.getValues(), 0, count)
                && Arrays.equals(values, 1 + count, 1 + 2 * count, weights, 0, count);
        if (matches) {
            entries.readFrom(values, 1 + 2 * count);
        }
        content.clear();
        return matches;
    }
}
