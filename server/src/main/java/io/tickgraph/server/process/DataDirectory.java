package io.tickgraph.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.FileLocks;
import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data directory of one process: locked, and stamped with the format version, cluster id and role. */
public final class DataDirectory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final int FORMAT_VERSION = 1;
    private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs", "devtmpfs", "rootfs");
    private static final Duration LOCK_RETRY_DELAY = Duration.ofMillis(50);

    private final Path root;
    private final FileChannel lockChannel;
    private final List<Optional<Object>> fileKeys;

    private DataDirectory(Path root, FileChannel lockChannel) throws IOException {
        this.root = root;
        this.lockChannel = lockChannel;
        PrivateFiles.createDirectory(getStorePath());
        fileKeys = readFileKeys();
    }

    /** Refuses a directory, existing or not, on a file system that loses synced data at a restart. */
    public static void checkDurable(Path directory) throws IOException {
        Path existing = findExistingAncestor(directory);
        String type = MountTable.findFileSystemType(existing)
                .orElse(Files.getFileStore(existing).type());
        if (MEMORY_FILE_SYSTEMS.contains(type)) {
            throw new InvalidInputException(directory + " is on " + type + ", which keeps files in memory only, so a "
                    + "restart of this machine would lose committed ticks. Choose a directory on a disk");
        }
    }

    /** Returns whether another process has opened {@code root}, whatever its user or PID namespace. */
    public static boolean isInUse(Path root) throws IOException {
        try (FileChannel lockChannel = FileChannel.open(getLockPath(root), StandardOpenOption.READ)) {
            return !FileLocks.tryLockShared(lockChannel, getLockPath(root));
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    public static boolean hasCommitLog(Path root) throws IOException {
        return hasEntries(getCommitLogPath(root));
    }

    public static boolean hasBlobs(Path root) throws IOException {
        return hasEntries(getStorePath(root).resolve("blobs"));
    }

    private static boolean hasEntries(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.findAny().isPresent();
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Opens or creates {@code root}. {@code lockTimeout} covers the exit of a process that was just killed. */
    static DataDirectory open(Path root, long clusterId, String role, Duration lockTimeout)
            throws IOException, InterruptedException {
        FileStore fileStore = Files.getFileStore(findExistingAncestor(root));
        // A read-only or virtual file system also has no usable bytes, and never will.
        FullDiskRetry.Operation<Long> usableBytes = () ->
                fileStore.isReadOnly() || fileStore.getTotalSpace() == 0 ? Long.MAX_VALUE : fileStore.getUsableSpace();
        return FullDiskRetry.runOperation(root, usableBytes, () -> lockAndStamp(root, clusterId, role, lockTimeout));
    }

    private static Path findExistingAncestor(Path directory) {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = existing.resolveSibling("");
        }
        return existing;
    }

    private static DataDirectory lockAndStamp(Path root, long clusterId, String role, Duration lockTimeout)
            throws IOException, InterruptedException {
        PrivateFiles.createDirectory(root);
        FileChannel lockChannel =
                FileChannel.open(getLockPath(root), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            for (long retryCount = lockTimeout.dividedBy(LOCK_RETRY_DELAY);
                    !FileLocks.tryLock(lockChannel, getLockPath(root));
                    retryCount--) {
                if (retryCount <= 0) {
                    throw new InvalidInputException("Another process is using the data directory " + root);
                }
                Thread.sleep(LOCK_RETRY_DELAY);
            }
            checkOrWriteStamp(root, "format_version=" + FORMAT_VERSION + " cluster_id=" + clusterId + " role=" + role);
            return new DataDirectory(root, lockChannel);
        } catch (IOException | InterruptedException | RuntimeException exception) {
            lockChannel.close();
            throw exception;
        }
    }

    /** Returns the directory of blobs, logs and checkpoints. */
    Path getStorePath() {
        return getStorePath(root);
    }

    static Path getStorePath(Path root) {
        return root.resolve("store");
    }

    Path getCommitLogPath() {
        return getCommitLogPath(root);
    }

    static Path getCommitLogPath(Path root) {
        return root.resolve("commit-log");
    }

    /** Returns false if the directory was deleted, emptied, replaced or unmounted after it was opened. */
    boolean isIntact() {
        try {
            return readFileKeys().equals(fileKeys);
        } catch (IOException exception) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static Path getLockPath(Path root) {
        return root.resolve("tickgraph.lock");
    }

    private List<Optional<Object>> readFileKeys() throws IOException {
        var keys = new ArrayList<Optional<Object>>();
        for (Path path : List.of(getLockPath(root), getStorePath())) {
            keys.add(Optional.ofNullable(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey()));
        }
        return keys;
    }

    /** The stamp is one line of text, followed by a line with its checksum. */
    private static void checkOrWriteStamp(Path root, String expectedStamp) throws IOException {
        Path file = root.resolve("tickgraph.stamp");
        if (Files.exists(file)) {
            String content = new String(Files.readAllBytes(file), UTF_8);
            String stamp = content.lines().findFirst().orElse("");
            if (content.equals(appendChecksum(stamp))) {
                if (stamp.equals(expectedStamp)) {
                    return;
                }
                throw new InvalidInputException("The data directory " + root + " has " + stamp
                        + ", but this process needs " + expectedStamp + ". Choose another directory");
            }
            // Refusing to start would turn one corrupt block into a lost machine. The other files are verified on use.
            LOGGER.warn("Rewriting {}, which is corrupt", file);
        }
        PrivateFiles.writeAtomically(file, appendChecksum(expectedStamp).getBytes(UTF_8));
    }

    private static String appendChecksum(String stamp) {
        var checksum = new CRC32C();
        checksum.update(stamp.getBytes(UTF_8));
        return stamp + "\ncrc32c=" + Long.toHexString(checksum.getValue()) + "\n";
    }
}
