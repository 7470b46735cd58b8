package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.List;

/** A graph that the cluster stores, with one blob per shard. */
public record GraphRecord(String id, String manifestJson, List<BlobRef> shards) {
    public long getSizeBytes() {
        return shards.stream().mapToLong(BlobRef::sizeBytes).sum();
    }
}
