package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.BoundaryRows;
import io.tickgraph.graph.GraphShard;
import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * Converts the broadcasts of one type that last one tick into sections. The entries are in the thread's workspace from
 * {@link #setSenders} to the last {@link #writeSections} of the tick.
 */
final class BoundaryOutbox {
    private final SignalType type;
    private final PayloadFormat format;
    private final ShardTopology topology;
    private final GraphShard graph;

    /** For each payload word, its values by vertex. */
    private final NativeArray[] payloads;

    /** Null if no vertex broadcasts once. */
    private @Nullable BoundaryEntries currentEntries;

    /** The entries of all vertices, retained from the first tick in which all broadcast once, if the heap allows. */
    private SoftReference<@Nullable BoundaryEntries> allEntries = new SoftReference<>(null);

    private long allEntriesChecksum;
    private final boolean combinesFanIn;
    private @Nullable PartialResults partials;

    BoundaryOutbox(SignalType type, ShardTopology topology, NativeArray[] payloads) {
        this.type = type;
        this.topology = topology;
        this.payloads = payloads;
        format = new PayloadFormat(type);
        graph = topology.getGraph();
        // Without a payload, a dense broadcast already costs at most one bit.
        combinesFanIn = PayloadFormat.combinesPayloads(type)
                && type.payloadBytes() > 0
                && topology.getMaxDegree() >= FanInClasses.MIN_CLASS_SIZE;
    }

    void clearSections() {
        currentEntries = null;
    }

    /** Sets the ascending {@code senders}, and returns the sum of their out-degrees. */
    long setSenders(IndexList senders, Workspace workspace) {
        BoundaryEntries entries;
        if (senders.getSize() == graph.getVertexCount()) {
            entries = allEntries.get();
            if (entries == null || entries.computeChecksum() != allEntriesChecksum) {
                entries = new BoundaryEntries();
                loadEntries(senders, entries, workspace);
                allEntries = new SoftReference<>(entries);
                allEntriesChecksum = entries.computeChecksum();
            }
        } else {
            entries = workspace.getTypeBuffers(type).sender().onceEntries();
            loadEntries(senders, entries, workspace);
        }
        if (combinesFanIn && senders.getSize() >= FanInClasses.MIN_CLASS_SIZE) {
            topology.discardCorruptFanInClasses();
            partials = null;
        }
        currentEntries = entries;
        return entries.getSignalCount();
    }

    boolean hasSections() {
        return currentEntries != null && !currentEntries.isEmpty();
    }

    void writeSections(int destinationShard, ByteWriter output, Workspace workspace) {
        BoundaryEntries entries = currentEntries;
        if (entries == null) {
            return;
        }
        int[] indexes = entries.getBoundaryIndexes();
        int[] vertices = entries.getKeys();
        int start = entries.getStart(destinationShard);
        int end = entries.getEnd(destinationShard);
        if (combinesFanIn
                && end - start >= FanInClasses.MIN_CLASS_SIZE
                && topology.getFanInClasses().classCount() > 0) {
            indexes = workspace.boundaryEntries.resize(end - start);
            vertices = workspace.boundarySenders.resize(end - start);
            start = 0;
            end = writePartials(entries, destinationShard, indexes, vertices, output);
        }
        if (start < end) {
            int listSize = graph.getBoundaryListSize(destinationShard);
            BoundaryEntries.writeSenders(type, SectionKind.ONCE, listSize, indexes, start, end, output);
            format.writePayloads(payloads, vertices, start, end, output);
        }
    }

    private void loadEntries(IndexList senders, BoundaryEntries entries, Workspace workspace) {
        int[] vertices = senders.getValues();
        int[] tags = workspace.senderWeights.resize(senders.getSize());
        for (int index = 0; index < senders.getSize(); index++) {
            tags[index] = BoundaryRows.createTag(vertices[index], 1);
        }
        entries.loadEntries(
                topology,
                senders,
                tags,
                payloads.length > 0,
                workspace.getTypeBuffers(type).sender().boundaryRows());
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
        int[] vertices = entries.getKeys();
        int firstSlot = topology.getFirstSlot(destinationShard);
        int end = entries.getEnd(destinationShard);
        for (int position = entries.getStart(destinationShard); position < end; ) {
            int runEnd = fanIn.findRunEnd(firstSlot, indexes, position, end);
            if (runEnd == position) {
                retainedIndexes[retainedCount] = indexes[position];
                retainedVertices[retainedCount++] = vertices[position++];
            } else {
                int classIndex = fanIn.classIndexes()[firstSlot + indexes[position]];
                partials.addBroadcasts(classIndex, indexes[position], payloads, vertices, position, runEnd);
                position = runEnd;
            }
        }
        partials.drainTo(output);
        return retainedCount;
    }
}
