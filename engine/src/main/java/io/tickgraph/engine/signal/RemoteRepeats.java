package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.BitSet;

/** The repeating broadcasts of one type that other shards have started toward this one, by incoming group. */
final class RemoteRepeats {
    private final PayloadFormat format;
    private final int groupCount;
    private final IndexSet groups;
    private final NativeArray[] payloads;

    private final GraphShard graph;

    /** The source shards that may have members of {@link #groups}. */
    private final BitSet repeatingSources = new BitSet();

    /** The source shards whose batch of this tick continues their repeats. */
    private final BitSet continuedSources = new BitSet();

    private final IndexList pendingToggles = new IndexList();

    RemoteRepeats(PayloadFormat format, GraphShard graph, NativeArena arena) {
        this.format = format;
        this.graph = graph;
        groupCount = graph.getGroupCount();
        groups = new IndexSet(groupCount);
        payloads = format.createArrays(groupCount, arena);
    }

    IndexSet getGroups() {
        return groups;
    }

    NativeArray[] getPayloads() {
        return payloads;
    }

    void continueSource(int sourceShard) {
        continuedSources.set(sourceShard);
    }

    /** Stops the broadcasts of every source shard that was not continued since the previous call. */
    void stopDiscontinuedSources(IndexList scratch) {
        repeatingSources.andNot(continuedSources);
        for (int source = repeatingSources.nextSetBit(0);
                source >= 0;
                source = repeatingSources.nextSetBit(source + 1)) {
            int start = graph.getGroupStart(source);
            int end = graph.getGroupStart(source + 1);
            groups.listWords(start >>> IndexSet.WORD_SHIFT, IndexSet.countWords(end), scratch);
            Arrays.stream(scratch.getValues(), 0, scratch.getSize())
                    .filter(group -> group >= start && group < end)
                    .forEach(groups::toggle);
        }
        repeatingSources.clear();
        repeatingSources.or(continuedSources);
        continuedSources.clear();
    }

    /** Records toggles for {@link #applyToggles}. The groups of a tick must be ascending. */
    void toggleBroadcasts(int[] toggledGroups, int count) {
        pendingToggles.appendAll(toggledGroups, count);
    }

    void applyToggles() {
        groups.prefetchIfDense(pendingToggles.getSize());
        groups.toggleAscending(pendingToggles.getValues(), pendingToggles.getSize());
        pendingToggles.resize(0);
    }

    /**
     * Starts or replaces the broadcasts of the ascending {@code startedGroups}, whose payloads {@code input} has next.
     */
    void startBroadcasts(int[] startedGroups, int count, ByteReader input) {
        // This also checks the bounds of the groups.
        groups.addAscending(startedGroups, count);
        for (int index = 0; index < count; index++) {
            for (int word = 0; word < payloads.length; word++) {
                payloads[word].ensureAllocated();
                payloads[word].put(startedGroups[index], input.readFixed(format.getWordBytes(word)));
            }
        }
    }

    void writeState(ByteWriter output, IndexList scratch) {
        groups.listMembers(scratch);
        output.writeVarint(scratch.getSize());
        output.writeGaps(scratch.getValues(), 0, scratch.getSize());
        format.writePayloads(payloads, scratch.getValues(), 0, scratch.getSize(), output);
    }

    void restoreState(ByteReader input, IndexList scratch) {
        int count = input.readCount(groupCount);
        repeatingSources.set(0, graph.getShardCount(), count > 0);
        input.readGaps(0, groupCount, scratch.resize(count), count);
        startBroadcasts(scratch.getValues(), count, input);
    }
}
