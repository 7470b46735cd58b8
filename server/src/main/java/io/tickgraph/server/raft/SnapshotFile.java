package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogLineage;
import io.tickgraph.server.security.PrivateFiles;
import io.tickgraph.storage.RecordCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * A commit-log snapshot. Its file holds the magic and version, the cluster id, the index of the last batch, the size and
 * bytes of the configuration, those of the lineage, the encoded state, and the CRC32C of all these.
 *
 * @param configuration the last log entry with voters that the snapshot replaces
 */
record SnapshotFile(LogEntryProto configuration, EncodedState state) {
    /** "TGSNAP" and the format version. */
    private static final long MAGIC = 0x5447_534E_4150_0003L;

    private static final long MAGIC_WITHOUT_LINEAGE = 0x5447_534E_4150_0002L;
    private static final RecordCodec<LogLineage> LINEAGE_CODEC = RecordCodec.createForStorage(LogLineage.class);

    private static final int HEADER_BYTES = 3 * Long.BYTES + Integer.BYTES;

    void writeTo(Path file, long clusterId) throws IOException {
        byte[] configurationBytes = configuration.toByteArray();
        byte[] lineageBytes = LINEAGE_CODEC.encode(state.lineage());
        int sizeBytes = HEADER_BYTES
                + configurationBytes.length
                + lineageBytes.length
                + state.bytes().length
                + 2 * Integer.BYTES;
        ByteBuffer content = ByteBuffer.allocate(sizeBytes)
                .putLong(MAGIC)
                .putLong(clusterId)
                .putLong(state.lineage().lastIndex())
                .putInt(configurationBytes.length)
                .put(configurationBytes)
                .putInt(lineageBytes.length)
                .put(lineageBytes)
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
        long magic = content.getLong();
        if ((magic != MAGIC && magic != MAGIC_WITHOUT_LINEAGE) || content.getLong() != clusterId) {
            throw new IOException("Snapshot " + file + " has another format version or cluster id");
        }
        long batchIndex = content.getLong();
        LogEntryProto configuration = LogEntryProto.parseFrom(readSizedBytes(content));
        LogLineage lineage = magic == MAGIC
                ? LINEAGE_CODEC.decode(readSizedBytes(content))
                : LogLineage.createUnidentified(batchIndex);
        return new SnapshotFile(
                configuration,
                new EncodedState(lineage, Arrays.copyOfRange(bytes, content.position(), checksumOffset)));
    }

    /** Ratis syncs neither a received snapshot nor the rename of its directory. */
    static void syncWithDirectories(Path file) throws IOException {
        Path snapshotDirectory = file.resolveSibling("");
        for (Path path : List.of(file, snapshotDirectory, snapshotDirectory.resolveSibling(""))) {
            PrivateFiles.syncPath(path);
        }
    }

    private static byte[] readSizedBytes(ByteBuffer content) {
        var bytes = new byte[content.getInt()];
        content.get(bytes);
        return bytes;
    }

    private static int computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content, 0, content.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
