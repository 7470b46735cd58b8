package io.tickgraph.protocol.worker;

import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.DiskStreams;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.BooleanSupplier;

/** Writes a checkpoint or a snapshot no faster than the budget allows. Used by one task. */
final class CheckpointOutput extends FilterOutputStream {
    /** Data is synced in steps of this size, so that the log's fsync never queues behind a whole checkpoint. */
    static final long SYNC_INTERVAL_BYTES = 8L << 20;

    private final RunContext context;
    private final BooleanSupplier isCancelled;

    CheckpointOutput(RunContext context, OutputStream target, BooleanSupplier isCancelled) {
        super(target);
        this.context = context;
        this.isCancelled = isCancelled;
    }

    /** Returns a stream that appends to {@code file} and syncs it after every {@code SYNC_INTERVAL_BYTES}. */
    static OutputStream openSyncingStream(DiskFile file) {
        return new FilterOutputStream(DiskStreams.openOutput(file)) {
            private long unsyncedBytes;

            @Override
            public void write(byte[] source, int offset, int length) throws IOException {
                out.write(source, offset, length);
                unsyncedBytes += length;
                if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
                    file.syncContent();
                    unsyncedBytes = 0;
                }
            }
        };
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        awaitBudget(length);
        out.write(source, offset, length);
        context.worker.checkpointBudget.recordWrite(length);
    }

    /** Charges a byte that is captured and compared with the base, but not written, at half price. */
    void paceComparison(int sizeBytes) throws IOException {
        awaitBudget(sizeBytes / 2);
    }

    private void awaitBudget(int sizeBytes) throws IOException {
        if (context.scope.isClosed() || isCancelled.getAsBoolean()) {
            throw new IOException("The run or the executor was closed while a checkpoint was being written");
        }
        context.scope.pauseTask(context.worker.checkpointBudget.reserveBytes(sizeBytes, context.scope.getNanos()));
    }
}
