package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;

/** The repeating broadcasts of one type that other shards have started toward this one, by incoming group. */
final class RemoteRepeats {
    private final GraphShard graph;
    private final SectionReader sections;
    private final PayloadFormat format;
    private final Broadcasts broadcasts;
    private final IndexSet groups;
    private final CheckedLong groupCount;

    /** The source shards that may have members of {@link #groups}. */
    private final IndexSet repeatingShards;

    /** The source shards that have sent a section for the current tick. */
    private final IndexSet continuedShards;

    // What the sections have listed since they were last applied, each ascending.
    private final SourceList toggles = new SourceList(0);
    private final SourceList starts;

    RemoteRepeats(SignalType type, GraphShard graph, NativeArena arena, CheckedParts parts) {
        this.graph = graph;
        sections = new SectionReader(type, graph);
        format = new PayloadFormat(type);
        broadcasts = Broadcasts.createForGroups(type, graph, arena, parts);
        groups = broadcasts.sources();
        groupCount = parts.addPart(new CheckedLong());
        repeatingShards = parts.addPart(new IndexSet(graph.getShardCount()));
        continuedShards = parts.addPart(new IndexSet(graph.getShardCount()));
        starts = new SourceList(format.getWordCount());
    }

    Broadcasts getBroadcasts() {
        return broadcasts;
    }

    long getGroupCount() {
        return groupCount.get();
    }

    /** Reads the rest of a {@link SectionKind#START} or {@link SectionKind#TOGGLE} section, for {@link #applySections}. */
    void readSection(int role, int encoding, ByteReader input, int sourceShard) {
        continuedShards.add(sourceShard);
        if (role == SectionKind.TOGGLE) {
            sections.appendSenders(encoding, input, sourceShard, toggles.getSources());
            return;
        }
        int first = starts.getSize();
        sections.appendSenders(encoding, input, sourceShard, starts.getSources());
        format.readPayloads(input, starts.getWords(), first, starts.getSize() - first);
    }

    /**
     * Applies the sections of a tick, stops the broadcasts of every source shard that sent none, and records the effect
     * in {@code changes}.
     */
    void applySections(BroadcastChanges changes, Workspace workspace) {
        if (!continuedShards.isEmpty() || getGroupCount() != 0) {
            applyListedGroups(changes, workspace);
            listDiscontinuedGroups(workspace.boundaryEntries, workspace.sources);
            toggleGroups(workspace.boundaryEntries, changes, workspace);
        }
    }

    private void applyListedGroups(BroadcastChanges changes, Workspace workspace) {
        groups.prefetchIfDense(toggles.getSize() + starts.getSize());
        toggleGroups(toggles.getSources(), changes, workspace);
        toggles.clear();
        if (starts.getSize() > 0) {
            splitGroups(starts.getSources(), workspace.sources, workspace.positions);
            changes.recordRemovals(workspace.sources, broadcasts.payloads());
            broadcasts.addSources(starts.getSources().getValues(), starts.getSize(), starts.getWords());
            changes.recordAdditions(starts.getSources(), broadcasts.payloads());
            groupCount.add(workspace.positions.getSize());
            starts.clear();
        }
    }

    void writeState(ByteWriter output, IndexList scratch) {
        groups.listMembers(scratch);
        output.writeVarint(scratch.getSize());
        output.writeGaps(scratch.getValues(), 0, scratch.getSize());
        for (CheckedArray payloads : broadcasts.payloads()) {
            payloads.markAccessed(0, graph.getGroupCount());
        }
        format.writePayloads(broadcasts.payloads(), scratch.getValues(), 0, scratch.getSize(), output);
    }

    void restoreState(ByteReader input) {
        int count = input.readCount(graph.getGroupCount());
        repeatingShards.addRange(0, count > 0 ? graph.getShardCount() : 0);
        groupCount.set(count);
        var restored = new SourceList(format.getWordCount());
        input.readGaps(0, graph.getGroupCount(), restored.getSources().resize(count), 0, count);
        format.readPayloads(input, restored.getWords(), 0, count);
        broadcasts.addSources(restored.getSources().getValues(), count, restored.getWords());
    }

    private void toggleGroups(IndexList toggledGroups, BroadcastChanges changes, Workspace workspace) {
        splitGroups(toggledGroups, workspace.sources, workspace.positions);
        changes.recordRemovals(workspace.sources, broadcasts.payloads());
        changes.recordAdditions(workspace.positions, broadcasts.payloads());
        groupCount.add(workspace.positions.getSize() - workspace.sources.getSize());
        groups.toggleAscending(toggledGroups.getValues(), toggledGroups.getSize());
    }

    /** Divides {@code list} into the members of {@link #groups} and the others. */
    private void splitGroups(IndexList list, IndexList members, IndexList others) {
        int[] values = list.getValues();
        int count = list.getSize();
        int[] memberValues = members.resize(count);
        int[] otherValues = others.resize(count);
        int memberCount = 0;
        for (int index = 0; index < count; index++) {
            int group = values[index];
            memberValues[memberCount] = group;
            otherValues[index - memberCount] = group;
            memberCount += groups.getBit(group);
        }
        members.resize(memberCount);
        others.resize(count - memberCount);
    }

    /** Lists the repeating groups of the shards without a section, and makes the other shards the repeating ones. */
    private void listDiscontinuedGroups(IndexList output, IndexList shards) {
        shards.resize(0);
        for (int word = 0; word < continuedShards.getWordCount(); word++) {
            shards.appendBits(
                    word << IndexSet.WORD_SHIFT, repeatingShards.getWord(word) & ~continuedShards.getWord(word));
            repeatingShards.addWord(word, continuedShards.getWord(word));
        }
        continuedShards.clear();
        repeatingShards.toggleAscending(shards.getValues(), shards.getSize());
        output.resize(0);
        for (int index = 0; index < shards.getSize(); index++) {
            int end = graph.getGroupStart(shards.getValues()[index] + 1);
            for (int first = graph.getGroupStart(shards.getValues()[index]);
                    first < end;
                    first = (first | (Long.SIZE - 1)) + 1) {
                long bits = groups.getWord(first >>> IndexSet.WORD_SHIFT) >>> first;
                output.appendBits(first, bits & (-1L >>> Math.max(0, first + Long.SIZE - end)));
            }
        }
    }
}
