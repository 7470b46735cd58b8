package io.tickgraph.graph;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Renames the staged files of a graph directory. A commit record with their names precedes the first rename, so that
 * the next reader or writer can complete an interrupted replacement.
 */
final class GraphReplacement {
    private static final String RECORD_FILE_NAME = ".replacement";
    private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(10);

    private GraphReplacement() {}

    /** Makes the durable staged files {@code names} the directory's graph. The caller holds the directory's lock. */
    static synchronized void replaceFiles(Path directory, Collection<String> names) throws IOException {
        Path partial = directory.resolve(RECORD_FILE_NAME + GraphWriter.TEMPORARY_SUFFIX);
        Files.write(partial, names, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        syncDirectory(directory);
        Files.move(partial, directory.resolve(RECORD_FILE_NAME), ATOMIC_MOVE);
        syncDirectory(directory);
        completeRenames(directory);
    }

    static boolean isPending(Path directory) {
        return Files.exists(directory.resolve(RECORD_FILE_NAME));
    }

    /** Waits for the writer of a pending replacement, or completes it if the writer has ended. */
    static void awaitCompletion(Path directory) {
        while (isPending(directory)) {
            tryComplete(directory);
        }
    }

    /** The monitor excludes the threads of this process, which the file lock does not. */
    private static synchronized void tryComplete(Path directory) {
        if (isPending(directory)) {
            Path lockPath = directory.resolve(GraphWriter.LOCK_FILE_NAME);
            try (var lockFile = FileChannel.open(lockPath, CREATE, WRITE)) {
                if (!FileLocks.tryLock(lockFile, lockPath)) {
                    LockSupport.parkNanos(LOCK_POLL_INTERVAL.toNanos());
                } else {
                    completeRenames(directory);
                }
            } catch (IOException exception) {
                throw new InvalidInputException(
                        "The replacement of the graph " + directory + " is incomplete, and completing it failed: "
                                + exception + ". Run 'tickgraph graph info' on it as a user who can write to it.",
                        exception);
            }
        }
    }

    /** Can be repeated after an interruption at any step. The caller holds the directory's lock. */
    static void completeRenames(Path directory) throws IOException {
        if (!isPending(directory)) {
            return;
        }
        if (Files.exists(directory.resolve(GraphDirectory.MANIFEST_FILE_NAME + GraphWriter.TEMPORARY_SUFFIX))) {
            Set<String> names = Set.copyOf(Files.readAllLines(directory.resolve(RECORD_FILE_NAME)));
            GraphWriter.deleteGraphFiles(
                    directory, name -> !names.contains(name.replace(GraphWriter.TEMPORARY_SUFFIX, "")));
            for (String stagedName : GraphWriter.listStagedNames(directory)) {
                if (!stagedName.equals(GraphDirectory.MANIFEST_FILE_NAME)) {
                    renameFile(directory, stagedName);
                }
            }
            syncDirectory(directory);
            renameFile(directory, GraphDirectory.MANIFEST_FILE_NAME);
            syncDirectory(directory);
        }
        Files.delete(directory.resolve(RECORD_FILE_NAME));
        syncDirectory(directory);
    }

    private static void renameFile(Path directory, String name) throws IOException {
        Files.move(directory.resolve(name + GraphWriter.TEMPORARY_SUFFIX), directory.resolve(name), ATOMIC_MOVE);
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
