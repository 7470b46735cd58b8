package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One tick's broadcasts and changes of repeating broadcasts of one type, by slot. That is the order of the batches, so
 * encoding is a sequential scan.
 */
final class BoundaryOutbox {
    private final SignalType type;
    private final PayloadFormat format;
    private final ShardTopology topology;
    private final GraphShard graph;

    /** Indexed by the roles of {@link SectionKind}. */
    private final IndexSet[] slotsByRole = new IndexSet[SectionKind.ROLE_COUNT];

    /** For each payload word, its values by slot. */
    private final NativeArray[] payloads;

    /** The slots with a repeating broadcast, and their number for each destination shard. */
    private final IndexSet repeatingSlots;

    private final int[] repeatingCounts;

    private final boolean combinesFanIn;
    private @Nullable PartialResults partials;

    /** For each role, the first non-empty word of its slots that has not been encoded in this tick. */
    private final int[] nextWords = new int[SectionKind.ROLE_COUNT];

    BoundaryOutbox(SignalType type, ShardTopology topology, NativeArena arena) {
        this.type = type;
        this.topology = topology;
        format = new PayloadFormat(type);
        graph = topology.getGraph();
        Arrays.setAll(slotsByRole, _ -> new IndexSet(topology.getSlotCount()));
        repeatingSlots = new IndexSet(topology.getSlotCount());
        repeatingCounts = new int[graph.getShardCount()];
        payloads = format.createArrays(topology.getSlotCount(), arena);
        // Without a payload, a dense broadcast already costs at most one bit.
        combinesFanIn = PayloadFormat.combinesPayloads(type)
                && type.payloadBytes() > 0
                && topology.getMaxDegree() >= FanInClasses.MIN_CLASS_SIZE;
    }

    void clear() {
        for (IndexSet slots : slotsByRole) {
            slots.clear();
        }
    }

    /** Adds the slots of the batch's sources in {@code role}, with the batch's words if the role has payloads. */
    void addSenders(int role, EdgeBatch batch) {
        batch.loadBoundaryEntries(graph);
        int[] slots = batch.targets;
        IndexSet roleSlots = slotsByRole[role];
        for (int position = 0; position < batch.targetCount; position++) {
            int entry = slots[position];
            int slot = topology.getSlot(entry);
            slots[position] = slot;
            roleSlots.add(slot);
            if (role == SectionKind.TOGGLE || (role == SectionKind.START && !repeatingSlots.contains(slot))) {
                repeatingSlots.toggle(slot);
                repeatingCounts[graph.getDestinationShard(entry)] += 2 * repeatingSlots.getBit(slot) - 1;
            }
        }
        if (role == SectionKind.TOGGLE || payloads.length == 0) {
            return;
        }
        int[] rows = batch.computeRowsByPosition();
        for (int word = 0; word < payloads.length; word++) {
            NativeArray values = payloads[word];
            values.allocate();
            for (int position = 0; position < batch.targetCount; position++) {
                values.put(slots[position], batch.words[rows[position] * payloads.length + word]);
            }
        }
    }

    boolean hasRepeats() {
        return !repeatingSlots.isEmpty();
    }

    /** Returns whether there is anything to encode. */
    boolean beginEncoding() {
        Arrays.setAll(nextWords, role -> slotsByRole[role].findNextWord(0));
        return hasRepeats() || !Arrays.stream(slotsByRole).allMatch(IndexSet::isEmpty);
    }

    void encodeBatch(int destinationShard, ByteWriter output, IndexList boundaryIndexes) {
        int endWord = topology.getFirstSlot(destinationShard + 1) >>> IndexSet.WORD_SHIFT;
        boolean repeats = repeatingCounts[destinationShard] > 0;
        if (repeats && Math.min(nextWords[SectionKind.START], nextWords[SectionKind.TOGGLE]) >= endWord) {
            SectionKind.writeHeader(
                    output, type, SectionKind.TOGGLE * SectionKind.ENCODING_COUNT + SectionKind.GAPS, 0);
        }
        for (int role = 0; role < SectionKind.ROLE_COUNT; role++) {
            if (nextWords[role] < endWord) {
                slotsByRole[role].listWords(
                        nextWords[role], endWord, topology.getFirstSlot(destinationShard), boundaryIndexes);
                nextWords[role] = slotsByRole[role].findNextWord(endWord);
                if (repeats || role == SectionKind.ONCE) {
                    writeSections(role, destinationShard, boundaryIndexes, output);
                }
            }
        }
    }

    private void writeSections(int role, int destinationShard, IndexList boundaryIndexes, ByteWriter output) {
        int firstSlot = topology.getFirstSlot(destinationShard);
        if (combinesFanIn
                && role == SectionKind.ONCE
                && boundaryIndexes.getSize() >= FanInClasses.MIN_CLASS_SIZE
                && topology.getFanInClasses().classCount() > 0) {
            writePartials(firstSlot, boundaryIndexes, output);
        }
        if (boundaryIndexes.getSize() > 0) {
            writeSenders(role * SectionKind.ENCODING_COUNT, destinationShard, boundaryIndexes, output);
        }
        if (role != SectionKind.TOGGLE) {
            format.writePayloads(payloads, firstSlot, boundaryIndexes, output);
        }
    }

    /** Combines the broadcasts that belong to a fan-in class and removes them from {@code boundaryIndexes}. */
    private void writePartials(int firstSlot, IndexList boundaryIndexes, ByteWriter output) {
        FanInClasses fanIn = topology.getFanInClasses();
        if (partials == null) {
            partials = new PartialResults(type, fanIn.classCount());
        }
        int[] indexes = boundaryIndexes.getValues();
        int retainedCount = 0;
        for (int position = 0; position < boundaryIndexes.getSize(); position++) {
            int slot = firstSlot + indexes[position];
            if (!fanIn.slots().contains(slot)) {
                indexes[retainedCount++] = indexes[position];
                continue;
            }
            int classIndex = fanIn.classIndexes()[slot];
            partials.addBroadcast(classIndex, indexes[position]);
            for (int word = 0; word < payloads.length; word++) {
                partials.combineWord(classIndex, word, payloads[word].get(slot));
            }
        }
        boundaryIndexes.resize(retainedCount);
        partials.drainTo(output);
    }

    private void writeSenders(int firstCode, int destinationShard, IndexList boundaryIndexes, ByteWriter output) {
        int[] indexes = boundaryIndexes.getValues();
        int senderCount = boundaryIndexes.getSize();
        int listSize = graph.getBoundaryListSize(destinationShard);
        int wordCount = IndexSet.countWords(listSize);
        if (senderCount == listSize) {
            SectionKind.writeHeader(output, type, firstCode + SectionKind.ALL, senderCount);
        } else if (senderCount > wordCount * Long.BYTES) {
            SectionKind.writeHeader(output, type, firstCode + SectionKind.BITMAP, senderCount);
            int position = 0;
            for (int word = 0; word < wordCount; word++) {
                long bits = 0;
                while (position < senderCount && indexes[position] >>> IndexSet.WORD_SHIFT == word) {
                    bits |= 1L << indexes[position++];
                }
                output.writeFixed(bits, Long.BYTES);
            }
        } else {
            SectionKind.writeHeader(output, type, firstCode + SectionKind.GAPS, senderCount);
            output.writeGaps(indexes, senderCount);
        }
    }
}
