package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.graph.GraphShard;

/** Decodes the records of one signal type's sections (see {@link SectionKind}) and checks their indexes. */
final class SectionReader {
    private final SignalType type;
    private final PayloadFormat format;
    private final GraphShard graph;

    SectionReader(SignalType type, GraphShard graph) {
        this.type = type;
        this.graph = graph;
        format = new PayloadFormat(type);
    }

    /**
     * Reads a record count and the senders in {@code encoding}, and stores their ascending groups in {@code groups}.
     */
    void readSenders(int encoding, ByteReader input, int sourceShard, IndexList groups) {
        int firstGroup = graph.getGroupStart(sourceShard);
        int groupCount = getGroupCount(sourceShard);
        int senderCount = input.readCount(groupCount);
        if (encoding == SectionKind.BITMAP) {
            groups.resize(0);
            for (int offset = 0; offset < groupCount; offset += Long.SIZE) {
                groups.appendBits(firstGroup + offset, input.readFixed(Long.BYTES));
            }
            ByteReader.checkFormat(
                    senderCount > 0
                            && groups.getSize() == senderCount
                            && groups.getValues()[senderCount - 1] < firstGroup + groupCount,
                    "a bitmap does not match its boundary list");
            return;
        }
        int[] values = groups.resize(senderCount);
        if (encoding == SectionKind.GAPS) {
            input.readGaps(firstGroup, groupCount, values, senderCount);
            return;
        }
        for (int position = 0; position < senderCount; position++) {
            values[position] = firstGroup + position;
        }
    }

    /** Reads the payloads of {@code rowCount} rows of {@code batch} from {@code firstRow}. */
    void readPayloads(ByteReader input, EdgeBatch batch, int firstRow, int rowCount) {
        int wordCount = format.getWordCount();
        if (type.payloadBytes() % Long.BYTES == 0) {
            input.readWords(batch.words, firstRow * wordCount, rowCount * wordCount);
            return;
        }
        int word = 0;
        for (int position = firstRow * wordCount; position < (firstRow + rowCount) * wordCount; position++) {
            batch.words[position] = input.readFixed(format.getWordBytes(word));
            word = word + 1 == wordCount ? 0 : word + 1;
        }
    }

    /** Appends one per-edge signal to {@code batch}. */
    void readEdgeRecord(ByteReader input, int sourceShard, EdgeBatch batch) {
        int row = batch.remote ? readIncomingEdge(input, sourceShard, batch) : readLocalEdge(input, batch);
        readPayloads(input, batch, row, 1);
    }

    /** Replaces the rows of {@code batch} with one partial result, and returns the number of broadcasts in it. */
    int readPartialResult(ByteReader input, int sourceShard, EdgeBatch batch) {
        batch.resetRows(true, 1, type.wordCount());
        batch.appendSources(new int[] {readGroup(input, sourceShard)}, 0, 1);
        int multiplicity = input.readCount(getGroupCount(sourceShard));
        input.readWords(batch.words, 0, type.wordCount());
        return multiplicity;
    }

    private int readIncomingEdge(ByteReader input, int sourceShard, EdgeBatch batch) {
        int group = readGroup(input, sourceShard);
        int firstEdge = graph.getIncomingEdgeStart(group);
        int offset = input.readCount(graph.getIncomingEdgeStart(group + 1) - firstEdge - 1);
        return batch.appendEdge(group, graph.getIncomingTarget(firstEdge + offset));
    }

    private int readLocalEdge(ByteReader input, EdgeBatch batch) {
        int vertex = input.readCount(graph.getVertexCount() - 1);
        int offset = input.readCount(graph.getLocalDegree(vertex) - 1);
        return batch.appendEdge(vertex, graph.getLocalTarget(graph.getRowOffset(vertex), offset));
    }

    private int readGroup(ByteReader input, int sourceShard) {
        return graph.getGroupStart(sourceShard) + input.readCount(getGroupCount(sourceShard) - 1);
    }

    private int getGroupCount(int sourceShard) {
        return graph.getGroupStart(sourceShard + 1) - graph.getGroupStart(sourceShard);
    }
}
