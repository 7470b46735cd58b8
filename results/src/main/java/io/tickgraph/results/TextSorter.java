package io.tickgraph.results;

import io.tickgraph.graph.IdDictionary;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sorts any number of rows by the bytes of their text ids, in parallel and in bounded memory. It is a sample sort: each
 * batch of rows is written to a temporary file, grouped by bucket, and then each bucket is sorted in memory. The first
 * rows are the sample, which is uniform if the vertex numbers ascend, since they are hashes. Not thread-safe.
 */
final class TextSorter implements AutoCloseable {
    private static final int MIN_BATCH_ROW_COUNT = 1 << 15;
    private static final int MAX_BATCH_VALUE_COUNT = 1 << 24;
    private static final int SAMPLES_PER_BUCKET = 32;

    /** A pending value takes up to 32 bytes with its copies and texts. */
    private static final long MAX_PENDING_VALUE_COUNT = Runtime.getRuntime().maxMemory() / 128;

    private final int rowLength;
    private final IdDictionary ids;
    private final int bucketCount;
    private final long maxTaskCount;
    private final FileChannel file;
    private final List<Batch> batches = new ArrayList<>();
    private final Deque<CompletableFuture<Batch>> pendingBatches = new ArrayDeque<>();
    private final Deque<CompletableFuture<RowList>> pendingBuckets = new ArrayDeque<>();
    private long[] values;
    private int valueCount;
    private long fileBytes;

    /** The first text of each bucket but the first; empty until the first batch is full. */
    private byte[][] splitters = new byte[0][];

    /** Bucket {@code b} has the rows {@code bucketStarts[b]..bucketStarts[b + 1])} after {@code fileOffset}. */
    private record Batch(long fileOffset, int[] bucketStarts) {}

    /**
     * Creates the file in {@code directory}; the system's temporary directory is often too small.
     *
     * @param rowCount the expected number of rows, whose first value is a vertex number
     */
    TextSorter(Path directory, int rowLength, long rowCount, IdDictionary ids) throws IOException {
        this.rowLength = rowLength;
        this.ids = ids;
        // A bucket has about as many rows as a batch, and reads 256 or more from each batch.
        int batchRowCount = Math.min(
                Math.max(MIN_BATCH_ROW_COUNT, 16 * (int) Math.sqrt((double) rowCount)),
                MAX_BATCH_VALUE_COUNT / rowLength);
        values = new long[batchRowCount * rowLength];
        bucketCount = Math.toIntExact(rowCount / batchRowCount + 1);
        maxTaskCount = Math.clamp(MAX_PENDING_VALUE_COUNT / values.length, 1, 2 * ResultTasks.THREAD_COUNT);
        file = FileChannel.open(
                Files.createTempFile(Files.createDirectories(directory.toAbsolutePath()), "tickgraph-scratch-", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Adds the rows in {@code rows[start..end)}. */
    void addRows(long[] rows, int start, int end) throws IOException {
        for (int offset = start; offset < end; ) {
            int length = Math.min(end - offset, values.length - valueCount);
            System.arraycopy(rows, offset, values, valueCount, length);
            offset += length;
            valueCount += length;
            if (valueCount == values.length) {
                submitBatch();
            }
        }
    }

    void readSortedRows(StateMerger.RowConsumer consumer) throws IOException {
        if (valueCount > 0) {
            submitBatch();
        }
        awaitBatches(0);
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            while (pendingBuckets.size() < maxTaskCount && bucket + pendingBuckets.size() < bucketCount) {
                int nextBucket = bucket + pendingBuckets.size();
                pendingBuckets.add(
                        ResultTasks.startTask(() -> readBucket(nextBucket).sortByVertexId(ids)));
            }
            RowList rows = ResultTasks.awaitResult(pendingBuckets.element());
            var _ = pendingBuckets.remove();
            for (int chunk = 0; chunk < rows.getChunkCount(); chunk++) {
                consumer.acceptRows(rows.getChunk(chunk), 0, rows.getChunkLength(chunk));
            }
        }
    }

    /** Afterwards no task reads the id dictionary. */
    @Override
    public void close() throws IOException {
        pendingBatches.forEach(ResultTasks::awaitEnd);
        pendingBuckets.forEach(ResultTasks::awaitEnd);
        file.close();
    }

    private void submitBatch() throws IOException {
        long[] rows = values;
        int rowCount = valueCount / rowLength;
        long fileOffset = fileBytes;
        if (fileOffset == 0) {
            splitters = selectSplitters(Math.min(rowCount, SAMPLES_PER_BUCKET * bucketCount));
        }
        awaitBatches(maxTaskCount - 1);
        pendingBatches.add(ResultTasks.startTask(() -> writeBatch(rows, rowCount, fileOffset)));
        fileBytes += (long) valueCount * Long.BYTES;
        values = new long[rows.length];
        valueCount = 0;
    }

    private void awaitBatches(long remainingCount) throws IOException {
        while (pendingBatches.size() > remainingCount) {
            batches.add(ResultTasks.awaitResult(pendingBatches.element()));
            var _ = pendingBatches.remove();
        }
    }

    private byte[][] selectSplitters(int sampleCount) {
        byte[][] sample = getTexts(values, sampleCount);
        Arrays.sort(sample, Arrays::compareUnsigned);
        return IntStream.range(1, bucketCount)
                .mapToObj(bucket -> sample[(int) ((long) bucket * sampleCount / bucketCount)])
                .toArray(byte[][]::new);
    }

    private Batch writeBatch(long[] rows, int rowCount, long fileOffset) throws IOException {
        int[] buckets = new int[rowCount];
        int[] bucketStarts = new int[bucketCount + 1];
        byte[][] texts = getTexts(rows, rowCount);
        for (int row = 0; row < rowCount; row++) {
            int index = Arrays.binarySearch(splitters, texts[row], Arrays::compareUnsigned);
            buckets[row] = Math.abs(index + 1);
            bucketStarts[buckets[row] + 1]++;
        }
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            bucketStarts[bucket + 1] += bucketStarts[bucket];
        }
        int[] nextRows = bucketStarts.clone();
        ByteBuffer bytes = allocateRows(rowCount);
        LongBuffer groupedRows = bytes.asLongBuffer();
        for (int row = 0; row < rowCount; row++) {
            int start = nextRows[buckets[row]]++ * rowLength;
            for (int column = 0; column < rowLength; column++) {
                groupedRows.put(start + column, rows[row * rowLength + column]);
            }
        }
        while (bytes.hasRemaining()) {
            file.write(bytes, fileOffset + bytes.position());
        }
        return new Batch(fileOffset, bucketStarts);
    }

    private RowList readBucket(int bucket) throws IOException {
        var rows = new RowList(rowLength);
        for (Batch batch : batches) {
            int firstRow = batch.bucketStarts()[bucket];
            ByteBuffer bytes = allocateRows(batch.bucketStarts()[bucket + 1] - firstRow);
            long fileOffset = batch.fileOffset() + (long) firstRow * rowLength * Long.BYTES;
            while (bytes.hasRemaining()) {
                if (file.read(bytes, fileOffset + bytes.position()) < 0) {
                    throw new EOFException("Cannot sort the rows by id: the temporary file is truncated");
                }
            }
            long[] batchValues = new long[bytes.capacity() / Long.BYTES];
            bytes.flip().asLongBuffer().get(batchValues);
            for (int offset = 0; offset < batchValues.length; offset += rowLength) {
                rows.appendValues(batchValues, offset, rowLength);
            }
        }
        return rows;
    }

    private byte[][] getTexts(long[] rows, int rowCount) {
        long[] numbers = new long[rowCount];
        Arrays.setAll(numbers, row -> rows[row * rowLength]);
        return ids.getTexts(numbers);
    }

    private ByteBuffer allocateRows(int rowCount) {
        return ByteBuffer.allocate(rowCount * rowLength * Long.BYTES).order(ByteOrder.nativeOrder());
    }
}
