package io.tickgraph.results;

import io.tickgraph.scenario.OutputFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.commons.io.function.IOConsumer;

/**
 * Writes one table to CSV and Parquet files, each atomically. Rows are encoded on all cores, in blocks of a fixed row
 * count, so the bytes depend only on the rows. Not thread-safe.
 */
public final class TableWriter implements AutoCloseable {
    private static final int BLOCK_VALUE_COUNT = 1 << 21;

    /** A pending block with its encodings takes about a tenth of this. */
    private static final long HEAP_BYTES_PER_BLOCK = 384L << 20;

    /** Limits the pending blocks of all writers. */
    private static final Semaphore BLOCK_PERMITS = new Semaphore(
            Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BLOCK, 1, ResultTasks.THREAD_COUNT + 2));

    private final List<TableColumn> columns;
    private final int rowLength;
    private final int blockLength;
    private final Map<Path, EncodedFile> files = new LinkedHashMap<>();
    private long[] block;
    private int valueCount;

    /** A file is Parquet if its extension is {@code .parquet}, otherwise CSV. */
    public TableWriter(List<Path> paths, List<ColumnFormat> formats) throws IOException {
        columns = formats.stream().map(ColumnFormat::column).toList();
        rowLength = formats.size();
        blockLength = Math.max(1, BLOCK_VALUE_COUNT / rowLength) * rowLength;
        block = new long[rowLength];
        try {
            for (Path path : paths) {
                files.put(path, new EncodedFile(path, getFormat(path), formats));
            }
        } catch (IOException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    /** Loads the classes that write {@code path} in the background, which takes 0.4 s for Parquet. */
    public static void preloadEncoder(Path path) {
        // A failure recurs in the real writer, which reports it.
        var _ = ResultTasks.startBlockingTask(() -> {
            BlockEncoder encoder = BlockEncoder.create(
                    getFormat(path),
                    List.of(ColumnFormat.ofNumbers(TableColumn.TICK)),
                    OutputStream.nullOutputStream());
            encoder.encodeBlock(new long[1], 1).run();
            encoder.writeFooter();
        });
    }

    /** Copies one value per column from the start of {@code values}; see {@link ColumnFormat}. */
    public void appendRow(long[] values) throws IOException {
        appendRows(values, 0, rowLength);
    }

    /** Copies the rows in {@code values[start..end)}. */
    void appendRows(long[] values, int start, int end) throws IOException {
        for (int offset = start; offset < end; ) {
            if (valueCount == blockLength) {
                submitBlock();
                block = new long[blockLength];
            } else if (valueCount == block.length) {
                block = Arrays.copyOf(block, Math.min(blockLength, 4 * valueCount));
            }
            int length = Math.min(end - offset, block.length - valueCount);
            System.arraycopy(values, offset, block, valueCount, length);
            valueCount += length;
            offset += length;
        }
    }

    /** Completes the files, and returns them by file name. Call it once. */
    public Map<String, WrittenFile> commitFiles() throws IOException {
        endRows();
        var writtenFiles = new HashMap<String, WrittenFile>();
        for (var file : files.entrySet()) {
            writtenFiles.put(
                    String.valueOf(file.getKey().getFileName()),
                    new WrittenFile(columns, file.getValue().commitFile()));
        }
        return writtenFiles;
    }

    /** Starts to encode the last rows without waiting for them. No row may follow. */
    void endRows() throws IOException {
        if (valueCount > 0) {
            submitBlock();
        }
    }

    /** Waits until all rows have been encoded and written, without committing them. No row may follow. */
    void awaitRows() throws IOException {
        endRows();
        IOConsumer.forEach(files.values(), EncodedFile::awaitBlocks);
    }

    /** Deletes the files that were not committed. */
    @Override
    public void close() throws IOException {
        IOConsumer.forAll(EncodedFile::close, files.values());
    }

    private static OutputFormat getFormat(Path path) {
        return path.toString().toLowerCase(Locale.ROOT).endsWith(".parquet") ? OutputFormat.PARQUET : OutputFormat.CSV;
    }

    private void submitBlock() throws IOException {
        for (EncodedFile file : files.values()) {
            file.checkNotFailed();
        }
        try {
            BLOCK_PERMITS.acquire();
        } catch (InterruptedException exception) {
            throw ResultTasks.convertInterrupt(exception);
        }
        var _ = CompletableFuture.allOf(files.values().stream()
                        .map(file -> file.appendBlock(block, valueCount))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> BLOCK_PERMITS.release());
        valueCount = 0;
    }
}
