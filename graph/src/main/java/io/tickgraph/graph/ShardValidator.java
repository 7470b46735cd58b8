package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkEqual;
import static io.tickgraph.graph.InputChecks.checkRange;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Checks the ranges and the ordering that {@link GraphShard} documents. Offsets are checked before they are used. */
final class ShardValidator {
    private final GraphShard shard;
    private final int vertexCount;
    private final int shardCount;
    private final int[] boundaryListSizes;

    ShardValidator(GraphShard shard) {
        this.shard = shard;
        vertexCount = shard.getVertexCount();
        shardCount = shard.getShardCount();
        boundaryListSizes = new int[shardCount];
    }

    void validateShard(GraphSchema schema) {
        int localEnd = shard.getLocalEdgeCount();
        int incomingEnd = localEnd + shard.getIncomingEdgeCount();
        checkOffsets("a local edge offset", shard::getLocalEdgeStart, vertexCount, 0, localEnd);
        checkOffsets("a boundary offset", shard::getBoundaryEntryStart, vertexCount, 0, shard.getBoundaryEntryCount());
        checkOffsets(
                "an outgoing edge offset",
                shard::getOutgoingEdgeStart,
                vertexCount,
                incomingEnd,
                shard.getEdgeIndexCount());
        checkOffsets("a shard's first group", shard::getGroupStart, shardCount, 0, shard.getGroupCount());
        checkOffsets(
                "an incoming edge offset", shard::getIncomingEdgeStart, shard.getGroupCount(), localEnd, incomingEnd);
        checkVertices();
        for (int peer = 0; peer < shardCount; peer++) {
            checkEqual("a boundary list size", shard.getBoundaryListSize(peer), boundaryListSizes[peer]);
            checkGroups(peer);
        }
        int self = shard.getShardIndex();
        checkEqual("the size of the shard's boundary list to itself", boundaryListSizes[self], 0);
        checkEqual("the shard's group count from itself", shard.getGroupStart(self + 1) - shard.getGroupStart(self), 0);
        checkCategories(schema.vertexAttributes(), shard::getVertexAttribute, vertexCount);
        checkCategories(schema.edgeAttributes(), shard::getEdgeAttribute, shard.getEdgeIndexCount());
    }

    private static void checkOffsets(String name, IntUnaryOperator offsets, int count, int first, int last) {
        int previous = offsets.applyAsInt(0);
        checkEqual(name, previous, first);
        for (int index = 1; index <= count; index++) {
            int offset = offsets.applyAsInt(index);
            checkRange(name, offset, previous, last);
            previous = offset;
        }
        checkEqual(name, previous, last);
    }

    private void checkVertices() {
        long previousId = -1;
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            long id = shard.getVertexId(vertex);
            checkAscendingId(id, previousId);
            previousId = id;
            checkLocalTargets(vertex);
            checkBoundaryEntries(vertex);
            checkOutgoingEdges(vertex);
        }
    }

    private static void checkAscendingId(long id, long previousId) {
        checkRange("a vertex id", id, 0, Long.MAX_VALUE);
        checkRange("a vertex id in an ascending list", previousId, -1, id - 1);
    }

    private void checkLocalTargets(int vertex) {
        long rowOffset = shard.getRowOffset(vertex);
        int degree = shard.getLocalDegree(vertex);
        int previous = 0;
        for (int index = 0; index < degree; index++) {
            int target = shard.getLocalTarget(rowOffset, index);
            checkRange("a local edge's target", target, previous, vertexCount - 1);
            previous = target;
        }
    }

    private void checkBoundaryEntries(int vertex) {
        long boundaryOffset = shard.getBoundaryOffset(vertex);
        int entryCount = shard.getBoundaryDegree(vertex);
        int previous = -1;
        for (int index = 0; index < entryCount; index++) {
            int entry = shard.getBoundaryEntry(boundaryOffset, index);
            int destination = shard.getDestinationShard(entry);
            checkRange("a destination shard", destination, previous + 1, shardCount - 1);
            checkEqual("a boundary index", shard.getBoundaryIndex(entry), boundaryListSizes[destination]++);
            previous = destination;
        }
    }

    private void checkOutgoingEdges(int vertex) {
        int start = shard.getOutgoingEdgeStart(vertex);
        int end = shard.getOutgoingEdgeStart(vertex + 1);
        int entryCount = shard.getBoundaryDegree(vertex);
        checkRange("a vertex's boundary entry count", entryCount, 0, end - start);
        long previousId = 0;
        for (int edge = start; edge < end; edge++) {
            long targetId = shard.getOutgoingTargetId(edge);
            checkRange("an outgoing edge's target id", targetId, previousId, Long.MAX_VALUE);
            checkRange("an outgoing edge's entry index", shard.getOutgoingEntryIndex(edge), 0, entryCount - 1);
            checkRange("an outgoing edge's group offset", shard.getOutgoingGroupOffset(edge), 0, edge - start);
            previousId = targetId;
        }
    }

    private void checkGroups(int sourceShard) {
        long previousId = -1;
        int end = shard.getGroupStart(sourceShard + 1);
        for (int group = shard.getGroupStart(sourceShard); group < end; group++) {
            long sourceId = shard.getGroupSourceId(group);
            checkAscendingId(sourceId, previousId);
            previousId = sourceId;
            checkIncomingTargets(shard.getIncomingEdgeStart(group), shard.getIncomingEdgeStart(group + 1));
        }
    }

    private void checkIncomingTargets(int start, int end) {
        checkRange("a group's edge count", end - start, 1, GraphShard.MAX_EDGE_COUNT);
        int previous = 0;
        for (int edge = start; edge < end; edge++) {
            int target = shard.getIncomingTarget(edge);
            checkRange("an incoming edge's target", target, previous, vertexCount - 1);
            previous = target;
        }
    }

    private static void checkCategories(List<Attribute> attributes, IntFunction<Column> columns, int count) {
        for (int index = 0; index < attributes.size(); index++) {
            Attribute attribute = attributes.get(index);
            if (attribute.type() == AttributeType.CATEGORICAL) {
                String name = "a category code of attribute '" + attribute.name() + "'";
                columns.apply(index)
                        .checkValues(name, count, attribute.categories().size() - 1);
            }
        }
    }
}
