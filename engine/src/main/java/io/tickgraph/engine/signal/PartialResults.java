package io.tickgraph.engine.signal;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The broadcasts to one destination shard that are combined at the sender, one partial result per fan-in class. */
final class PartialResults {
    private final SignalType type;
    private final Reduction[] reductions;
    private final IntArrayList usedClasses = new IntArrayList();
    private final int[] boundaryIndexes;
    private final int[] multiplicities;
    private final long[] words;

    PartialResults(SignalType type, int classCount) {
        this.type = type;
        reductions = type.combiners().stream().map(Combiner::reduction).toArray(Reduction[]::new);
        boundaryIndexes = new int[classCount];
        multiplicities = new int[classCount];
        words = new long[classCount * reductions.length];
    }

    /** Counts one broadcast. The caller then passes each of its words to {@link #combineWord}. */
    void addBroadcast(int classIndex, int boundaryIndex) {
        if (multiplicities[classIndex]++ == 0) {
            usedClasses.add(classIndex);
            boundaryIndexes[classIndex] = boundaryIndex;
            for (int word = 0; word < reductions.length; word++) {
                words[classIndex * reductions.length + word] = reductions[word].getIdentity();
            }
        }
    }

    void combineWord(int classIndex, int wordIndex, long value) {
        int position = classIndex * reductions.length + wordIndex;
        words[position] = reductions[wordIndex].apply(words[position], value);
    }

    /** Appends a section with the partial results, if there are any, and resets them. */
    void drainTo(ByteWriter output) {
        if (usedClasses.isEmpty()) {
            return;
        }
        SectionKind.writeHeader(output, type, SectionKind.PARTIALS, usedClasses.size());
        while (!usedClasses.isEmpty()) {
            int classIndex = usedClasses.popInt();
            output.writeVarint(boundaryIndexes[classIndex]);
            output.writeVarint(multiplicities[classIndex]);
            for (int word = 0; word < reductions.length; word++) {
                output.writeFixed(words[classIndex * reductions.length + word], Long.BYTES);
            }
            multiplicities[classIndex] = 0;
        }
    }
}
