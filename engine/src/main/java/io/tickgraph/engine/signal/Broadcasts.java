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
 * @param base empty, or the first payload of {@link #storePayloads}. Each element of {@code payloads} is its exclusive or with
 *     this one, so a word that is equal in all broadcasts takes no memory and causes no cache miss
 */
record Broadcasts(boolean remote, IndexSet sources, CheckedArray[] payloads, SourceList base) {
    static Broadcasts createForVertices(IndexSet senders, CheckedArray[] payloads) {
        return new Broadcasts(false, senders, payloads, new SourceList(payloads.length));
    }

    static Broadcasts createForGroups(SignalType type, GraphShard graph, NativeArena arena, CheckedParts parts) {
        var format = new PayloadFormat(type);
        var payloads = new CheckedArray[format.getWordCount()];
        for (int word = 0; word < payloads.length; word++) {
            payloads[word] = parts.addPart(new CheckedArray(graph.getGroupCount(), format.getWordBytes(word), arena));
            payloads[word].enableAccessTracking();
        }
        return new Broadcasts(
                true,
                parts.addPart(new IndexSet(graph.getGroupCount())),
                payloads,
                parts.addPart(new SourceList(payloads.length)));
    }

    /** Stores the payload of each of {@code members[start..end)} at the same index of {@code words}, source by source. */
    void loadPayloads(int[] members, int start, int end, long[] words) {
        PayloadFormat.loadPayloads(payloads, members, start, end, words);
        for (int word = 0; base.getSize() > 0 && word < payloads.length; word++) {
            long baseWord = base.getWords()[word];
            for (int index = start; index < end; index++) {
                words[index * payloads.length + word] ^= baseWord;
            }
        }
    }

    /** Adds or replaces the first {@code count} of the ascending {@code addedSources}, with payloads in {@code words}. */
    void addSources(int[] addedSources, int count, long[] words) {
        // This also checks the bounds of the sources.
        sources.addAscending(addedSources, count);
        storePayloads(addedSources, count, words);
    }

    /** Like {@link #addSources}, for sources that are members already. */
    void storePayloads(int[] addedSources, int count, long[] words) {
        if (count > 0 && base.getSize() == 0) {
            base.appendSource(addedSources[0], words, 0);
        }
        for (int word = 0; count > 0 && word < payloads.length; word++) {
            CheckedArray values = payloads[word];
            long baseWord = base.getWords()[word];
            if (!values.isAllocated() && areAllEqual(words, count, word, baseWord)) {
                continue;
            }
            values.ensureAllocated();
            PayloadFormat.prefetchPayloads(values, addedSources, 0, count);
            for (int index = 0; index < count; index++) {
                values.set(addedSources[index], words[index * payloads.length + word] ^ baseWord);
            }
        }
    }

    private boolean areAllEqual(long[] words, int count, int word, long expected) {
        long differences = 0;
        for (int index = 0; index < count; index++) {
            differences |= words[index * payloads.length + word] ^ expected;
        }
        return differences == 0;
    }
}
