package io.tickgraph.protocol.worker;

import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.DiskStreams;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Appends to a checkpoint file no faster than the budget allows. Used by one task. */
final class CheckpointOutput extends FilterOutputStream {
    /** Data is synced in steps of this size, so that the log's fsync never queues behind a whole checkpoint. */
    static final long SYNC_INTERVAL_BYTES = 8L << 20;

    private final RunContext context;
    private final DiskFile file;
    private final BooleanSupplier isCancelled;
    private long unsyncedBytes;

    CheckpointOutput(RunContext context, DiskFile file, BooleanSupplier isCancelled) {
        super(DiskStreams.openOutput(file));
        this.context = context;
        this.file = file;
        this.isCancelled = isCancelled;
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        awaitBudget(length);
        out.write(source, offset, length);
        context.worker.checkpointBudget.recordWrite(length);
        unsyncedBytes += length;
        if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
            file.sync();
            unsyncedBytes = 0;
        }
    }

    /** Charges a byte that is captured and compared with the base, but not written, at half price. */
    void paceComparison(int sizeBytes) throws IOException {
        awaitBudget(sizeBytes / 2);
    }

    private void awaitBudget(int sizeBytes) throws IOException {
        if (context.scope.isClosed() || isCancelled.getAsBoolean()) {
            throw new IOException("The run or the executor was closed while a checkpoint was being written");
        }
        context.scope.pauseTask(context.worker.checkpointBudget.reserve(sizeBytes, context.scope.getNanos()));
    }
}
