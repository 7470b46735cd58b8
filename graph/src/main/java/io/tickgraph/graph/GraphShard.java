package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkEqual;
import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * An immutable view of one shard file, whose memory must stay allocated while the view is in use. Thread-safe;
 * accessors do not allocate, expect valid arguments and never read outside the file.
 *
 * <ul>
 *   <li>A <b>vertex</b> is an index in 0..vertexCount-1, ascending by user id.
 *   <li>An <b>edge</b> is an index into the edge attribute columns: first the local edges, then the incoming cut edges,
 *       then the outgoing cut edges. An undirected edge has one index per direction; a self-loop has one.
 *   <li>The <b>boundary list</b> of shards (S, D) is the ascending list of the vertices of S with an edge into D.
 *   <li>A vertex's <b>row</b> holds the targets of its local edges, then one <b>boundary entry</b> per destination
 *       shard, ascending by shard: that shard and the vertex's index in the boundary list.
 *   <li>A <b>group</b> holds the incoming cut edges of one remote vertex. Boundary index {@code i} of source shard
 *       {@code s} is group {@code getGroupStart(s) + i}.
 * </ul>
 *
 * <p>Every {@code get...Start(i)} also accepts the element count, so {@code get...Start(i + 1)} is the exclusive end.
 * The edges of a source are in canonical order: by target id, then by attribute values. {@link OutEdgeCursor} merges
 * local and cut edges in that order.
 *
 * <p>One file cannot prove that another agrees with it: a receiver must check a boundary index or a group offset from
 * another shard against its own group count and group size.
 */
public final class GraphShard {
    public static final int MAX_VERTEX_COUNT = 1 << 24;

    /** The most edge indexes in a shard. */
    public static final int MAX_EDGE_COUNT = 1_000_000_000;

    public static final int TARGET_BYTES = 3;
    static final int BOUNDARY_ENTRY_BYTES = Integer.BYTES;

    private static final int TARGET_MASK = MAX_VERTEX_COUNT - 1;

    // A vertex record has the first local edge, the first boundary entry and the first outgoing cut edge.
    static final long VERTEX_RECORD_BYTES = 3L * Integer.BYTES;
    static final int RECORD_PAIR_BYTES = 2 * (int) VERTEX_RECORD_BYTES;
    static final int ENTRY_START_OFFSET = Integer.BYTES;
    static final int OUTGOING_START_OFFSET = 2 * Integer.BYTES;

    private final int shard;
    private final int shardCount;
    private final int shardBits;
    private final int vertexCount;
    private final int localEdgeCount;
    private final int incomingEdgeCount;
    private final int outgoingEdgeCount;
    private final int boundaryEntryCount;
    private final int groupCount;
    final Section vertexRecords;
    final Section rows;
    private final Section boundaryListSizes;
    private final Section groupStarts;
    final Section groupEdgeStarts;
    final Section incomingTargets;
    final Column vertexIdOffsets;

    /** The id of vertex 0 if all ids are consecutive; otherwise -1. */
    private final long firstContiguousId;

    final Column groupSourceIds;
    final Column outgoingTargetIds;
    private final Column outgoingEntryIndexes;
    private final Column outgoingGroupOffsets;
    private final Column[] vertexAttributes;
    private final Column[] edgeAttributes;

    private GraphShard(GraphManifest manifest, int shard, MemorySegment file) {
        ShardStatistics statistics = manifest.shards().get(shard);
        checkEqual("the file size", file.byteSize(), statistics.sizeBytes());
        var input = new SectionInput(file);
        checkInput(input.readLong() == ShardFormat.MAGIC, "the magic number is missing");
        input.readInt("the format version", ShardFormat.VERSION, ShardFormat.VERSION);
        this.shard = input.readInt("the shard index", shard, shard);
        shardCount = input.readInt("the shard count", manifest.shardCount(), manifest.shardCount());
        shardBits = ShardFormat.getShardBits(shardCount);
        vertexCount = input.readInt("the vertex count", statistics.vertexCount(), statistics.vertexCount());
        localEdgeCount = input.readInt("the local edge count", 0, MAX_EDGE_COUNT);
        incomingEdgeCount = input.readInt("the incoming edge count", 0, MAX_EDGE_COUNT - localEdgeCount);
        outgoingEdgeCount =
                input.readInt("the outgoing edge count", 0, MAX_EDGE_COUNT - localEdgeCount - incomingEdgeCount);
        boundaryEntryCount = input.readInt("the boundary entry count", 0, outgoingEdgeCount);
        groupCount = input.readInt("the group count", 0, incomingEdgeCount);
        input.readSection(0);
        vertexRecords = input.readSection((vertexCount + 1) * VERTEX_RECORD_BYTES);
        rows = input.readSection(computeRowOffset(localEdgeCount, boundaryEntryCount));
        boundaryListSizes = input.readSection((long) shardCount * Integer.BYTES);
        outgoingTargetIds = input.readColumn(outgoingEdgeCount);
        outgoingEntryIndexes = input.readColumn(outgoingEdgeCount);
        outgoingGroupOffsets = input.readColumn(outgoingEdgeCount);
        groupStarts = input.readSection((shardCount + 1L) * Integer.BYTES);
        groupEdgeStarts = input.readSection((groupCount + 1L) * Integer.BYTES);
        incomingTargets = input.readSection((long) incomingEdgeCount * TARGET_BYTES);
        groupSourceIds = input.readColumn(groupCount);
        vertexIdOffsets = input.readColumn(vertexCount);
        firstContiguousId = vertexIdOffsets.isConstant() ? vertexIdOffsets.getLong(0) : -1;
        vertexAttributes = new Column[manifest.schema().vertexAttributes().size()];
        Arrays.setAll(vertexAttributes, _ -> input.readColumn(vertexCount));
        edgeAttributes = new Column[manifest.schema().edgeAttributes().size()];
        Arrays.setAll(edgeAttributes, _ -> input.readColumn(getEdgeIndexCount()));
        input.checkEnd();
    }

    /**
     * Validates every offset and index of {@code file} in one sequential pass. Does not compute its SHA-256.
     *
     * @throws InvalidInputException if the file is malformed or does not fit {@code manifest}
     */
    public static GraphShard open(GraphManifest manifest, int shard, MemorySegment file) {
        return openFile(manifest, shard, file, true);
    }

    /**
     * Validates only the header and the section sizes, in constant time, for a file whose SHA-256 has been verified. If
     * it is malformed nevertheless, accessors may throw or return any value.
     */
    public static GraphShard openWithoutScan(GraphManifest manifest, int shard, MemorySegment file) {
        return openFile(manifest, shard, file, false);
    }

    private static GraphShard openFile(GraphManifest manifest, int shard, MemorySegment file, boolean scansContent) {
        try {
            var graphShard = new GraphShard(manifest, shard, file);
            if (scansContent) {
                new ShardValidator(graphShard).validateShard(manifest.schema());
            }
            return graphShard;
        } catch (InvalidInputException exception) {
            throw new InvalidInputException(
                    "Invalid graph file " + GraphDirectory.getShardFileName(shard) + ": " + exception.getMessage(),
                    exception);
        }
    }

    public int getShardIndex() {
        return shard;
    }

    public int getShardCount() {
        return shardCount;
    }

    public int getVertexCount() {
        return vertexCount;
    }

    public int getLocalEdgeCount() {
        return localEdgeCount;
    }

    public int getIncomingEdgeCount() {
        return incomingEdgeCount;
    }

    public int getOutgoingEdgeCount() {
        return outgoingEdgeCount;
    }

    public int getEdgeIndexCount() {
        return localEdgeCount + incomingEdgeCount + outgoingEdgeCount;
    }

    int getBoundaryEntryCount() {
        return boundaryEntryCount;
    }

    public int getGroupCount() {
        return groupCount;
    }

    public long getVertexId(int vertex) {
        return (firstContiguousId >= 0 ? firstContiguousId : vertexIdOffsets.getLong(vertex)) + vertex;
    }

    /** Prefetches the ids of {@code vertices[start..end)}. */
    public void touchVertexIds(int[] vertices, int start, int end) {
        vertexIdOffsets.touchValues(vertices, start, end - start, 0);
    }

    /** Stores the ids of {@code vertices[0..count)} in {@code output}, from {@code outputStart}. */
    public void gatherVertexIds(int[] vertices, int count, long[] output, int outputStart) {
        touchVertexIds(vertices, 0, count);
        for (int position = 0; position < count; position++) {
            output[outputStart + position] = getVertexId(vertices[position]);
        }
    }

    /** Stores {@code getVertexId(v) - v} for every eighth vertex {@code v} in {@code firstVertex..endVertex-1}. */
    public void copyEveryEighthIdOffset(int firstVertex, int endVertex, long[] output) {
        vertexIdOffsets.copyEveryEighthValue(firstVertex, Math.ceilDiv(endVertex - firstVertex, 8), output);
    }

    /** Returns whether {@code getVertexId(v) == getVertexId(0) + v} for every vertex. */
    public boolean hasContiguousIds() {
        return vertexCount == 0 || getVertexId(vertexCount - 1) - getVertexId(0) == vertexCount - 1;
    }

    /** Returns the vertex with the user id {@code id}, or -1 if it is not in this shard. */
    public int findVertex(long id) {
        int low = 0;
        int high = vertexCount - 1;
        if (high < 0 || id < getVertexId(low) || id > getVertexId(high)) {
            return -1;
        }
        if (hasContiguousIds()) {
            return (int) (id - getVertexId(0));
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getVertexId(middle) < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return getVertexId(low) == id ? low : -1;
    }

    /** Returns the values of a vertex attribute, indexed by vertex. */
    public Column getVertexAttribute(int attributeIndex) {
        return vertexAttributes[attributeIndex];
    }

    /** Returns the values of an edge attribute, indexed by edge. */
    public Column getEdgeAttribute(int attributeIndex) {
        return edgeAttributes[attributeIndex];
    }

    int getEdgeAttributeCount() {
        return edgeAttributes.length;
    }

    /** Returns the number of signals in a broadcast of {@code vertex}. Reads only the vertex records. */
    public int getOutDegree(int vertex) {
        return getLocalDegree(vertex) + getOutgoingEdgeStart(vertex + 1) - getOutgoingEdgeStart(vertex);
    }

    public int getLocalDegree(int vertex) {
        return getLocalEdgeStart(vertex + 1) - getLocalEdgeStart(vertex);
    }

    /** Returns the number of boundary entries in the row of {@code vertex}. */
    public int getBoundaryDegree(int vertex) {
        return getBoundaryEntryStart(vertex + 1) - getBoundaryEntryStart(vertex);
    }

    /** Returns the edge of the first target in the row of {@code vertex}. */
    public int getLocalEdgeStart(int vertex) {
        return vertexRecords.getInt(vertex * VERTEX_RECORD_BYTES);
    }

    int getBoundaryEntryStart(int vertex) {
        return vertexRecords.getInt(vertex * VERTEX_RECORD_BYTES + ENTRY_START_OFFSET);
    }

    /** Returns the first outgoing cut edge of {@code vertex}. */
    public int getOutgoingEdgeStart(int vertex) {
        return localEdgeCount
                + incomingEdgeCount
                + vertexRecords.getInt(vertex * VERTEX_RECORD_BYTES + OUTGOING_START_OFFSET);
    }

    /** Stores the address of the record of each of {@code count} vertices from {@code vertices[first]}. */
    void locateRecords(int[] vertices, int first, int count, long[] addresses) {
        long address = vertexRecords.address();
        for (int row = 0; row < count; row++) {
            addresses[row] = address + Objects.checkIndex(vertices[first + row], vertexCount) * VERTEX_RECORD_BYTES;
        }
    }

    /** Returns all rows, little-endian and followed by at least 8 bytes of padding. */
    public MemorySegment getRows() {
        return rows.segment();
    }

    /** Returns the byte offset in {@link #getRows} of the local targets of {@code vertex}. */
    public long getRowOffset(int vertex) {
        return computeRowOffset(getLocalEdgeStart(vertex), getBoundaryEntryStart(vertex));
    }

    /** Returns the byte offset in {@link #getRows} of the boundary entries of {@code vertex}. */
    public long getBoundaryOffset(int vertex) {
        return computeRowOffset(getLocalEdgeStart(vertex + 1), getBoundaryEntryStart(vertex));
    }

    /** Returns the target vertex of local edge number {@code index} of the row at {@code rowOffset}. */
    public int getLocalTarget(long rowOffset, int index) {
        return rows.getInt(rowOffset + (long) index * TARGET_BYTES) & TARGET_MASK;
    }

    /**
     * For each vertex in {@code start..end-1}, stores the wrapping sum of the 64-bit values of a native array at its local targets.
     *
     * @param valueCount the array's length, a power of two from the vertex count to {@link #MAX_VERTEX_COUNT}
     */
    public void sumOverLocalTargets(int start, int end, long valuesAddress, int valueCount, long[] sums) {
        // Separate loops leave enough registers for the inner one.
        for (int vertex = start; vertex < end; vertex++) {
            long sizeBytes = Integer.toUnsignedLong(getLocalDegree(vertex)) * TARGET_BYTES;
            long offset = Objects.checkFromIndexSize(getRowOffset(vertex), sizeBytes, rows.maxOffset());
            sums[vertex - start] = (sizeBytes << Integer.SIZE) | offset;
        }
        long address = rows.address();
        for (int index = 0; index < end - start; index++) {
            long row = address + Integer.toUnsignedLong((int) sums[index]);
            sums[index] =
                    Section.sumIndexedValues(row, row + (sums[index] >>> Integer.SIZE), valuesAddress, valueCount - 1L);
        }
    }

    /** Returns the number of local edges of {@code vertex} whose target has its bit set in {@code bitmap}. */
    public int countLocalTargets(int vertex, long[] bitmap) {
        return rows.sumIndexedBits(getRowOffset(vertex), getLocalDegree(vertex), bitmap);
    }

    /** Returns a value for {@link #getDestinationShard} and {@link #getBoundaryIndex}. */
    public int getBoundaryEntry(long boundaryOffset, int index) {
        return rows.getInt(boundaryOffset + (long) index * BOUNDARY_ENTRY_BYTES);
    }

    /** Returns the number of low bits of a boundary entry that hold its destination shard. */
    public int getShardBits() {
        return shardBits;
    }

    public int getDestinationShard(int boundaryEntry) {
        return boundaryEntry & ((1 << shardBits) - 1);
    }

    public int getBoundaryIndex(int boundaryEntry) {
        return boundaryEntry >>> shardBits;
    }

    /** Returns the number of vertices of this shard with an edge into {@code destinationShard}. */
    public int getBoundaryListSize(int destinationShard) {
        return boundaryListSizes.getIntAtIndex(destinationShard);
    }

    /** Returns the user id of the target of an outgoing cut edge. */
    public long getOutgoingTargetId(int edge) {
        return outgoingTargetIds.getLong(getOutgoingIndex(edge));
    }

    /** Returns the index, among its source's boundary entries, of the entry that an outgoing cut edge belongs to. */
    public int getOutgoingEntryIndex(int edge) {
        return (int) outgoingEntryIndexes.getLong(getOutgoingIndex(edge));
    }

    /** Returns the offset of an outgoing cut edge within its group at the receiver. */
    public int getOutgoingGroupOffset(int edge) {
        return (int) outgoingGroupOffsets.getLong(getOutgoingIndex(edge));
    }

    /** Prefetches {@link #getOutgoingEntryIndex} and {@link #getOutgoingGroupOffset} of {@code edges[0..count)}. */
    public void touchOutgoingAddresses(int[] edges, int count) {
        outgoingEntryIndexes.touchValues(edges, 0, count, getOutgoingIndex(0));
        outgoingGroupOffsets.touchValues(edges, 0, count, getOutgoingIndex(0));
    }

    /** Stores the boundary entries of {@code count} outgoing cut {@code edges}, whose sources are {@code vertices} from {@code first}. */
    public void gatherBoundaryEntries(int[] vertices, int first, int[] edges, int count, long[] output) {
        Prefetcher prefetcher = Prefetcher.getCurrent();
        touchOutgoingAddresses(edges, count);
        locateRecords(vertices, first, count, output);
        prefetcher.touchShortRanges(output, count, RECORD_PAIR_BYTES);
        for (int index = 0; index < count; index++) {
            output[index] = rows.getAddress(getBoundaryOffset(vertices[first + index])
                    + (long) getOutgoingEntryIndex(edges[index]) * BOUNDARY_ENTRY_BYTES);
        }
        prefetcher.touchWords(output, count);
        for (int index = 0; index < count; index++) {
            output[index] = UnsafeApi.getInt(output[index]);
        }
    }

    /** Adds the first local edge of each of {@code count} {@code vertices} from {@code first} to {@code output}. */
    public void addLocalEdgeStarts(int[] vertices, int first, int count, int[] output) {
        Prefetcher prefetcher = Prefetcher.getCurrent();
        long[] addresses = prefetcher.reserveLines(count);
        locateRecords(vertices, first, count, addresses);
        prefetcher.touchWords(addresses, count);
        for (int index = 0; index < count; index++) {
            output[index] += UnsafeApi.getInt(addresses[index]);
        }
    }

    /** Returns the first group whose source is in {@code sourceShard}. */
    public int getGroupStart(int sourceShard) {
        return groupStarts.getIntAtIndex(sourceShard);
    }

    public long getGroupSourceId(int group) {
        return groupSourceIds.getLong(group);
    }

    /** Returns the first incoming cut edge of {@code group}. */
    public int getIncomingEdgeStart(int group) {
        return localEdgeCount + groupEdgeStarts.getIntAtIndex(group);
    }

    /** Returns the target vertex of an incoming cut edge. */
    public int getIncomingTarget(int edge) {
        return incomingTargets.getInt(getIncomingTargetOffset(edge)) & TARGET_MASK;
    }

    long getIncomingTargetOffset(int edge) {
        return (long) (edge - localEdgeCount) * TARGET_BYTES;
    }

    private int getOutgoingIndex(int edge) {
        return edge - localEdgeCount - incomingEdgeCount;
    }

    static long computeRowOffset(int targetCount, int entryCount) {
        return (long) targetCount * TARGET_BYTES + (long) entryCount * BOUNDARY_ENTRY_BYTES;
    }
}
