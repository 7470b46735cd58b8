package io.tickgraph.results;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.FileLocks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An exclusive lock between commands. Its holder deletes the file; a file that a killed command left is not a lock. */
public final class LockFile implements AutoCloseable {
    /** Closing any channel of a file releases this process's lock on it, so a second thread must not open it. */
    private static final Set<Path> HELD_PATHS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel channel;
    private final FileChannel identityProbe;

    private LockFile(Path path, FileChannel channel, FileChannel identityProbe) {
        this.path = path;
        this.channel = channel;
        this.identityProbe = identityProbe;
    }

    /** Excludes other commands from writing {@code outputFile}, with a hidden file beside it. */
    public static LockFile lockOutputFile(Path outputFile) throws IOException {
        return tryLock(outputFile.resolveSibling("." + outputFile.getFileName() + ".lock"))
                .orElseThrow(() -> new InvalidInputException("Another tickgraph command is writing " + outputFile
                        + ". Wait for it, or choose another output."));
    }

    /** Creates {@code file} and its directories. Returns an empty result if the lock is held. */
    static Optional<LockFile> tryLock(Path file) throws IOException {
        Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
        Optional<LockFile> lock = Optional.empty();
        try {
            Path path = directory.toRealPath().resolve(file.getFileName());
            if (HELD_PATHS.add(path)) {
                try {
                    lock = tryLockBetweenProcesses(path);
                } finally {
                    if (lock.isEmpty()) {
                        HELD_PATHS.remove(path);
                    }
                }
            }
            return lock;
        } catch (NoSuchFileException deletedByHolder) {
            return Optional.empty();
        }
    }

    /**
     * The previous holder may delete the file between the opening and the locking. The JVM refuses a second lock only
     * on the same inode, so the refusal proves that {@code path} still names the locked file.
     */
    private static Optional<LockFile> tryLockBetweenProcesses(Path path) throws IOException {
        Optional<LockFile> lock = Optional.empty();
        FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (FileLocks.tryLock(channel, path)) {
                FileChannel identityProbe = FileChannel.open(path, StandardOpenOption.WRITE);
                try {
                    var _ = identityProbe.tryLock();
                } catch (OverlappingFileLockException sameInode) {
                    lock = Optional.of(new LockFile(path, channel, identityProbe));
                } finally {
                    if (lock.isEmpty()) {
                        identityProbe.close();
                    }
                }
            }
            return lock;
        } finally {
            if (lock.isEmpty()) {
                channel.close();
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (!channel.isOpen()) {
            return;
        }
        try (channel;
                identityProbe) {
            Files.deleteIfExists(path);
        } finally {
            HELD_PATHS.remove(path);
        }
    }
}
