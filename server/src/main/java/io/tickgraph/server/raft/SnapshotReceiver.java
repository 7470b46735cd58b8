package io.tickgraph.server.raft;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/** Installs the chunks of a leader's snapshot in one member. The caller serializes them with the member's appends. */
final class SnapshotReceiver {
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(30);

    private SnapshotReceiver() {}

    static InstallSnapshotReplyProto installChunk(
            Member member, Object snapshotDirectoryMonitor, InstallSnapshotRequestProto request)
            throws IOException, InterruptedException {
        RaftServer.Division division = member.getDivision();
        long index = request.getSnapshotChunk().getTermIndex().getIndex();
        // Ratis 3.2.2 adopts the configuration of any chunk, even of one that it rejects. It also purges the log
        // without syncing the snapshot. An empty last chunk therefore follows the data and its sync.
        InstallSnapshotRequestProto.Builder data = request.toBuilder().clearLastRaftConfigurationLogEntryProto();
        data.getSnapshotChunkBuilder().setDone(false).getFileChunksBuilder(0).setDone(false);
        InstallSnapshotReplyProto reply = division.getRaftServer().installSnapshot(data.build());
        Path transferDirectory =
                division.getRaftStorage().getStorageDir().getTmpDir().toPath();
        if (request.getSnapshotChunk().getRequestIndex() == 0 && reply.getResult() == InstallSnapshotResult.SUCCESS) {
            // Ratis has one directory per transfer, and never deletes that of an interrupted one.
            String currentName = "snapshot-" + request.getSnapshotChunk().getRequestId();
            StorageRepair.deleteEntries(transferDirectory, name -> !name.equals(currentName));
        }
        if (!request.getSnapshotChunk().getDone() || reply.getResult() != InstallSnapshotResult.SUCCESS) {
            return reply;
        }
        syncTree(transferDirectory);
        // Ratis computes its digest from the chunks in memory, and purges the log before the file is first read.
        member.readSnapshotFile(transferDirectory
                .resolve("snapshot-" + request.getSnapshotChunk().getRequestId())
                .resolve(Path.of(request.getSnapshotChunk().getFileChunks(0).getFilename())
                        .getFileName()));
        synchronized (snapshotDirectoryMonitor) {
            reply = division.getRaftServer().installSnapshot(createEmptySuccessor(request));
        }
        if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
            throw new IOException("The snapshot at index=" + index + " was not installed: " + reply.getResult());
        }
        TermIndex storedEntry = division.getRaftLog().getTermIndex(index);
        if (storedEntry != null
                && storedEntry.getTerm()
                        != request.getSnapshotChunk().getTermIndex().getTerm()) {
            // Ratis keeps such a log, and would replicate its uncommitted entries as a leader. SegmentRepair deletes
            // it.
            throw new IOException("The log has the entry " + storedEntry + ", which contradicts the received snapshot");
        }
        member.syncVote();
        // Loading syncs the renamed directory and verifies the snapshot.
        member.waitUntilApplied(index, Deadline.after(LOAD_TIMEOUT));
        return reply;
    }

    private static InstallSnapshotRequestProto createEmptySuccessor(InstallSnapshotRequestProto request) {
        InstallSnapshotRequestProto.Builder successor = request.toBuilder();
        FileChunkProto.Builder file = successor
                .getSnapshotChunkBuilder()
                .setRequestIndex(request.getSnapshotChunk().getRequestIndex() + 1)
                .getFileChunksBuilder(0);
        file.setOffset(file.getOffset() + file.getData().size()).clearData();
        return successor.build();
    }

    private static void syncTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                PrivateFiles.syncPath(path);
            }
        }
    }
}
