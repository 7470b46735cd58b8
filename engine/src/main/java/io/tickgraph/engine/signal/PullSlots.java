package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.RowBatch;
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

    /** The ascending entries of {@link RemoteSignals} of the newest slots. */
    final LongArrayList remoteEntries = new LongArrayList();

    /** The vertices that the signals have woken. Only a type that drops the signals of the others sets it. */
    IndexSet wokenVertices = new IndexSet(0);

    // The vertices that the signals may wake have the first slots, and the others that may read them the rest.
    private SlotIndex candidates = new SlotIndex(0);
    private SlotIndex readers = new SlotIndex(0);

    int findSlot(int vertex) {
        int slot = candidates.findSlot(vertex);
        return slot != Inbox.NO_SLOT ? slot : readers.findSlot(vertex);
    }

    /** No vertex has a slot or is woken afterwards. */
    void clearSets(int vertexCount) {
        if (wokenVertices.getWordCount() < IndexSet.countWords(vertexCount)) {
            wokenVertices = new IndexSet(vertexCount);
            candidates = new SlotIndex(vertexCount);
            readers = new SlotIndex(vertexCount);
        }
        wokenVertices.clear();
        readers.getMembers().clear();
        candidates.getMembers().clear();
    }

    /** Sorts {@link #vertices} and removes its duplicates. Must follow {@link #clearSets}. */
    void sortVertices() {
        IndexSet members = candidates.getMembers();
        members.addIndexes(vertices.getValues(), vertices.getSize());
        members.listMembers(vertices);
        members.clear();
    }

    /** Gives an empty slot to each element of {@link #vertices}, and returns their set. */
    IndexSet assignCandidateSlots() {
        return assignSlots(candidates, 0);
    }

    /** Like {@link #assignCandidateSlots}, for the elements from index {@code firstSlot}. */
    IndexSet assignReaderSlots(int firstSlot) {
        return assignSlots(readers, firstSlot);
    }

    private IndexSet assignSlots(SlotIndex index, int firstSlot) {
        int slotCount = vertices.getSize();
        index.assignSlots(vertices, firstSlot);
        Arrays.fill(wakeUnits.resize(slotCount), firstSlot, slotCount, 0);
        Arrays.fill(runLengths.resize(2 * slotCount), 2 * firstSlot, 2 * slotCount, 0);
        runEnds.resize(2 * slotCount);
        return index.getMembers();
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
