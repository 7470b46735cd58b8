package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;

/** Maps ascending vertices to consecutive slots by counting bits, which needs far fewer cache lines than a slot per vertex. */
final class SlotIndex {
    private final IndexSet members;

    /** For each word of {@link #members} that is not empty, the slot of its first vertex. */
    private final int[] firstSlots;

    SlotIndex(int vertexCount) {
        members = new IndexSet(vertexCount);
        firstSlots = new int[members.getWordCount()];
    }

    IndexSet getMembers() {
        return members;
    }

    /** Adds the ascending {@code vertices} from index {@code firstSlot} to this empty index. */
    void assignSlots(IndexList vertices, int firstSlot) {
        int[] values = vertices.getValues();
        for (int slot = vertices.getSize() - 1; slot >= firstSlot; slot--) {
            members.add(values[slot]);
            firstSlots[values[slot] >>> IndexSet.WORD_SHIFT] = slot;
        }
    }

    int findSlot(int vertex) {
        long word = members.getWord(vertex >>> IndexSet.WORD_SHIFT);
        return ((word >>> vertex) & 1) == 0
                ? Inbox.NO_SLOT
                : firstSlots[vertex >>> IndexSet.WORD_SHIFT] + Long.bitCount(word & ~(-1L << vertex));
    }
}
