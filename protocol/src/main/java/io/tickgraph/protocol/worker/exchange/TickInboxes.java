package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.worker.heap.SpillableBytes;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.function.Consumer;

/** The inboxes of this worker's shards for the batches of one tick. */
final class TickInboxes implements BatchFrames.Receiver {
    private final Int2ObjectMap<Inbox> inboxes = new Int2ObjectOpenHashMap<>();

    /** By shard, the size of its last manifest. */
    private final int[] expectedBatchCounts;

    private BitSet changedShards = new BitSet();

    TickInboxes(int[] expectedBatchCounts) {
        this.expectedBatchCounts = expectedBatchCounts;
    }

    @Override
    public void addBatch(int source, int destination, SpillableBytes buffer, int offset, int sizeBytes) {
        getInbox(destination).addBatch(source, buffer, offset, sizeBytes);
        changedShards.set(destination);
    }

    /** Returns the shards that have been given a batch since the previous call. */
    BitSet takeChangedShards() {
        BitSet shards = changedShards;
        changedShards = new BitSet();
        return shards;
    }

    Inbox getInbox(int shard) {
        Inbox inbox = inboxes.get(shard);
        if (inbox == null) {
            inbox = new Inbox(expectedBatchCounts[shard] + expectedBatchCounts[shard] / 4);
            inboxes.put(shard, inbox);
        }
        return inbox;
    }

    void removeInbox(int shard) {
        inboxes.remove(shard);
    }

    void removeUnreadableInboxes() {
        inboxes.values().removeIf(Inbox::hasUnreadableBatch);
    }

    void visitBuffers(Consumer<SpillableBytes> visitor) {
        inboxes.values().forEach(inbox -> inbox.visitBuffers(visitor));
    }
}
