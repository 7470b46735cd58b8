package io.tickgraph.server.api;

import io.tickgraph.storage.BlobRef;
import java.util.List;

/**
 * The progress of a request for the state at {@code tick}.
 *
 * @param recomputedTick the tick that the recomputation has reached, or -1
 * @param shards one blob per shard once {@code ready}; otherwise empty
 */
public record SnapshotStatus(int tick, boolean ready, int recomputedTick, String reason, List<BlobRef> shards) {}
