package io.tickgraph.server.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;

/** Repairs what a crash or a disk error can leave in a member's directory and makes it durable, before Ratis opens it. */
final class StorageRepair {
    private StorageRepair() {}

    static void repairDirectory(Path groupDirectory, long clusterId) throws IOException {
        Path logDirectory = groupDirectory.resolve("current");
        if (!Files.isDirectory(logDirectory)) {
            return;
        }
        deleteEntries(logDirectory, name -> name.startsWith(".") && name.endsWith(".tmp"));
        new VoteFile(groupDirectory).restoreVote();
        removeIncompleteSnapshots(groupDirectory);
        SegmentRepair.repairSegments(logDirectory, restoreSnapshot(groupDirectory, clusterId));
    }

    static void deleteEntries(Path directory, Predicate<String> nameFilter) throws IOException {
        for (Path entry : listFiles(directory, nameFilter)) {
            FileUtils.deleteFully(entry);
        }
    }

    /**
     * Ratis installs a snapshot by renaming {@code sm} to {@code sm.tmpTIME}, and then the received directory to {@code
     * sm}. After a crash between the two, the log still continues the previous snapshot.
     */
    private static void removeIncompleteSnapshots(Path groupDirectory) throws IOException {
        Path snapshotDirectory = groupDirectory.resolve("sm");
        Predicate<String> isReplacedDirectory = name -> name.startsWith("sm.tmp");
        List<Path> replacedDirectories = listFiles(groupDirectory, isReplacedDirectory);
        if (!replacedDirectories.isEmpty() && !Files.exists(snapshotDirectory)) {
            Files.move(Collections.max(replacedDirectories), snapshotDirectory);
        }
        deleteEntries(groupDirectory, isReplacedDirectory);
        deleteEntries(groupDirectory.resolve("tmp"), _ -> true);
        deleteEntries(snapshotDirectory, name -> name.endsWith(".tmp"));
    }

    /**
     * Ratis ignores a failed write of its configuration file, which may therefore be empty or outdated. It gets the
     * voters of the latest snapshot instead, and finds later ones in the log.
     *
     * @return the last entry of that snapshot, which is then verified and durable, or index -1
     */
    private static TermIndex restoreSnapshot(Path groupDirectory, long clusterId) throws IOException {
        Path configurationFile = groupDirectory.resolve("current", "raft-meta.conf");
        Optional<Path> snapshot =
                listFiles(groupDirectory.resolve("sm"), SimpleStateMachineStorage.SNAPSHOT_REGEX.asMatchPredicate())
                        .stream()
                        .max(Comparator.comparing(
                                file -> SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())));
        if (snapshot.isEmpty()) {
            Files.deleteIfExists(configurationFile);
            return TermIndex.valueOf(0, RaftLog.INVALID_LOG_INDEX);
        }
        Path file = snapshot.get();
        Files.write(
                configurationFile,
                SnapshotFile.readFrom(file, clusterId).configuration().toByteArray());
        SnapshotFile.syncWithDirectories(file);
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
    }

    static List<Path> listFiles(Path directory, Predicate<String> nameFilter) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> nameFilter.test(file.getFileName().toString()))
                    .toList();
        }
    }
}
