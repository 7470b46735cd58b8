package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.worker.heap.PinnedHeap;

/** One executor's part of the {@link PinnedHeap}: {@code executorBytes} for its objects, and its unsealed rows. */
record ExecutorHeap(PinnedHeap.Reservation reservation, long executorBytes) implements AutoCloseable {
    void reserveExecutor() {
        reservation.addBytes(executorBytes, "the fields of another shard");
    }

    /** Runs in the task that has produced or read {@code rows}. */
    void reserveRows(RetainedRows rows) {
        if (rows.chunk().rows().length > 0) {
            reservation.addBytes(
                    rows.chunk().rows().length,
                    "the output rows of tick " + rows.chunk().tick());
        }
    }

    /** Releases all rows but {@code rowBytes}, while no task runs. */
    void retainRows(long rowBytes) {
        reservation.shrinkTo(executorBytes + rowBytes);
    }

    @Override
    public void close() {
        reservation.shrinkTo(0);
    }
}
