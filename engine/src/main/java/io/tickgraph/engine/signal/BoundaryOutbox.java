package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts one tick's broadcasts and changes of repeating broadcasts of one type into sections. The entries are in the
 * thread's workspace from {@link #setSenders} to the last {@link #encodeBatch} of the tick.
 */
final class BoundaryOutbox {
    private final SignalType type;
    private final PayloadFormat format;
    private final ShardTopology topology;
    private final GraphShard graph;

    /** For each payload word, its values by vertex. */
    private final NativeArray[] payloads;

    /** Indexed by the roles of {@link SectionKind}; null for a role without entries. */
    private final @Nullable BoundaryEntries[] entriesByRole = new BoundaryEntries[SectionKind.ROLE_COUNT];

    /** The entries of all vertices, retained from the first tick in which all broadcast once, if the heap allows. */
    private SoftReference<@Nullable BoundaryEntries> allEntries = new SoftReference<>(null);

    private int allEntriesChecksum;
    private final PreparedEntries[] preparedByRole = new PreparedEntries[SectionKind.ROLE_COUNT];
    private final RepeatCounts repeatCounts;
    private final boolean combinesFanIn;
    private @Nullable PartialResults partials;

    BoundaryOutbox(SignalType type, ShardTopology topology, NativeArray[] payloads, CheckedParts parts) {
        this.type = type;
        this.topology = topology;
        this.payloads = payloads;
        format = new PayloadFormat(type);
        graph = topology.getGraph();
        repeatCounts = parts.addPart(new RepeatCounts(graph, parts));
        Arrays.setAll(preparedByRole, _ -> new PreparedEntries(parts));
        // Without a payload, a dense broadcast already costs at most one bit.
        combinesFanIn = PayloadFormat.combinesPayloads(type)
                && type.payloadBytes() > 0
                && topology.getMaxDegree() >= FanInClasses.MIN_CLASS_SIZE;
    }

    void clearSections() {
        Arrays.fill(entriesByRole, null);
    }

    /**
     * Sets the ascending {@code senders} of {@code role}, and returns the sum of their out-degrees times their weights.
     *
     * @param weights 1 for a broadcast that starts, -1 for one that stops and 0 for one that gets a new payload
     */
    long setSenders(int role, IndexList senders, int[] weights, Workspace workspace) {
        if (senders.getSize() == 0) {
            return 0;
        }
        BoundaryEntries entries;
        if (role == SectionKind.ONCE && senders.getSize() == graph.getVertexCount()) {
            entries = allEntries.get();
            if (entries == null || entries.computeChecksum() != allEntriesChecksum) {
                entries = new BoundaryEntries();
                entries.loadEntries(graph, senders, weights, hasPayloads(role), workspace);
                allEntries = new SoftReference<>(entries);
                allEntriesChecksum = entries.computeChecksum();
            }
        } else {
            entries = getBuffer(role, workspace);
            if (!preparedByRole[role].takeEntries(senders, weights, entries)) {
                entries.loadEntries(graph, senders, weights, hasPayloads(role), workspace);
            }
        }
        if (role != SectionKind.ONCE) {
            repeatCounts.addCounts(entries.getWeightSums());
        } else if (combinesFanIn && senders.getSize() >= FanInClasses.MIN_CLASS_SIZE) {
            topology.discardCorruptFanInClasses();
            partials = null;
        }
        entriesByRole[role] = entries;
        return entries.getSignalCount();
    }

    /** Does most of the work of a later {@link #setSenders}, if that gets equal arguments. */
    void prepareSenders(int role, IndexList senders, int[] weights, Workspace workspace) {
        // With fewer senders, keeping the entries would cost more than loading them.
        if (senders.getSize() >= graph.getShardCount()) {
            BoundaryEntries entries = getBuffer(role, workspace);
            entries.loadEntries(graph, senders, weights, hasPayloads(role), workspace);
            preparedByRole[role].storeEntries(senders, weights, entries);
        }
    }

    /** Returns whether there is anything to encode. */
    boolean hasSections() {
        BoundaryEntries once = entriesByRole[SectionKind.ONCE];
        return repeatCounts.hasRepeats() || (once != null && !once.isEmpty());
    }

    void encodeBatch(int destinationShard, ByteWriter output, Workspace workspace) {
        writeSections(SectionKind.ONCE, destinationShard, output, workspace);
        if (!repeatCounts.hasRepeats(destinationShard)) {
            return;
        }
        int sizeBytes = output.getSizeBytes();
        for (int role = SectionKind.START; role <= SectionKind.TOGGLE; role++) {
            writeSections(role, destinationShard, output, workspace);
        }
        if (output.getSizeBytes() == sizeBytes) {
            SectionKind.writeHeader(output, type, SectionKind.computeCode(SectionKind.TOGGLE, SectionKind.GAPS), 0);
        }
    }

    private BoundaryEntries getBuffer(int role, Workspace workspace) {
        return workspace.getTypeBuffers(type).sender().entriesByRole().get(role);
    }

    private boolean hasPayloads(int role) {
        return role != SectionKind.TOGGLE && payloads.length > 0;
    }

    private void writeSections(int role, int destinationShard, ByteWriter output, Workspace workspace) {
        BoundaryEntries entries = entriesByRole[role];
        if (entries == null) {
            return;
        }
        int[] indexes = entries.getBoundaryIndexes();
        int[] vertices = entries.getVertices();
        int start = entries.getStart(destinationShard);
        int end = entries.getEnd(destinationShard);
        if (combinesFanIn
                && role == SectionKind.ONCE
                && end - start >= FanInClasses.MIN_CLASS_SIZE
                && topology.getFanInClasses().classCount() > 0) {
            indexes = workspace.boundaryEntries.resize(end - start);
            vertices = workspace.boundarySenders.resize(end - start);
            start = 0;
            end = writePartials(entries, destinationShard, indexes, vertices, output);
        }
        if (start < end) {
            writeSenders(role, destinationShard, indexes, start, end, output);
        }
        if (start < end && hasPayloads(role)) {
            format.writePayloads(payloads, vertices, start, end, output);
        }
    }

    /**
     * Combines the broadcasts that belong to a fan-in class. Copies the others to the arrays and returns their number.
     */
    private int writePartials(
            BoundaryEntries entries,
            int destinationShard,
            int[] retainedIndexes,
            int[] retainedVertices,
            ByteWriter output) {
        FanInClasses fanIn = topology.getFanInClasses();
        if (partials == null) {
            partials = new PartialResults(type, fanIn.classCount());
        }
        int retainedCount = 0;
        int[] indexes = entries.getBoundaryIndexes();
        int[] vertices = entries.getVertices();
        int firstSlot = topology.getFirstSlot(destinationShard);
        int end = entries.getEnd(destinationShard);
        for (int position = entries.getStart(destinationShard); position < end; position++) {
            int boundaryIndex = indexes[position];
            int vertex = vertices[position];
            int slot = firstSlot + boundaryIndex;
            if (!fanIn.slots().contains(slot)) {
                retainedIndexes[retainedCount] = boundaryIndex;
                retainedVertices[retainedCount++] = vertex;
                continue;
            }
            int classIndex = fanIn.classIndexes()[slot];
            partials.addBroadcast(classIndex, boundaryIndex);
            for (int word = 0; word < payloads.length; word++) {
                partials.combineWord(classIndex, word, payloads[word].get(vertex));
            }
        }
        partials.drainTo(output);
        return retainedCount;
    }

    private void writeSenders(int role, int destinationShard, int[] indexes, int start, int end, ByteWriter output) {
        int senderCount = end - start;
        int listSize = graph.getBoundaryListSize(destinationShard);
        int wordCount = IndexSet.countWords(listSize);
        if (senderCount == listSize) {
            SectionKind.writeHeader(output, type, SectionKind.computeCode(role, SectionKind.ALL), senderCount);
        } else if (senderCount > wordCount * Long.BYTES) {
            SectionKind.writeHeader(output, type, SectionKind.computeCode(role, SectionKind.BITMAP), senderCount);
            int position = start;
            for (int word = 0; word < wordCount; word++) {
                long bits = 0;
                while (position < end && indexes[position] >>> IndexSet.WORD_SHIFT == word) {
                    bits |= 1L << indexes[position++];
                }
                output.writeFixed(bits, Long.BYTES);
            }
        } else {
            SectionKind.writeHeader(output, type, SectionKind.computeCode(role, SectionKind.GAPS), senderCount);
            output.writeGaps(indexes, start, end);
        }
    }
}
