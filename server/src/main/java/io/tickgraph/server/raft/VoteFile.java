package io.tickgraph.server.raft;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;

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
        Path link = file.resolveSibling("vote-link");
        Files.deleteIfExists(link);
        Files.createLink(link, file);
        if (Files.size(link) == 0) {
            throw new IOException(file + " is empty, because a write to it has failed");
        }
        Files.move(link, backup, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Also rewrites the file, because after a failed write its content may be in the page cache only. */
    void restoreVote() throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        byte[] content = Files.readAllBytes(file);
        boolean isUnwritten = Arrays.equals(content, new byte[content.length]);
        PrivateFiles.writeAtomically(file, isUnwritten && Files.exists(backup) ? Files.readAllBytes(backup) : content);
    }
}
