package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import java.util.List;

/** Creates shards for the tests of other packages. */
public final class LoadedShards {
    private LoadedShards() {}

    /** Returns a shard without an executor that has only {@code outbox}, for tick 0. */
    @SuppressWarnings("NullAway")
    public static LoadedShard createWithOutbox(BatchSet outbox) {
        return new LoadedShard(
                null, null, null, null, new CheckpointFile.Header(0, 0, new LogPosition(0, 1), 0, outbox, List.of()));
    }
}
