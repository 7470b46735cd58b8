package io.tickgraph.benchmarks;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphShard;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Compares encodings of local edges on one thread, with 6% of the vertices broadcasting. Argument: GRAPH. */
public final class RowLayoutBenchmark {
    private static final int BATCH_SIZE = 64;
    private static final int ROUND_COUNT = 15;
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** A constant segment over the whole address space, whose scope and bounds the JIT compiler folds. */
    @SuppressWarnings("restricted")
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private enum Layout {
        HEAP_4_BYTES,
        NATIVE_4_BYTES,
        MAPPED_3_BYTES,
        GATHERED_3_BYTES,
        ADDRESSED_3_BYTES,
        ADDRESSED_4_BYTES
    }

    private record Rows(
            GraphShard shard, int[] starts, int[] targets, MemorySegment nativeTargets, byte[] counts, byte[] buffer) {}

    private RowLayoutBenchmark() {}

    public static void main(String[] arguments) {
        try (Graph graph = Graph.open(Path.of(arguments[0]))) {
            List<Rows> shards =
                    graph.getShards().stream().map(RowLayoutBenchmark::copyRows).toList();
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (Layout layout : Layout.values()) {
                    measureRound(layout, shards, new SplittableRandom(round));
                }
            }
        }
    }

    private static Rows copyRows(GraphShard shard) {
        int[] starts = IntStream.rangeClosed(0, shard.getVertexCount())
                .map(shard::getLocalEdgeStart)
                .toArray();
        int[] targets = new int[shard.getLocalEdgeCount() + 1];
        for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
            for (int index = 0; index < shard.getLocalDegree(vertex); index++) {
                targets[starts[vertex] + index] = shard.getLocalTarget(shard.getRowOffset(vertex), index);
            }
        }
        int maxDegree = IntStream.range(0, shard.getVertexCount())
                .map(shard::getLocalDegree)
                .max()
                .orElse(0);
        return new Rows(
                shard,
                starts,
                targets,
                Arena.ofAuto().allocateFrom(JAVA_INT_UNALIGNED, targets),
                new byte[shard.getVertexCount()],
                new byte[BATCH_SIZE * maxDegree * GraphShard.TARGET_BYTES + Integer.BYTES]);
    }

    private static void measureRound(Layout layout, List<Rows> shards, SplittableRandom random) {
        long elapsedNanos = 0;
        long signalCount = 0;
        int checksum = 0;
        int prefetchSum = 0;
        for (Rows rows : shards) {
            int[] senders = IntStream.range(0, rows.counts.length)
                    .filter(_ -> random.nextInt(100) < 6)
                    .toArray();
            Arrays.fill(rows.counts, (byte) 0);
            long startNanos = System.nanoTime();
            for (int start = 0; start < senders.length; start += BATCH_SIZE) {
                int[] batch = Arrays.copyOfRange(senders, start, Math.min(senders.length, start + BATCH_SIZE));
                prefetchSum += switch (layout) {
                    case HEAP_4_BYTES -> expandHeapRows(rows.starts, rows.targets, batch, rows.counts);
                    case NATIVE_4_BYTES -> expandNativeRows(rows.shard, rows.nativeTargets, batch, rows.counts);
                    case MAPPED_3_BYTES -> expandMappedRows(rows.shard, batch, rows.counts);
                    case GATHERED_3_BYTES -> expandGatheredRows(rows.shard, batch, rows.counts, rows.buffer);
                    case ADDRESSED_3_BYTES -> expandThreeByteAddresses(rows.shard, batch, rows.counts);
                    case ADDRESSED_4_BYTES ->
                        expandFourByteAddresses(rows.shard, rows.nativeTargets.address(), batch, rows.counts);
                };
            }
            elapsedNanos += System.nanoTime() - startNanos;
            signalCount +=
                    Arrays.stream(senders).map(rows.shard::getLocalDegree).sum();
            checksum += Arrays.hashCode(rows.counts);
        }
        System.out.printf(
                Locale.ROOT,
                "%s %.2f ns/signal checksum=%08x prefetchSum=%d%n",
                layout,
                elapsedNanos / (double) signalCount,
                checksum,
                prefetchSum);
    }

    private static int expandHeapRows(int[] starts, int[] targets, int[] batch, byte[] counts) {
        int prefetchSum = 0;
        for (int vertex : batch) {
            prefetchSum += targets[starts[vertex]]
                    + targets[(starts[vertex] + starts[vertex + 1]) >>> 1]
                    + targets[starts[vertex + 1]];
        }
        for (int vertex : batch) {
            for (int edge = starts[vertex], end = starts[vertex + 1]; edge < end; edge++) {
                counts[targets[edge]]++;
            }
        }
        return prefetchSum;
    }

    private static int expandNativeRows(GraphShard shard, MemorySegment targets, int[] batch, byte[] counts) {
        int prefetchSum = 0;
        for (int vertex : batch) {
            prefetchSum += prefetchRow(
                    targets, 4L * shard.getLocalEdgeStart(vertex), 4L * shard.getLocalEdgeStart(vertex + 1));
        }
        for (int vertex : batch) {
            for (int edge = shard.getLocalEdgeStart(vertex), end = shard.getLocalEdgeStart(vertex + 1);
                    edge < end;
                    edge++) {
                counts[targets.getAtIndex(JAVA_INT_UNALIGNED, edge)]++;
            }
        }
        return prefetchSum;
    }

    /** Copies the batch's rows into one buffer, which replaces many short loops with one long loop. */
    private static int expandGatheredRows(GraphShard shard, int[] batch, byte[] counts, byte[] buffer) {
        int prefetchSum = prefetchMappedRows(shard, batch);
        int sizeBytes = 0;
        for (int vertex : batch) {
            int rowBytes = shard.getLocalDegree(vertex) * GraphShard.TARGET_BYTES;
            MemorySegment.copy(shard.getRows(), JAVA_BYTE, shard.getRowOffset(vertex), buffer, sizeBytes, rowBytes);
            sizeBytes += rowBytes;
        }
        for (int offset = 0; offset < sizeBytes; offset += GraphShard.TARGET_BYTES) {
            counts[(int) INT_VIEW.get(buffer, offset) & (GraphShard.MAX_VERTEX_COUNT - 1)]++;
        }
        return prefetchSum;
    }

    private static int prefetchMappedRows(GraphShard shard, int[] batch) {
        int prefetchSum = 0;
        for (int vertex : batch) {
            prefetchSum += prefetchRow(shard.getRows(), shard.getRowOffset(vertex), shard.getBoundaryOffset(vertex));
        }
        return prefetchSum;
    }

    private static int expandMappedRows(GraphShard shard, int[] batch, byte[] counts) {
        int prefetchSum = prefetchMappedRows(shard, batch);
        for (int vertex : batch) {
            long rowOffset = shard.getRowOffset(vertex);
            for (int index = 0, degree = shard.getLocalDegree(vertex); index < degree; index++) {
                counts[shard.getLocalTarget(rowOffset, index)]++;
            }
        }
        return prefetchSum;
    }

    private static int expandThreeByteAddresses(GraphShard shard, int[] batch, byte[] counts) {
        long[] addresses = new long[batch.length];
        int[] degrees = new int[batch.length];
        for (int row = 0; row < batch.length; row++) {
            addresses[row] = shard.getRows().address() + shard.getRowOffset(batch[row]);
            degrees[row] = shard.getLocalDegree(batch[row]);
        }
        return expandAddresses(addresses, degrees, GraphShard.TARGET_BYTES, counts);
    }

    private static int expandFourByteAddresses(GraphShard shard, long baseAddress, int[] batch, byte[] counts) {
        long[] addresses = new long[batch.length];
        int[] degrees = new int[batch.length];
        for (int row = 0; row < batch.length; row++) {
            addresses[row] = baseAddress + (long) Integer.BYTES * shard.getLocalEdgeStart(batch[row]);
            degrees[row] = shard.getLocalDegree(batch[row]);
        }
        return expandAddresses(addresses, degrees, Integer.BYTES, counts);
    }

    private static int expandAddresses(long[] addresses, int[] degrees, long targetBytes, byte[] counts) {
        int prefetchSum = 0;
        for (int row = 0; row < addresses.length; row++) {
            prefetchSum += prefetchRow(MEMORY, addresses[row], addresses[row] + degrees[row] * targetBytes);
        }
        for (int row = 0; row < addresses.length; row++) {
            long end = addresses[row] + degrees[row] * targetBytes;
            for (long address = addresses[row]; address < end; address += targetBytes) {
                counts[MEMORY.get(JAVA_INT_UNALIGNED, address) & (GraphShard.MAX_VERTEX_COUNT - 1)]++;
            }
        }
        return prefetchSum;
    }

    /** Independent loads overlap the cache misses of a batch of rows. */
    private static int prefetchRow(MemorySegment rows, long start, long end) {
        return rows.get(JAVA_BYTE, start) + rows.get(JAVA_BYTE, (start + end) >>> 1) + rows.get(JAVA_BYTE, end);
    }
}
