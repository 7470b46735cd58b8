package io.tickgraph.protocol.worker.heap;

import io.tickgraph.engine.BatchSet;
import java.util.BitSet;

/** A {@link BatchSet} whose data may be spilled. */
public record Outbox(SpillableBytes data, int[] offsets) {
    public Outbox(BatchSet batches) {
        this(new SpillableBytes(batches.data()), batches.offsets());
    }

    public int getSizeBytes(int destination) {
        return offsets[destination + 1] - offsets[destination];
    }

    /** Returns the shards for which this outbox has a batch. */
    public BitSet getDestinations() {
        var destinations = new BitSet(offsets.length - 1);
        for (int destination = 0; destination < offsets.length - 1; destination++) {
            if (getSizeBytes(destination) > 0) {
                destinations.set(destination);
            }
        }
        return destinations;
    }

    public boolean isSpilled() {
        return data.findArray() == null;
    }

    /** Runs in a task; may throw {@link UnreadableSpillException}. */
    public BatchSet readBatches() {
        return new BatchSet(data.readArray(), offsets);
    }
}
