package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The blob that describes one snapshot.
 *
 * @param readSequence with {@code runId}, makes the blob differ from every earlier one, which may be being collected
 */
public record SnapshotManifest(long runId, long readSequence, Frontier frontier, List<BlobRef> shards) {
    private static final VersionedCodec<SnapshotManifest> CODEC = new VersionedCodec<>(SnapshotManifest.class);

    /** What the commit log keeps of a manifest. {@code shardBytes} is the total size of the shards' blobs. */
    public record Reference(BlobRef blob, long shardBytes) {}

    public byte[] encode() {
        return CODEC.encodeCompressed(this);
    }

    public static SnapshotManifest decode(byte[] content) {
        return CODEC.decodeCompressed(content);
    }

    /** Distinguishes the snapshots of one tick of one run, which may have different unsealed rows. */
    public static String hashShards(List<BlobRef> shards) {
        return BlobFiles.computeReference(shards.stream()
                        .map(BlobRef::sha256)
                        .collect(Collectors.joining())
                        .getBytes(StandardCharsets.US_ASCII))
                .sha256();
    }
}
