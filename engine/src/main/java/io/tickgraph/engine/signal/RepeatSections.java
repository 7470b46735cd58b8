package io.tickgraph.engine.signal;

import static io.tickgraph.engine.signal.CallList.IS_MEMBER;
import static io.tickgraph.engine.signal.CallList.NEW_PAYLOAD;
import static io.tickgraph.engine.signal.CallList.WAS_MEMBER;
import static io.tickgraph.engine.signal.CallList.hasFlag;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.graph.GraphShard;

/**
 * The sections that tell other shards how the repeating broadcasts of one type change. They are encoded before the
 * changes take effect, so that early updates can prepare them.
 */
final class RepeatSections {
    /** The calls that start a repeating broadcast or give it a new payload. */
    static final int STARTS = CallList.createSelector(
            flags -> hasFlag(flags, IS_MEMBER) && (!hasFlag(flags, WAS_MEMBER) || hasFlag(flags, NEW_PAYLOAD)));

    private static final int STOPS =
            CallList.createSelector(flags -> hasFlag(flags, WAS_MEMBER) && !hasFlag(flags, IS_MEMBER));

    private static final byte[] NO_BYTES = new byte[0];

    private final SignalType type;
    private final PayloadFormat format;
    private final ShardTopology topology;
    private final GraphShard graph;

    private final RepeatCounts repeatCounts;
    private final CheckedLong senderCount;
    private final CheckedLong signalCount;

    // The encoded changes. The lists are empty if there are none, and otherwise have an element per destination index;
    // the offsets have one more.
    private final CheckedRecords sections;
    private final SourceList sectionOffsets;
    private final SourceList repeatCountChanges;
    private final CheckedLong senderCountChange;
    private final CheckedLong signalCountChange;

    /** The verified bytes of {@link #sections}, from {@link #commitChanges} to {@link #discardChanges}. */
    private byte[] committedBytes = NO_BYTES;

    RepeatSections(SignalType type, ShardTopology topology, CheckedParts parts) {
        this.type = type;
        this.topology = topology;
        graph = topology.getGraph();
        format = new PayloadFormat(type);
        repeatCounts = parts.addPart(new RepeatCounts(topology.getDestinationShards().length, parts));
        senderCount = parts.addPart(new CheckedLong());
        signalCount = parts.addPart(new CheckedLong());
        sections = parts.addPart(new CheckedRecords(parts));
        sectionOffsets = parts.addPart(new SourceList(0));
        repeatCountChanges = parts.addPart(new SourceList(0));
        senderCountChange = parts.addPart(new CheckedLong());
        signalCountChange = parts.addPart(new CheckedLong());
    }

    /** Returns the number of vertices whose broadcast repeats. */
    long getSenderCount() {
        return senderCount.get();
    }

    /** Returns the sum of their out-degrees. */
    long getSignalCount() {
        return signalCount.get();
    }

    /** Returns whether any of them has a cut edge. */
    boolean hasSections() {
        return repeatCounts.hasRepeats();
    }

    boolean hasChanges() {
        return sectionOffsets.getSize() > 0;
    }

    void discardChanges() {
        committedBytes = NO_BYTES;
        sections.setRecords(NO_BYTES, 0);
        sectionOffsets.clear();
        repeatCountChanges.clear();
        senderCountChange.set(0);
        signalCountChange.set(0);
    }

    /** Replaces the encoded changes with those of the resolved {@code calls}. */
    void encodeChanges(CallList calls, Workspace workspace) {
        if (hasChanges()) {
            discardChanges();
        }
        if (!calls.mayMatch(STARTS | STOPS)) {
            return;
        }
        boolean hasPayloads = format.getWordCount() > 0;
        BoundaryEntries starts = workspace.startEntries;
        BoundaryEntries toggles = workspace.toggleEntries;
        loadEntries(calls, hasPayloads ? STARTS : 0, true, starts, workspace);
        loadEntries(calls, hasPayloads ? STOPS : CallList.TOGGLES, false, toggles, workspace);
        ByteWriter output = workspace.outbox;
        output.clear(Integer.MAX_VALUE);
        int[] shards = topology.getDestinationShards();
        int[] offsets = sectionOffsets.getSources().resize(shards.length + 1);
        int[] countChanges = repeatCountChanges.getSources().resize(shards.length);
        offsets[0] = 0;
        for (int index = 0; index < shards.length; index++) {
            int shard = shards[index];
            if (starts.writeSenders(type, SectionKind.START, graph, shard, output)) {
                format.writePayloads(
                        calls.getWords(), starts.getKeys(), starts.getStart(shard), starts.getEnd(shard), output);
            }
            toggles.writeSenders(type, SectionKind.TOGGLE, graph, shard, output);
            offsets[index + 1] = output.getSizeBytes();
            countChanges[index] = starts.getWeightSum(shard) + toggles.getWeightSum(shard);
        }
        sections.setRecords(output.copyBytes(), 0);
        sectionOffsets.addToChecksum(0);
        repeatCountChanges.addToChecksum(0);
    }

    /** Applies the encoded changes to the counts. */
    void commitChanges() {
        if (!hasChanges()) {
            return;
        }
        committedBytes = sections.getVerifiedBytes();
        sectionOffsets.verifyChecksum();
        repeatCountChanges.verifyChecksum();
        repeatCounts.addCounts(repeatCountChanges.getSources().getValues());
        senderCount.add(senderCountChange.get());
        signalCount.add(signalCountChange.get());
    }

    /** Appends the sections for one destination, after {@link #commitChanges}. */
    void writeSections(int destinationIndex, ByteWriter output) {
        if (!repeatCounts.hasRepeats(destinationIndex)) {
            return;
        }
        int[] offsets = sectionOffsets.getSources().getValues();
        if (hasChanges() && offsets[destinationIndex] < offsets[destinationIndex + 1]) {
            output.writeBytes(committedBytes, offsets[destinationIndex], offsets[destinationIndex + 1]);
        } else {
            SectionKind.writeHeader(output, type, SectionKind.computeCode(SectionKind.TOGGLE, SectionKind.GAPS), 0);
        }
    }

    /** Loads the entries of the calls that match {@code selector}. The key of an entry is the index of its call. */
    private void loadEntries(
            CallList calls, int selector, boolean listsKeys, BoundaryEntries entries, Workspace workspace) {
        IndexList tags = workspace.senderWeights;
        senderCountChange.add(calls.selectTags(selector, workspace.sources, tags));
        entries.loadEntries(
                topology,
                workspace.sources,
                tags.getValues(),
                listsKeys,
                workspace.getTypeBuffers(type).sender().boundaryRows());
        signalCountChange.add(entries.getSignalCount());
    }
}
