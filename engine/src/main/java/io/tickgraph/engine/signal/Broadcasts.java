package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;

/**
 * A set of sources that broadcast.
 *
 * @param remote whether the sources are incoming groups instead of vertices
 * @param payloads for each payload word, its values by source; every read must mark its element as accessed
 */
record Broadcasts(boolean remote, IndexSet sources, CheckedArray[] payloads) {
    static Broadcasts createForGroups(SignalType type, GraphShard graph, NativeArena arena, CheckedParts parts) {
        var format = new PayloadFormat(type);
        var payloads = new CheckedArray[format.getWordCount()];
        for (int word = 0; word < payloads.length; word++) {
            payloads[word] = parts.addPart(new CheckedArray(graph.getGroupCount(), format.getWordBytes(word), arena));
            payloads[word].enableAccessTracking();
        }
        return new Broadcasts(true, parts.addPart(new IndexSet(graph.getGroupCount())), payloads);
    }

    /** Adds or replaces the first {@code count} of the ascending {@code addedSources}, with payloads in {@code words}. */
    void addSources(int[] addedSources, int count, long[] words) {
        // This also checks the bounds of the sources.
        sources.addAscending(addedSources, count);
        storePayloads(addedSources, count, words);
    }

    /** Like {@link #addSources}, for sources that are members already. */
    void storePayloads(int[] addedSources, int count, long[] words) {
        for (int word = 0; count > 0 && word < payloads.length; word++) {
            CheckedArray values = payloads[word];
            values.ensureAllocated();
            PayloadFormat.prefetchPayloads(values, addedSources, 0, count);
            for (int index = 0; index < count; index++) {
                values.set(addedSources[index], words[index * payloads.length + word]);
            }
        }
    }
}
