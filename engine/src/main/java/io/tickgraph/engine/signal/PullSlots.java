package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.RowBatch;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The vertices whose signals a {@link PullInbox} has evaluated in the current tick. It belongs to the workspace. */
final class PullSlots {
    final IndexList vertices = new IndexList();
    final IndexList wakeUnits = new IndexList();

    /** With a wake scale, the smallest sum of units that wakes each slot. */
    final IndexList minUnits = new IndexList();

    // The signals of a slot are two runs of consecutive messages: that of local edges, and that of cut edges.
    private final IndexList runLengths = new IndexList();
    private final IndexList runEnds = new IndexList();

    /** The ascending entries of {@link RemoteSignals} from which the next slots take theirs. */
    final LongArrayList remoteEntries = new LongArrayList();

    /** The vertices that have a slot. */
    private IndexSet vertexSet = new IndexSet(0);

    /** The slot of each member of {@link #vertexSet}. */
    private int[] slotsByVertex = IntArrays.EMPTY_ARRAY;

    int findSlot(int vertex) {
        return vertexSet.contains(vertex) ? slotsByVertex[vertex] : Inbox.NO_SLOT;
    }

    /** Sorts {@link #vertices} and removes its duplicates. No vertex has a slot afterwards. */
    void sortVertices(int vertexCount) {
        if (slotsByVertex.length < vertexCount) {
            slotsByVertex = new int[vertexCount];
            vertexSet = new IndexSet(vertexCount);
        }
        vertexSet.clear();
        for (int index = 0; index < vertices.getSize(); index++) {
            vertexSet.add(vertices.getValues()[index]);
        }
        vertexSet.listMembers(vertices);
        vertexSet.clear();
    }

    IndexSet getVertexSet() {
        return vertexSet;
    }

    /** Gives an empty slot to each element of {@link #vertices} from index {@code firstSlot}. */
    void assignSlots(int firstSlot) {
        int slotCount = vertices.getSize();
        for (int slot = firstSlot; slot < slotCount; slot++) {
            slotsByVertex[vertices.getValues()[slot]] = slot;
            vertexSet.add(vertices.getValues()[slot]);
        }
        Arrays.fill(wakeUnits.resize(slotCount), firstSlot, slotCount, 0);
        Arrays.fill(runLengths.resize(2 * slotCount), 2 * firstSlot, 2 * slotCount, 0);
        runEnds.resize(2 * slotCount);
    }

    /** Adds the consecutive messages from {@code firstMessage} to the ascending slots that {@code signals} targets. */
    void extendRuns(EdgeBatch signals, int firstMessage) {
        int[] lengths = runLengths.getValues();
        int[] ends = runEnds.getValues();
        int offset = signals.remote ? 1 : 0;
        for (int position = 0; position < signals.targetCount; position++) {
            int run = 2 * signals.targets[position] + offset;
            lengths[run]++;
            ends[run] = firstMessage + position + 1;
        }
    }

    int countSignals(int slot) {
        return runLengths.getValues()[2 * slot] + runLengths.getValues()[2 * slot + 1];
    }

    /** Implements {@link Inbox#listMessages} by merging the runs of {@code slot}, which are usually ascending. */
    boolean mergeRuns(int slot, SignalMessages messages, int[] output, int start) {
        int localEnd = runEnds.getValues()[2 * slot];
        int remoteEnd = runEnds.getValues()[2 * slot + 1];
        int local = localEnd - runLengths.getValues()[2 * slot];
        int remote = remoteEnd - runLengths.getValues()[2 * slot + 1];
        boolean isSorted = true;
        long previousId = -1;
        for (int position = start, end = start + countSignals(slot); RowBatch.isBefore(position, end); position++) {
            boolean takesRemote = remote != remoteEnd
                    && (local == localEnd || messages.getSourceId(remote) < messages.getSourceId(local));
            int message = takesRemote ? remote++ : local++;
            long sourceId = messages.getSourceId(message);
            isSorted &= previousId < sourceId;
            previousId = sourceId;
            output[position] = message;
        }
        return isSorted;
    }
}
