package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.EventProgram.THRESHOLD_INDEX;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.WordList;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.Objects;

/**
 * The part of a batch after that of {@link AttemptBatches}. It starts with the number of attempts with a payload, as a varint,
 * and the other signal types follow them. They ascend by sender and edge. Each starts with a varint: four times the difference from the
 * previous sender's boundary index, plus 2 if it may succeed, plus 1 if its offset in its group is not 0. Only one that may succeed continues:
 * with that offset as a varint if it is not 0, the high half of the first word, varints of the low half and of the second word, and
 * the threshold. One instance serves a thread.
 */
final class DetailedBatches {
    private static final int RETAINED_BYTES = 1 << 20;
    private static final int OFFSET_FLAG = 1;
    private static final int PAYLOAD_FLAG = 2;
    private static final int FLAG_BITS = 2;

    private final ByteWriter output = new ByteWriter();
    private final WordList order = new WordList();
    private final BatchSet.Builder builder = new BatchSet.Builder();
    private int decodedCount;

    static long encodeAddress(int boundaryEntry, int groupOffset) {
        return ((long) groupOffset << Integer.SIZE) | Integer.toUnsignedLong(boundaryEntry);
    }

    /** Encodes {@code attempts}, which ascend by edge index, and whose keys are addresses. */
    BatchSet encodeAttempts(GraphShard graph, AttemptList attempts) {
        int count = attempts.getSize();
        long[] sorted = order.resize(count);
        for (int index = 0; index < count; index++) {
            sorted[index] = ((long) graph.getDestinationShard((int) attempts.getKey(index)) << Integer.SIZE) | index;
        }
        Arrays.sort(sorted, 0, count);
        clearOutput();
        for (int start = 0, end = 0; start < count; start = end) {
            int shard = Objects.checkIndex((int) (sorted[start] >>> Integer.SIZE), graph.getShardCount());
            while (end < count && sorted[end] >>> Integer.SIZE == shard) {
                end++;
            }
            writeAttempts(graph, attempts, sorted, start, end);
            builder.endBatch(shard, output.getSizeBytes());
        }
        return builder.build(output.copyBytes());
    }

    /**
     * Replaces the content of {@code attempts} with those that may succeed, and returns the rest of the batches. A key has the
     * sender's group and the edge's offset in it.
     */
    BatchSet decodeAttempts(GraphShard graph, BatchSet batches, AttemptList attempts) {
        int[] offsets = batches.offsets();
        clearOutput();
        attempts.clear();
        decodedCount = 0;
        for (int index = 0; index < batches.getBatchCount(); index++) {
            int shard = batches.peers()[index];
            var input = new ByteReader(batches.data(), offsets[index], offsets[index + 1]);
            readAttempts(input, graph.getGroupStart(shard), graph.getGroupStart(shard + 1), attempts);
            output.writeBytes(batches.data(), offsets[index + 1] - input.getRemainingBytes(), offsets[index + 1]);
            builder.endBatch(shard, output.getSizeBytes());
        }
        return builder.build(output.copyBytes());
    }

    /** Returns the number of all attempts in the last decoded batches. */
    int getDecodedCount() {
        return decodedCount;
    }

    private void clearOutput() {
        output.clear(RETAINED_BYTES);
        builder.clear();
    }

    private void writeAttempts(GraphShard graph, AttemptList attempts, long[] sorted, int start, int end) {
        output.writeVarint(end - start);
        int previous = 0;
        for (int position = start; position < end; position++) {
            int index = (int) sorted[position];
            long address = attempts.getKey(index);
            int sender = graph.getBoundaryIndex((int) address);
            int offset = (int) (address >>> Integer.SIZE);
            long firstWord = attempts.getWord(index, 0);
            long code = ((long) (sender - previous) << FLAG_BITS) + (offset == 0 ? 0 : OFFSET_FLAG);
            previous = sender;
            if (firstWord == 0) {
                output.writeVarint(code);
                continue;
            }
            output.writeVarint(code + PAYLOAD_FLAG);
            if (offset != 0) {
                output.writeVarint(offset);
            }
            output.writeFixed(firstWord >>> Integer.SIZE, Integer.BYTES);
            output.writeVarint(Integer.toUnsignedLong((int) firstWord));
            output.writeVarint(attempts.getWord(index, 1));
            output.writeFixed(attempts.getWord(index, THRESHOLD_INDEX), Long.BYTES);
        }
    }

    private void readAttempts(ByteReader input, int firstGroup, int endGroup, AttemptList attempts) {
        int count = input.readCount(input.getRemainingBytes());
        decodedCount += count;
        long group = firstGroup;
        for (int index = 0; index < count; index++) {
            long code = input.readVarint();
            group += code >>> FLAG_BITS;
            ByteReader.checkFormat(group < endGroup, "an attempt names a sender outside the boundary list");
            if ((code & PAYLOAD_FLAG) != 0) {
                attempts.append(
                        DetailedDelivery.encodeEnds((int) group, (code & OFFSET_FLAG) == 0 ? 0 : input.readCount()),
                        (input.readFixed(Integer.BYTES) << Integer.SIZE) | input.readVarint(),
                        input.readVarint(),
                        input.readFixed(Long.BYTES));
            }
        }
    }
}
