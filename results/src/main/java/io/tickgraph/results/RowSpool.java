package io.tickgraph.results;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.graph.IdDictionary;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in one tick, in stable order of their first value. It is an external merge sort: each {@link
 * #spillRows} writes a sorted segment to a temporary file. After {@link #finishRows}, several threads may read.
 */
final class RowSpool implements AutoCloseable {
    /** The approximate heap that sorting needs for a text id. */
    private static final int TEXT_BYTES = 96;

    private static final int BATCH_VALUE_COUNT = 1 << 15;

    private final Path directory;
    private final int rowLength;
    private final IdDictionary ids;
    private final @Nullable CaseDefinition cases;
    private final long maxHeapBytes;
    private final List<Segment> segments = new ArrayList<>();
    private RowList buffer;
    private long spilledRowCount;
    private @Nullable FileChannel file;

    private record Segment(long firstRow, long endRow) {}

    /**
     * @param directory receives the file; the system's temporary directory is often too small
     * @param maxHeapBytes the limit for the buffers of a merge
     */
    RowSpool(Path directory, int rowLength, IdDictionary ids, @Nullable CaseDefinition cases, long maxHeapBytes) {
        this.directory = directory;
        this.rowLength = rowLength;
        this.ids = ids;
        this.cases = cases;
        this.maxHeapBytes = maxHeapBytes;
        buffer = new RowList(rowLength);
    }

    /** Returns the definition under which a transition list's rows were emitted; null for other rows. */
    @Nullable
    CaseDefinition getCases() {
        return cases;
    }

    /** Returns the list that takes new rows until the next {@link #spillRows}. */
    RowList getBuffer() {
        return buffer;
    }

    /** Returns the heap that a row of the buffer needs while it is sorted: two copies, its index and its key. */
    long estimateRowBytes() {
        return 2L * Long.BYTES * (rowLength + 1) + (ids.hasTextIds() ? TEXT_BYTES : 0);
    }

    long getRowCount() {
        return spilledRowCount + buffer.getRowCount();
    }

    /** Returns the size of the temporary file if all rows are spilled. */
    long computeSpillBytes() {
        return getRowCount() * rowLength * Long.BYTES;
    }

    boolean isSpilled() {
        return file != null;
    }

    void spillRows() throws IOException {
        if (buffer.getRowCount() == 0) {
            return;
        }
        if (file == null) {
            file = FileChannel.open(
                    Files.createTempFile(Files.createDirectories(directory.toAbsolutePath()), "tickgraph-scratch-", ""),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        RowList sorted = buffer.sortByVertexId(ids);
        ByteBuffer bytes = ByteBuffer.allocate(sorted.getChunkLength(0) * Long.BYTES);
        for (int chunk = 0; chunk < sorted.getChunkCount(); chunk++) {
            int length = sorted.getChunkLength(chunk);
            bytes.clear().limit(length * Long.BYTES).asLongBuffer().put(sorted.getChunk(chunk), 0, length);
            while (bytes.hasRemaining()) {
                file.write(bytes);
            }
        }
        segments.add(new Segment(spilledRowCount, spilledRowCount + sorted.getRowCount()));
        spilledRowCount += sorted.getRowCount();
        buffer = new RowList(rowLength);
    }

    /** No row may follow. Unless {@code requiresOrder}, rows on the heap stay in the order of their arrival. */
    void finishRows(boolean requiresOrder) throws IOException {
        if (isSpilled()) {
            spillRows();
        } else if (requiresOrder) {
            buffer = buffer.sortByVertexId(ids);
        }
    }

    /** Passes all rows to {@code consumer}, in consecutive batches. It can be repeated. */
    void forEachBatch(IOConsumer<RowList> consumer) throws IOException {
        if (!isSpilled()) {
            consumer.accept(buffer);
            return;
        }
        int cursorRowCount =
                Math.clamp(maxHeapBytes / estimateRowBytes() / segments.size(), 1, RowList.CHUNK_ROW_COUNT);
        var cursors = new PriorityQueue<Cursor>(Cursor::compareRow);
        for (Segment segment : segments) {
            var cursor = new Cursor(segment, cursorRowCount);
            if (cursor.advanceRow()) {
                cursors.add(cursor);
            }
        }
        while (!cursors.isEmpty()) {
            var batch = new RowList(rowLength);
            for (int valueCount = 0; valueCount < BATCH_VALUE_COUNT && !cursors.isEmpty(); valueCount += rowLength) {
                Cursor cursor = cursors.remove();
                batch.appendValues(cursor.values, cursor.row * rowLength, rowLength);
                if (cursor.advanceRow()) {
                    cursors.add(cursor);
                }
            }
            consumer.accept(batch);
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    /** Reads one segment. It starts before the first row. */
    private final class Cursor {
        private final Segment segment;
        private final long[] values;
        private byte[][] texts = new byte[0][];
        private long nextFileRow;
        private int rowCount;
        private int row = -1;

        Cursor(Segment segment, int maxRowCount) {
            this.segment = segment;
            values = new long[maxRowCount * rowLength];
            nextFileRow = segment.firstRow();
        }

        /** Equal ids are ordered by segment, which keeps the order of a vertex's rows. */
        int compareRow(Cursor other) {
            int order = ids.hasTextIds()
                    ? Arrays.compareUnsigned(texts[row], other.texts[other.row])
                    : Long.compare(values[row * rowLength], other.values[other.row * rowLength]);
            return order != 0 ? order : Long.compare(segment.firstRow(), other.segment.firstRow());
        }

        /** Returns false at the end of the segment. */
        boolean advanceRow() throws IOException {
            row++;
            if (row == rowCount) {
                readRows();
            }
            return row < rowCount;
        }

        private void readRows() throws IOException {
            row = 0;
            rowCount = (int) Math.min(values.length / rowLength, segment.endRow() - nextFileRow);
            ByteBuffer bytes = ByteBuffer.allocate(rowCount * rowLength * Long.BYTES);
            long fileOffset = nextFileRow * rowLength * Long.BYTES;
            while (bytes.hasRemaining()) {
                if (Objects.requireNonNull(file).read(bytes, fileOffset + bytes.position()) < 0) {
                    throw new EOFException("Cannot merge the rows of a tick: the temporary file is truncated");
                }
            }
            bytes.flip().asLongBuffer().get(values, 0, rowCount * rowLength);
            nextFileRow += rowCount;
            if (ids.hasTextIds()) {
                long[] numbers = new long[rowCount];
                Arrays.setAll(numbers, index -> values[index * rowLength]);
                texts = ids.getTexts(numbers);
            }
        }
    }
}
