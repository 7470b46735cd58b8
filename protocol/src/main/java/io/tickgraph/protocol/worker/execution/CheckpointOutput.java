package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.transfer.TransferPriority;
import io.tickgraph.protocol.transfer.TransferScheduler;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Writes a checkpoint or a snapshot no faster than the budget allows. Used by one task. */
public final class CheckpointOutput extends FilterOutputStream {
    private final TaskScope scope;
    private final TransferScheduler transfers;
    private volatile boolean isCancelled;
    private volatile TransferPriority priority = TransferPriority.URGENT;

    public CheckpointOutput(TaskScope scope, TransferScheduler transfers, OutputStream target) {
        super(target);
        this.scope = scope;
        this.transfers = transfers;
    }

    /** Makes the next write fail. Called on the event loop. */
    void cancelWrite() {
        isCancelled = true;
    }

    /** Sets whether ticks wait for this write. Called on the event loop. */
    void setBlocking(boolean isBlocking) {
        priority = isBlocking ? TransferPriority.BLOCKING : TransferPriority.URGENT;
    }

    boolean isCancelled() {
        return isCancelled;
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        if (scope.isClosed() || isCancelled) {
            throw new IOException("The run or the executor was closed while a checkpoint was being written");
        }
        transfers.awaitChunk(scope, priority, length);
        out.write(source, offset, length);
        transfers.recordWrite(length);
    }
}
