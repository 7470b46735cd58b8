package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;

/** The repeating broadcasts of one type that other shards have started toward this one, by incoming group. */
final class RemoteRepeats {
    private final PayloadFormat format;
    private final int groupCount;
    private final IndexSet groups;
    private final NativeArray[] payloads;

    RemoteRepeats(PayloadFormat format, int groupCount, NativeArena arena) {
        this.format = format;
        this.groupCount = groupCount;
        groups = new IndexSet(groupCount);
        payloads = format.createArrays(groupCount, arena);
    }

    IndexSet getGroups() {
        return groups;
    }

    NativeArray[] getPayloads() {
        return payloads;
    }

    void toggleBroadcasts(int[] toggledGroups, int count) {
        for (int index = 0; index < count; index++) {
            groups.toggle(toggledGroups[index]);
        }
    }

    /** Starts or replaces the broadcasts of the ascending {@code startedGroups}, whose payloads {@code input} has next. */
    void startBroadcasts(int[] startedGroups, int count, ByteReader input) {
        // This also checks the bounds of the groups.
        groups.addAscending(startedGroups, count);
        for (int index = 0; index < count; index++) {
            for (int word = 0; word < payloads.length; word++) {
                payloads[word].allocate();
                payloads[word].put(startedGroups[index], input.readFixed(format.getWordBytes(word)));
            }
        }
    }

    void writeState(ByteWriter output, IndexList scratch) {
        groups.listMembers(scratch);
        output.writeVarint(scratch.getSize());
        output.writeGaps(scratch.getValues(), scratch.getSize());
        format.writePayloads(payloads, 0, scratch, output);
    }

    void restoreState(ByteReader input, IndexList scratch) {
        int count = input.readCount(groupCount);
        input.readGaps(0, groupCount, scratch.resize(count), count);
        startBroadcasts(scratch.getValues(), count, input);
    }
}
