package io.tickgraph.protocol.worker.heap;

import io.tickgraph.engine.BatchSet;

/** A {@link BatchSet} whose data may be spilled. */
public record Outbox(SpillableBytes data, int[] offsets) {
    public Outbox(BatchSet batches) {
        this(new SpillableBytes(batches.data()), batches.offsets());
    }

    public int getSizeBytes(int destination) {
        return offsets[destination + 1] - offsets[destination];
    }

    public boolean isSpilled() {
        return data.findArray() == null;
    }

    /** Runs in a task; may throw {@link UnreadableSpillException}. */
    public BatchSet readBatches() {
        return new BatchSet(data.readArray(), offsets);
    }
}
