package io.tickgraph.server.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The file with a member's term and vote. Ratis replaces it by an empty file if a write fails, as on a full disk. A hard
 * link keeps the last version that the member has acted on, so restoring that version revokes no vote.
 */
final class VoteFile {
    private final Path file;
    private final Path backup;

    VoteFile(Path groupDirectory) {
        file = groupDirectory.resolve("current", "raft-meta");
        backup = file.resolveSibling("vote-backup");
    }

    /** Must succeed, and be followed by a sync of the directory, before the member acts on its term or vote. */
    synchronized void createBackup() throws IOException {
        linkNonEmptyFile(file, backup);
    }

    void restoreIfEmpty() throws IOException {
        if (Files.exists(file) && Files.size(file) == 0 && Files.exists(backup)) {
            linkNonEmptyFile(backup, file);
        }
    }

    private static void linkNonEmptyFile(Path source, Path target) throws IOException {
        Path link = target.resolveSibling("vote-link");
        Files.deleteIfExists(link);
        Files.createLink(link, source);
        if (Files.size(link) == 0) {
            throw new IOException(source + " is empty, because a write to it has failed");
        }
        Files.move(link, target, StandardCopyOption.ATOMIC_MOVE);
    }
}
