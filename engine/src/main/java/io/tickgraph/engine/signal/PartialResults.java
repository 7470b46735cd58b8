package io.tickgraph.engine.signal;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.NativeArray;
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

    /** Combines the broadcasts of {@code vertices[start..end)}, the first of which has {@code boundaryIndex}. */
    void addBroadcasts(int classIndex, int boundaryIndex, NativeArray[] payloads, int[] vertices, int start, int end) {
        boolean isNew = multiplicities[classIndex] == 0;
        if (isNew) {
            usedClasses.add(classIndex);
            boundaryIndexes[classIndex] = boundaryIndex;
        }
        multiplicities[classIndex] += end - start;
        for (int word = 0; word < reductions.length; word++) {
            Reduction reduction = reductions[word];
            NativeArray values = payloads[word];
            long result = isNew ? reduction.getIdentity() : words[classIndex * reductions.length + word];
            for (int position = start; position < end; position++) {
                result = reduction.apply(result, values.get(vertices[position]));
            }
            words[classIndex * reductions.length + word] = result;
        }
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
