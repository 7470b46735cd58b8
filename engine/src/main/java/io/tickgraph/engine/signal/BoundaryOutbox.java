package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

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

    /** For each payload word, the address of its values by slot. */
    private final long[] payloadAddresses;

    private final FanInClasses fanIn;
    private final PartialResults partials;

    /** The first non-empty word of {@link #activeSlots} that has not been encoded in this tick. */
    private int nextWord;

    BoundaryOutbox(SignalType type, ShardTopology topology, NativeArena arena) {
        this.type = type;
        this.topology = topology;
        format = new PayloadFormat(type);
        graph = topology.getGraph();
        activeSlots = new IndexSet(topology.getSlotCount());
        payloadAddresses = new long[format.getWordCount()];
        Arrays.setAll(
                payloadAddresses, word -> arena.allocateZeroed((long) topology.getSlotCount() << getSizeShift(word)));
        // Without a payload, a dense broadcast already costs at most one bit.
        fanIn = PayloadFormat.combinesPayloads(type) && type.payloadBytes() > 0
                ? topology.getFanInClasses()
                : FanInClasses.NONE;
        partials = new PartialResults(type, fanIn.classCount());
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
        for (int word = 0; word < payloadAddresses.length; word++) {
            int sizeShift = getSizeShift(word);
            for (int position = 0; position < batch.targetCount; position++) {
                long slot = topology.getSlot(batch.targets[position]);
                NativeMemory.putTruncated(
                        payloadAddresses[word] + (slot << sizeShift),
                        sizeShift,
                        batch.words[rows[position] * payloadAddresses.length + word]);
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
        boundaryIndexes.resize(0);
        for (; nextWord < endWord; nextWord = activeSlots.findNextWord(nextWord + 1)) {
            int wordSlot = nextWord << IndexSet.WORD_SHIFT;
            long uncombined = getUncombinedSlots(nextWord);
            boundaryIndexes.appendBits(wordSlot - firstSlot, uncombined);
            for (long bits = activeSlots.getWord(nextWord) ^ uncombined; bits != 0; bits &= bits - 1) {
                combineSlot(wordSlot + Long.numberOfTrailingZeros(bits), firstSlot);
            }
        }
        if (boundaryIndexes.getSize() > 0) {
            writeSenders(destinationShard, boundaryIndexes, output);
            writePayloads(firstSlot, boundaryIndexes, output);
        }
        partials.drainTo(output);
    }

    private long getUncombinedSlots(int wordIndex) {
        long bits = activeSlots.getWord(wordIndex);
        return fanIn.classCount() == 0 ? bits : bits & ~fanIn.slots().getWord(wordIndex);
    }

    private void combineSlot(int slot, int firstSlot) {
        int classIndex = fanIn.classIndexes()[slot];
        partials.addBroadcast(classIndex, slot - firstSlot);
        for (int word = 0; word < payloadAddresses.length; word++) {
            partials.combineWord(classIndex, word, getPayloadWord(slot, word));
        }
    }

    private void writeSenders(int destinationShard, IndexList boundaryIndexes, ByteWriter output) {
        int senderCount = boundaryIndexes.getSize();
        int listSize = graph.getBoundaryListSize(destinationShard);
        int wordCount = IndexSet.countWords(listSize);
        if (senderCount == listSize) {
            SectionKind.writeHeader(output, type, SectionKind.ALL, senderCount);
        } else if (senderCount > wordCount * Long.BYTES) {
            SectionKind.writeHeader(output, type, SectionKind.BITMAP, senderCount);
            int firstWord = topology.getFirstSlot(destinationShard) >>> IndexSet.WORD_SHIFT;
            for (int word = 0; word < wordCount; word++) {
                output.writeFixed(getUncombinedSlots(firstWord + word), Long.BYTES);
            }
        } else {
            SectionKind.writeHeader(output, type, SectionKind.GAPS, senderCount);
            int[] indexes = boundaryIndexes.getValues();
            int previous = -1;
            for (int position = 0; position < senderCount; position++) {
                output.writeVarint(indexes[position] - previous - 1);
                previous = indexes[position];
            }
        }
    }

    private void writePayloads(int firstSlot, IndexList boundaryIndexes, ByteWriter output) {
        int[] indexes = boundaryIndexes.getValues();
        for (int position = 0; payloadAddresses.length > 0 && position < boundaryIndexes.getSize(); position++) {
            for (int word = 0; word < payloadAddresses.length; word++) {
                output.writeFixed(getPayloadWord(firstSlot + indexes[position], word), format.getWordBytes(word));
            }
        }
    }

    private long getPayloadWord(int slot, int wordIndex) {
        int sizeShift = getSizeShift(wordIndex);
        return NativeMemory.getUnsigned(payloadAddresses[wordIndex] + ((long) slot << sizeShift), sizeShift);
    }

    private int getSizeShift(int wordIndex) {
        return NativeMemory.computeSizeShift(format.getWordBytes(wordIndex));
    }
}
