package io.tickgraph.server.raft;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A commit-log snapshot: magic and version, cluster id, index of the last batch, encoded state, CRC32C of all these. */
final class SnapshotFile {
    /** "TGSNAP" and the format version. */
    private static final long MAGIC = 0x5447_534E_4150_0001L;

    private static final int HEADER_BYTES = 3 * Long.BYTES;

    private SnapshotFile() {}

    static void writeState(Path file, long clusterId, IndexedBytes state) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + state.bytes().length + Integer.BYTES)
                .putLong(MAGIC)
                .putLong(clusterId)
                .putLong(state.index())
                .put(state.bytes());
        content.putInt(computeChecksum(content.array()));
        PrivateFiles.writeAtomically(file, content.array());
    }

    static IndexedBytes readState(Path file, long clusterId) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer content = ByteBuffer.wrap(bytes);
        int checksumOffset = bytes.length - Integer.BYTES;
        if (checksumOffset < HEADER_BYTES || content.getInt(checksumOffset) != computeChecksum(bytes)) {
            throw new IOException("Snapshot " + file + " is truncated or corrupt");
        }
        if (content.getLong() != MAGIC || content.getLong() != clusterId) {
            throw new IOException("Snapshot " + file + " has another format version or cluster id");
        }
        return new IndexedBytes(content.getLong(), Arrays.copyOfRange(bytes, HEADER_BYTES, checksumOffset));
    }

    private static int computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content, 0, content.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
