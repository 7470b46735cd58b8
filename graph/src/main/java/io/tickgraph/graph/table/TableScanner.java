package io.tickgraph.graph.table;

import io.tickgraph.graph.spill.Parallel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Parses the parts of a table on all processors. Of several invalid rows in one file, it reports the first. */
public final class TableScanner {
    /** Receives rows of one part on one thread. */
    public interface RowHandler {
        void handleRow(Row row);

        /** Called after the handler's last row, unless the scan failed. */
        default void finishRows() {}
    }

    private record Failure(int partIndex, long batchIndex, RuntimeException exception) {}

    private final List<Part> parts = new ArrayList<>();
    private final IntFunction<RowHandler> handlerFactory;
    private final AtomicInteger nextPartIndex = new AtomicInteger();
    private final List<Failure> failures = Collections.synchronizedList(new ArrayList<>());

    private TableScanner(List<Table> tables, IntFunction<RowHandler> handlerFactory) {
        this.handlerFactory = handlerFactory;
        tables.forEach(table -> parts.add(new Part(table)));
    }

    /** Passes every row to a handler that {@code handlerFactory} has created for the row's index in {@code tables}. */
    public static void scanRows(List<Table> tables, IntFunction<RowHandler> handlerFactory) throws IOException {
        var scanner = new TableScanner(tables, handlerFactory);
        Parallel.runTasks(Parallel.getThreadCount(), scanner::scanParts);
        Optional<Failure> failure = scanner.failures.stream()
                .min(Comparator.comparingInt(Failure::partIndex).thenComparingLong(Failure::batchIndex));
        if (failure.isPresent()) {
            throw failure.get().exception();
        }
    }

    /** Prefers a part that no thread has started, because decompression is sequential within a part. */
    private void scanParts(int threadIndex) throws IOException {
        for (int index = nextPartIndex.getAndIncrement();
                index < parts.size();
                index = nextPartIndex.getAndIncrement()) {
            scanPart(index);
        }
        for (int index = 0; index < parts.size(); index++) {
            scanPart((threadIndex + index) % parts.size());
        }
    }

    private void scanPart(int partIndex) throws IOException {
        Part part = parts.get(partIndex);
        Table.BatchReader reader = failures.isEmpty() ? part.acquireReader() : null;
        if (reader == null) {
            return;
        }
        long batchIndex = 0;
        try {
            RowHandler handler = handlerFactory.apply(partIndex);
            while (failures.isEmpty()) {
                if (Thread.currentThread().isInterrupted()) {
                    throw new InterruptedIOException("Interrupted while reading " + part.table.getFile());
                }
                Table.Batch batch;
                synchronized (part) {
                    batchIndex = part.batchCount++;
                    batch = reader.readBatch();
                }
                if (batch == null) {
                    handler.finishRows();
                    return;
                }
                batch.parseRows(handler::handleRow);
            }
        } catch (RuntimeException exception) {
            failures.add(new Failure(partIndex, batchIndex, exception));
        } finally {
            part.releaseReader();
        }
    }

    /** A file and its reader, which is shared by the threads that parse it and closed by the last of them. */
    private static final class Part {
        private final Table table;
        private Table.@Nullable BatchReader reader;
        private int referenceCount;
        private boolean isFinished;
        private long batchCount;

        Part(Table table) {
            this.table = table;
        }

        synchronized Table.@Nullable BatchReader acquireReader() throws IOException {
            if (isFinished) {
                return null;
            }
            if (reader == null) {
                reader = table.openReader();
            }
            referenceCount++;
            return reader;
        }

        synchronized void releaseReader() throws IOException {
            isFinished = true;
            if (--referenceCount == 0 && reader != null) {
                reader.close();
            }
        }
    }
}
