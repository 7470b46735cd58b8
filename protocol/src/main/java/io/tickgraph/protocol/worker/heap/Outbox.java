package io.tickgraph.protocol.worker.heap;

import io.tickgraph.engine.BatchSet;

/** A {@link BatchSet} whose data may be spilled. */
public record Outbox(SpillableBytes data, int[] destinations, int[] offsets) {
    public Outbox(BatchSet batches) {
        this(new SpillableBytes(batches.data()), batches.peers(), batches.offsets());
    }

    public int getBatchBytes(int index) {
        return offsets[index + 1] - offsets[index];
    }

    public boolean isSpilled() {
        return data.findArray() == null;
    }

    /** Runs in a task; may throw {@link UnreadableSpillException}. */
    public BatchSet readBatches() {
        return new BatchSet(data.readArray(), destinations, offsets);
    }
}
