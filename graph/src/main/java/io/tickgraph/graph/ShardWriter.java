package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;
import static io.tickgraph.graph.InputChecks.checkRange;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Objects;

/**
 * Collects one shard's vertices and edges and writes its file. The bytes do not depend on the order of the calls.
 *
 * <p>Add each input row once to the writer of each shard that contains one of its endpoints; the writer derives the
 * reverse direction of an undirected edge. Attribute values are raw (see {@link AttributeType}), in schema order, and
 * are copied. The heap holds about 24 bytes per local row, 40 per cut row and 8 per attribute value. Not thread-safe.
 */
public final class ShardWriter {
    private final GraphSchema schema;
    private final int shard;
    private final int shardCount;
    private final long[] vertexIds;
    private final long[][] vertexValues;
    private final LocalEdges localEdges;
    private final CutEdges outgoingEdges;
    private final CutEdges incomingEdges;
    private int edgeIndexCount;

    /** Starts a shard whose vertex {@code v} has the user id {@code vertexIds[v]}; ids must be strictly ascending. */
    public ShardWriter(GraphSchema schema, int shard, int shardCount, long[] vertexIds) {
        checkRange("The shard count", shardCount, 1, GraphManifest.MAX_SHARD_COUNT);
        checkInput(
                vertexIds.length <= GraphShard.MAX_VERTEX_COUNT,
                "Shard %d has %d vertices, but the limit is %d. Use more shards.",
                shard,
                vertexIds.length,
                GraphShard.MAX_VERTEX_COUNT);
        for (int vertex = 0; vertex < vertexIds.length; vertex++) {
            if (vertexIds[vertex] <= (vertex == 0 ? -1 : vertexIds[vertex - 1])) {
                throw new IllegalArgumentException(
                        "vertexIds[" + vertex + "]=" + vertexIds[vertex] + " is negative or not ascending");
            }
        }
        this.schema = schema;
        this.shard = Objects.checkIndex(shard, shardCount);
        this.shardCount = shardCount;
        this.vertexIds = vertexIds.clone();
        vertexValues = new long[schema.vertexAttributes().size()][vertexIds.length];
        localEdges = new LocalEdges(schema);
        outgoingEdges = new CutEdges(schema);
        incomingEdges = schema.directed() ? new CutEdges(schema) : outgoingEdges;
    }

    /** Sets a raw attribute value; the default is 0. */
    public void setVertexAttribute(int attributeIndex, int vertex, long value) {
        vertexValues[attributeIndex][vertex] = value;
    }

    /** Allocates space for {@code rowCount} local edges at once. Optional. */
    public void reserveLocalEdges(int rowCount) {
        localEdges.reserveRows(rowCount);
    }

    /** Adds an edge by user ids, at the cost of a binary search per endpoint in this shard. */
    public void addEdge(long sourceId, int sourceShard, long targetId, int targetShard, long... attributeValues) {
        if (sourceShard != shard) {
            addIncomingEdge(sourceId, sourceShard, getVertex(targetId), attributeValues);
        } else if (targetShard != shard) {
            addOutgoingEdge(getVertex(sourceId), targetId, targetShard, attributeValues);
        } else {
            addLocalEdge(getVertex(sourceId), getVertex(targetId), attributeValues);
        }
    }

    public void addLocalEdge(int sourceVertex, int targetVertex, long... attributeValues) {
        countEdgeIndexes(schema.directed() || sourceVertex == targetVertex ? 1 : 2);
        localEdges.addRow(
                Objects.checkIndex(sourceVertex, vertexIds.length),
                Objects.checkIndex(targetVertex, vertexIds.length),
                attributeValues);
    }

    /** Adds a cut edge from this shard. In an undirected graph this equals {@link #addIncomingEdge}: call only one. */
    public void addOutgoingEdge(int sourceVertex, long targetId, int targetShard, long... attributeValues) {
        addCutEdge(outgoingEdges, sourceVertex, targetId, targetShard, attributeValues);
    }

    /** Adds a cut edge into this shard. */
    public void addIncomingEdge(long sourceId, int sourceShard, int targetVertex, long... attributeValues) {
        addCutEdge(incomingEdges, targetVertex, sourceId, sourceShard, attributeValues);
    }

    /** Writes the shard file. Buffers internally; flushes {@code stream} and leaves it open. */
    public ShardStatistics writeTo(OutputStream stream) throws IOException {
        int vertexCount = vertexIds.length;
        LocalEdges.Adjacency local = localEdges.buildAdjacency(vertexCount, schema.directed());
        var outgoing = new OutgoingIndex(outgoingEdges, vertexCount, shardCount);
        var incoming = new IncomingIndex(incomingEdges, shardCount);

        var output = new SectionOutput(stream);
        output.writeLong(ShardFormat.MAGIC);
        output.writeIntSection(
                ShardFormat.VERSION,
                shard,
                shardCount,
                vertexCount,
                local.entries().length,
                incomingEdges.getRowCount(),
                outgoingEdges.getRowCount(),
                outgoing.getEntryStart(vertexCount),
                incoming.getGroupCount());
        writeVertexRecords(output, local, outgoing);
        writeRows(output, local, outgoing);
        outgoing.writeSections(output);
        incoming.writeSections(output);
        output.writeColumn(vertexCount, vertex -> vertexIds[vertex] - vertex);
        for (long[] column : vertexValues) {
            output.writeColumn(vertexCount, vertex -> column[vertex]);
        }
        for (int attribute = 0; attribute < schema.edgeAttributes().size(); attribute++) {
            writeEdgeAttribute(output, attribute, local, incoming, outgoing);
        }

        var statistics = new StatisticsAccumulator(shard, schema.directed(), vertexIds, vertexValues);
        statistics.addLocalEdges(localEdges);
        statistics.addOutgoingEdges(outgoingEdges);
        statistics.addIncomingEdges(incomingEdges);
        return statistics.buildStatistics(output.finishFile(), output.getSizeBytes());
    }

    private void writeVertexRecords(SectionOutput output, LocalEdges.Adjacency local, OutgoingIndex outgoing)
            throws IOException {
        for (int vertex = 0; vertex <= vertexIds.length; vertex++) {
            output.writeInt(local.starts()[vertex]);
            output.writeInt(outgoing.getEntryStart(vertex));
            output.writeInt(outgoing.getEdgeStart(vertex));
        }
        output.endSection();
    }

    private void writeRows(SectionOutput output, LocalEdges.Adjacency local, OutgoingIndex outgoing)
            throws IOException {
        for (int vertex = 0; vertex < vertexIds.length; vertex++) {
            for (int edge = local.starts()[vertex]; edge < local.starts()[vertex + 1]; edge++) {
                output.writeBytes(local.getTarget(edge), GraphShard.TARGET_BYTES);
            }
            for (int entry = outgoing.getEntryStart(vertex); entry < outgoing.getEntryStart(vertex + 1); entry++) {
                output.writeInt(outgoing.getEntry(entry));
            }
        }
        output.endSection();
    }

    private void writeEdgeAttribute(
            SectionOutput output,
            int attribute,
            LocalEdges.Adjacency local,
            IncomingIndex incoming,
            OutgoingIndex outgoing)
            throws IOException {
        int localEnd = local.entries().length;
        int incomingEnd = localEnd + incomingEdges.getRowCount();
        output.writeColumn(edgeIndexCount, edge -> {
            if (edge < localEnd) {
                return localEdges.values().getValue(attribute, local.getRow(edge));
            }
            return edge < incomingEnd
                    ? incomingEdges.values().getValue(attribute, incoming.getRow(edge - localEnd))
                    : outgoingEdges.values().getValue(attribute, outgoing.getRow(edge - incomingEnd));
        });
    }

    private void addCutEdge(CutEdges edges, int vertex, long remoteId, int remoteShard, long[] attributeValues) {
        if (Objects.checkIndex(remoteShard, shardCount) == shard || remoteId < 0) {
            throw new IllegalArgumentException(
                    "Invalid cut edge of shard=" + shard + ": remoteShard=" + remoteShard + ", remoteId=" + remoteId);
        }
        countEdgeIndexes(schema.directed() ? 1 : 2);
        edges.addRow(Objects.checkIndex(vertex, vertexIds.length), remoteShard, remoteId, attributeValues);
    }

    private void countEdgeIndexes(int count) {
        if (edgeIndexCount + count > GraphShard.MAX_EDGE_COUNT) {
            throw new InvalidInputException("Shard " + shard + " exceeds the limit of " + GraphShard.MAX_EDGE_COUNT
                    + " directed edges. Use more shards.");
        }
        edgeIndexCount += count;
    }

    private int getVertex(long id) {
        int vertex = Arrays.binarySearch(vertexIds, id);
        if (vertex < 0) {
            throw new IllegalArgumentException("Vertex id=" + id + " is not in shard=" + shard);
        }
        return vertex;
    }
}
