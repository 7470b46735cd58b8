package io.tickgraph.graph;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.FileLockInterruptionException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Locks between processes, which last until the channel is closed. A file system without locks is an error, because two
 * writers would corrupt each other's files. Each {@code path} is the channel's file, which that error names.
 */
public final class FileLocks {
    private FileLocks() {}

    private interface LockCall {
        @Nullable
        FileLock acquireLock() throws IOException;
    }

    /** Returns false if another process holds a lock. */
    public static boolean tryLock(FileChannel channel, Path path) throws IOException {
        return runLockCall(channel::tryLock, path);
    }

    /** Returns false if another process holds an exclusive lock. */
    public static boolean tryLockShared(FileChannel channel, Path path) throws IOException {
        return runLockCall(() -> channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true), path);
    }

    public static void awaitLock(FileChannel channel, Path path) throws IOException {
        runLockCall(channel::lock, path);
    }

    private static boolean runLockCall(LockCall call, Path path) throws IOException {
        try {
            return call.acquireLock() != null;
        } catch (ClosedChannelException | FileLockInterruptionException interruption) {
            throw interruption;
        } catch (IOException exception) {
            throw new IOException(
                    "Cannot lock " + path + ": " + exception.getMessage() + ". Choose a directory on a file system with"
                            + " POSIX locks. Lustre needs the mount option flock, and NFSv3 its lock service.",
                    exception);
        }
    }
}
