package io.tickgraph.server.raft;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * A commit-log snapshot. Its file holds the magic and version, the cluster id, the index of the last batch, the size and
 * bytes of the configuration, the encoded state, and the CRC32C of all these.
 *
 * @param configuration the last log entry with voters that the snapshot replaces
 */
record SnapshotFile(LogEntryProto configuration, IndexedBytes state) {
    /** "TGSNAP" and the format version. */
    private static final long MAGIC = 0x5447_534E_4150_0002L;

    private static final int HEADER_BYTES = 3 * Long.BYTES + Integer.BYTES;

    void writeTo(Path file, long clusterId) throws IOException {
        byte[] configurationBytes = configuration.toByteArray();
        int sizeBytes = HEADER_BYTES + configurationBytes.length + state.bytes().length + Integer.BYTES;
        ByteBuffer content = ByteBuffer.allocate(sizeBytes)
                .putLong(MAGIC)
                .putLong(clusterId)
                .putLong(state.index())
                .putInt(configurationBytes.length)
                .put(configurationBytes)
                .put(state.bytes());
        content.putInt(computeChecksum(content.array()));
        PrivateFiles.writeAtomically(file, content.array());
    }

    static SnapshotFile readFrom(Path file, long clusterId) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer content = ByteBuffer.wrap(bytes);
        int checksumOffset = bytes.length - Integer.BYTES;
        if (checksumOffset < HEADER_BYTES || content.getInt(checksumOffset) != computeChecksum(bytes)) {
            throw new IOException("Snapshot " + file + " is truncated or corrupt");
        }
        if (content.getLong() != MAGIC || content.getLong() != clusterId) {
            throw new IOException("Snapshot " + file + " has another format version or cluster id");
        }
        long batchIndex = content.getLong();
        int stateOffset = HEADER_BYTES + content.getInt();
        return new SnapshotFile(
                LogEntryProto.parseFrom(Arrays.copyOfRange(bytes, HEADER_BYTES, stateOffset)),
                new IndexedBytes(batchIndex, Arrays.copyOfRange(bytes, stateOffset, checksumOffset)));
    }

    private static int computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content, 0, content.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
