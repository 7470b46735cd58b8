package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.stream.Stream;

/**
 * A graph that the cluster stores, with one blob per shard.
 *
 * @param idFiles the texts of the vertex ids, which only clients read; empty for integer ids
 */
public record GraphRecord(String id, String manifestJson, List<BlobRef> shards, List<BlobRef> idFiles) {

    public GraphRecord(String id, String manifestJson, List<BlobRef> shards) {
        this(id, manifestJson, shards, List.of());
    }

    /** Returns the size of the shards. */
    public long getSizeBytes() {
        return shards.stream().mapToLong(BlobRef::sizeBytes).sum();
    }

    /** Returns the approximate encoded size of this record. */
    public long estimateRecordBytes() {
        return EncodedSizes.estimateGraphBytes(this);
    }

    /** Returns the shards, then the id files. */
    public List<BlobRef> listBlobs() {
        return idFiles.isEmpty()
                ? shards
                : Stream.concat(shards.stream(), idFiles.stream()).toList();
    }
}
