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
 * The current broadcasts of one type by slot, which is the order of the batches. Encoding is therefore a sequential
 * scan, and the boundary entries of a vertex are read only when its broadcast changes.
 */
final class BoundaryOutbox {
    private final SignalType type;
    private final PayloadFormat format;
    private final ShardTopology topology;
    private final GraphShard graph;
    private final IndexSet activeSlots;

    /** For each payload word, its values by slot. */
    private final NativeArray[] payloads;

    private final boolean combinesFanIn;
    private @Nullable PartialResults partials;

    /** The first non-empty word of {@link #activeSlots} that has not been encoded in this tick. */
    private int nextWord;

    BoundaryOutbox(SignalType type, ShardTopology topology, NativeArena arena) {
        this.type = type;
        this.topology = topology;
        format = new PayloadFormat(type);
        graph = topology.getGraph();
        activeSlots = new IndexSet(topology.getSlotCount());
        payloads = new NativeArray[format.getWordCount()];
        Arrays.setAll(payloads, word -> new NativeArray(topology.getSlotCount(), format.getWordBytes(word), arena));
        // Without a payload, a dense broadcast already costs at most one bit.
        combinesFanIn = PayloadFormat.combinesPayloads(type)
                && type.payloadBytes() > 0
                && topology.getMaxDegree() >= FanInClasses.MIN_CLASS_SIZE;
    }

    /** Activates the slots of the batch's sources if they are inactive, and conversely. */
    void toggleSenders(EdgeBatch batch) {
        batch.loadBoundaryEntries(graph);
        for (int position = 0; position < batch.targetCount; position++) {
            activeSlots.toggle(topology.getSlot(batch.targets[position]));
        }
    }

    /** Stores the words of the batch's sources in their slots. */
    void setPayloads(EdgeBatch batch) {
        batch.loadBoundaryEntries(graph);
        int[] rows = batch.computeRowsByPosition();
        for (int word = 0; word < payloads.length; word++) {
            NativeArray values = payloads[word];
            values.allocate();
            for (int position = 0; position < batch.targetCount; position++) {
                values.put(
                        topology.getSlot(batch.targets[position]),
                        batch.words[rows[position] * payloads.length + word]);
            }
        }
    }

    void beginEncoding() {
        nextWord = activeSlots.findNextWord(0);
    }

    void encodeBatch(int destinationShard, ByteWriter output, IndexList boundaryIndexes) {
        int endWord = topology.getFirstSlot(destinationShard + 1) >>> IndexSet.WORD_SHIFT;
        if (nextWord >= endWord) {
            return;
        }
        int firstSlot = topology.getFirstSlot(destinationShard);
        activeSlots.listWords(nextWord, endWord, firstSlot, boundaryIndexes);
        nextWord = activeSlots.findNextWord(endWord);
        if (combinesFanIn
                && boundaryIndexes.getSize() >= FanInClasses.MIN_CLASS_SIZE
                && topology.getFanInClasses().classCount() > 0) {
            writePartials(firstSlot, boundaryIndexes, output);
        }
        if (boundaryIndexes.getSize() > 0) {
            writeSenders(destinationShard, boundaryIndexes, output);
            writePayloads(firstSlot, boundaryIndexes, output);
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

    private void writeSenders(int destinationShard, IndexList boundaryIndexes, ByteWriter output) {
        int[] indexes = boundaryIndexes.getValues();
        int senderCount = boundaryIndexes.getSize();
        int listSize = graph.getBoundaryListSize(destinationShard);
        int wordCount = IndexSet.countWords(listSize);
        if (senderCount == listSize) {
            SectionKind.writeHeader(output, type, SectionKind.ALL, senderCount);
        } else if (senderCount > wordCount * Long.BYTES) {
            SectionKind.writeHeader(output, type, SectionKind.BITMAP, senderCount);
            int position = 0;
            for (int word = 0; word < wordCount; word++) {
                long bits = 0;
                while (position < senderCount && indexes[position] >>> IndexSet.WORD_SHIFT == word) {
                    bits |= 1L << indexes[position++];
                }
                output.writeFixed(bits, Long.BYTES);
            }
        } else {
            SectionKind.writeHeader(output, type, SectionKind.GAPS, senderCount);
            output.writeGaps(indexes, senderCount);
        }
    }

    private void writePayloads(int firstSlot, IndexList boundaryIndexes, ByteWriter output) {
        int[] indexes = boundaryIndexes.getValues();
        for (int position = 0; payloads.length > 0 && position < boundaryIndexes.getSize(); position++) {
            for (int word = 0; word < payloads.length; word++) {
                output.writeFixed(payloads[word].get(firstSlot + indexes[position]), format.getWordBytes(word));
            }
        }
    }
}
