package io.tickgraph.engine.kernel;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;

/**
 * The batches of a shard with a kernel. A batch starts with the number of its attempts without payload, as a varint. They
 * follow in ascending order of sender and edge. Each is a varint with twice the difference from the previous sender's
 * boundary index, plus 1 if a varint with the edge's offset in its group follows; otherwise that is 0. The rest of the batch
 * has the sections of the model's other signal types. One instance serves a thread.
 */
final class AttemptBatches {
    private static final int OFFSET_BITS = 31;
    private static final int RETAINED_BYTES = 1 << 20;
    private static final int MAX_INSERTION_SORT_COUNT = 24;

    /** With more shards per attempt, sorting all attempts costs less than a pass over the shards. */
    private static final int MIN_SHARDS_PER_SORTED_ATTEMPT = 8;

    private final ByteWriter output = new ByteWriter();
    private final IndexList groupOffsets = new IndexList();
    private final IndexList ends = new IndexList();
    private final BatchSet.Builder builder = new BatchSet.Builder();
    private long[] sorted = LongArrays.EMPTY_ARRAY;

    /** Returns the address of a cut edge. Addresses ascend by destination shard, boundary index and offset. */
    static long encodeAddress(GraphShard graph, int boundaryEntry, int groupOffset) {
        return (Integer.toUnsignedLong(Integer.rotateRight(boundaryEntry, graph.getShardBits())) << OFFSET_BITS)
                | groupOffset;
    }

    /** Encodes attempts in any order, whose bytes do not depend on it. */
    BatchSet encodeAttempts(GraphShard graph, long[] addresses, int count) {
        int shardCount = graph.getShardCount();
        int shardShift = OFFSET_BITS + Integer.SIZE - graph.getShardBits();
        clearOutput();
        if (count < shardCount / MIN_SHARDS_PER_SORTED_ATTEMPT) {
            sorted = LongArrays.grow(sorted, count, 0);
            System.arraycopy(addresses, 0, sorted, 0, count);
            sortRange(0, count);
            for (int start = 0, end = 0; start < count; start = end) {
                int shard = Objects.checkIndex((int) (sorted[start] >>> shardShift), shardCount);
                while (end < count && sorted[end] >>> shardShift == shard) {
                    end++;
                }
                writeBatch(shard, shardShift, start, end);
            }
        } else {
            int[] shardEnds = groupByShard(addresses, count, shardCount, shardShift);
            for (int shard = 0, start = 0; shard < shardCount; start = shardEnds[shard++]) {
                if (start < shardEnds[shard]) {
                    sortRange(start, shardEnds[shard]);
                    writeBatch(shard, shardShift, start, shardEnds[shard]);
                }
            }
        }
        return builder.build(output.copyBytes());
    }

    /** Appends each batch of {@code others} to that of {@code attempts}. */
    BatchSet joinBatches(BatchSet attempts, BatchSet others) {
        if (others.data().length == 0) {
            return attempts;
        }
        clearOutput();
        int attemptIndex = 0;
        for (int index = 0; index < others.getBatchCount(); index++) {
            int shard = others.peers()[index];
            while (attemptIndex < attempts.getBatchCount() && attempts.peers()[attemptIndex] < shard) {
                finishBatch(attempts, attemptIndex++);
            }
            if (attemptIndex < attempts.getBatchCount() && attempts.peers()[attemptIndex] == shard) {
                output.writeBytes(
                        attempts.data(), attempts.offsets()[attemptIndex], attempts.offsets()[attemptIndex + 1]);
                attemptIndex++;
            } else {
                output.writeVarint(0);
            }
            finishBatch(others, index);
        }
        while (attemptIndex < attempts.getBatchCount()) {
            finishBatch(attempts, attemptIndex++);
        }
        return builder.build(output.copyBytes());
    }

    /** Replaces the content of {@code targets} with the recipient of each attempt, and returns the rest of the batches. */
    BatchSet decodeAttempts(GraphShard graph, BatchSet batches, IndexList targets) {
        int[] offsets = batches.offsets();
        clearOutput();
        targets.resize(0);
        for (int index = 0; index < batches.getBatchCount(); index++) {
            int shard = batches.peers()[index];
            var input = new ByteReader(batches.data(), offsets[index], offsets[index + 1]);
            readAttempts(input, graph.getGroupStart(shard), graph.getGroupStart(shard + 1), targets);
            if (input.getRemainingBytes() > 0) {
                output.writeBytes(batches.data(), offsets[index + 1] - input.getRemainingBytes(), offsets[index + 1]);
                builder.endBatch(shard, output.getSizeBytes());
            }
        }
        resolveGroups(graph, targets.getValues(), groupOffsets.getValues(), targets.getSize());
        return builder.build(output.copyBytes());
    }

    private void clearOutput() {
        output.clear(RETAINED_BYTES);
        builder.clear();
    }

    private void writeBatch(int shard, int shardShift, int start, int end) {
        writeAttempts(start, end, (long) shard << shardShift);
        builder.endBatch(shard, output.getSizeBytes());
    }

    /** Appends the batch at {@code index}, and ends the output's batch for the same shard. */
    private void finishBatch(BatchSet batches, int index) {
        output.writeBytes(batches.data(), batches.offsets()[index], batches.offsets()[index + 1]);
        builder.endBatch(batches.peers()[index], output.getSizeBytes());
    }

    /** Fills {@link #sorted}, and returns the end of each shard's addresses in it. */
    private int[] groupByShard(long[] addresses, int count, int shardCount, int shardShift) {
        int[] positions = ends.resize(shardCount + 1);
        Arrays.fill(positions, 0, shardCount + 1, 0);
        for (int index = 0; index < count; index++) {
            positions[Objects.checkIndex((int) (addresses[index] >>> shardShift), shardCount) + 1]++;
        }
        for (int shard = 0; shard < shardCount; shard++) {
            positions[shard + 1] += positions[shard];
        }
        sorted = LongArrays.grow(sorted, count, 0);
        for (int index = 0; index < count; index++) {
            sorted[positions[(int) (addresses[index] >>> shardShift)]++] = addresses[index];
        }
        return positions;
    }

    private void sortRange(int start, int end) {
        if (end - start > MAX_INSERTION_SORT_COUNT) {
            Arrays.sort(sorted, start, end);
            return;
        }
        for (int index = start + 1; index < end; index++) {
            // Each step carries the larger value on, without a branch.
            long value = sorted[index];
            for (int other = start; other < index; other++) {
                long current = sorted[other];
                sorted[other] = Math.min(current, value);
                value = Math.max(current, value);
            }
            sorted[index] = value;
        }
    }

    private void writeAttempts(int start, int end, long firstAddress) {
        output.writeVarint(end - start);
        long previous = firstAddress >>> OFFSET_BITS;
        for (int index = start; index < end; index++) {
            long sender = sorted[index] >>> OFFSET_BITS;
            int offset = (int) sorted[index] & Integer.MAX_VALUE;
            output.writeVarint(2 * (sender - previous) + Integer.signum(offset));
            if (offset != 0) {
                output.writeVarint(offset);
            }
            previous = sender;
        }
    }

    /** Appends the group of each attempt to {@code groups}, and its offset to {@link #groupOffsets}. */
    private void readAttempts(ByteReader input, int firstGroup, int endGroup, IndexList groups) {
        int start = groups.getSize();
        int end = start + input.readCount(input.getRemainingBytes());
        int[] values = groups.resize(end);
        int[] offsets = groupOffsets.resize(end);
        long group = firstGroup;
        for (int index = start; index < end; index++) {
            int code = input.readCount();
            group += code >>> 1;
            values[index] = (int) group;
            offsets[index] = (code & 1) == 0 ? 0 : input.readCount();
        }
        ByteReader.checkFormat(start == end || group < endGroup, "an attempt names a sender outside the boundary list");
    }

    /** Replaces groups with targets. Each loop has one cache miss per attempt, and they overlap. */
    static void resolveGroups(GraphShard graph, int[] values, int[] offsets, int count) {
        for (int index = 0; index < count; index++) {
            int firstEdge = graph.getIncomingEdgeStart(values[index]);
            values[index] = firstEdge
                    + Objects.checkIndex(offsets[index], graph.getIncomingEdgeStart(values[index] + 1) - firstEdge);
        }
        for (int index = 0; index < count; index++) {
            values[index] = graph.getIncomingTarget(values[index]);
        }
    }
}
