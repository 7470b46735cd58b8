package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.graph.GraphShard;

/** Decodes the records of one signal type's sections (see {@link SectionKind}) and checks their indexes. */
final class SectionReader {
    private final SignalType type;
    private final GraphShard graph;

    SectionReader(SignalType type, GraphShard graph) {
        this.type = type;
        this.graph = graph;
    }

    /** Reads a record count and the senders in {@code encoding}, and appends their ascending groups to {@code groups}. */
    void appendSenders(int encoding, ByteReader input, int sourceShard, IndexList groups) {
        int firstGroup = graph.getGroupStart(sourceShard);
        int groupCount = getGroupCount(sourceShard);
        int first = groups.getSize();
        int end = first + input.readCount(groupCount);
        if (encoding == SectionKind.GAPS) {
            input.readGaps(firstGroup, groupCount, groups.resize(end), first, end);
        } else if (encoding == SectionKind.BITMAP) {
            for (int offset = 0; offset < groupCount; offset += Long.SIZE) {
                groups.appendBits(firstGroup + offset, input.readFixed(Long.BYTES));
            }
            ByteReader.checkFormat(
                    end > first && groups.getSize() == end && groups.getValues()[end - 1] < firstGroup + groupCount,
                    "a bitmap does not match its boundary list");
        } else {
            int[] values = groups.resize(end);
            for (int position = first; position < end; position++) {
                values[position] = firstGroup - first + position;
            }
        }
    }

    /** Replaces the rows of {@code batch} with one partial result, and returns the number of broadcasts in it. */
    int readPartialResult(ByteReader input, int sourceShard, EdgeBatch batch) {
        batch.resetRows(true, 1, type.wordCount());
        batch.appendSources(new int[] {readGroup(input, sourceShard)}, 0, 1);
        int multiplicity = input.readCount(getGroupCount(sourceShard));
        input.readWords(batch.words, 0, type.wordCount());
        return multiplicity;
    }

    /** Appends the edge of a per-edge signal to {@code batch}, and returns its row. */
    int readIncomingEdge(ByteReader input, int sourceShard, EdgeBatch batch) {
        int group = readGroup(input, sourceShard);
        int firstEdge = graph.getIncomingEdgeStart(group);
        int offset = input.readCount(graph.getIncomingEdgeStart(group + 1) - firstEdge - 1);
        return batch.appendEdge(group, graph.getIncomingTarget(firstEdge + offset));
    }

    private int readGroup(ByteReader input, int sourceShard) {
        return graph.getGroupStart(sourceShard) + input.readCount(getGroupCount(sourceShard) - 1);
    }

    private int getGroupCount(int sourceShard) {
        return graph.getGroupStart(sourceShard + 1) - graph.getGroupStart(sourceShard);
    }
}
