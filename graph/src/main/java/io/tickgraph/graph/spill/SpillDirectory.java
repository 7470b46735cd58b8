package io.tickgraph.graph.spill;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.file.PathUtils;

/** A directory of temporary files, deleted on close and on an orderly shutdown of the JVM. */
public final class SpillDirectory implements Closeable {
    private final Path directory;
    private final AtomicLong fileCount = new AtomicLong();
    private final Thread shutdownHook = new Thread(this::deleteOnShutdown);

    public SpillDirectory(Path parent) throws IOException {
        this(parent, ".tickgraph-import-");
    }

    public SpillDirectory(Path parent, String namePrefix) throws IOException {
        directory = Files.createTempDirectory(Files.createDirectories(parent), namePrefix);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Returns an unused path in this directory. Thread-safe. */
    public Path allocatePath() {
        return directory.resolve(Long.toString(fileCount.getAndIncrement()));
    }

    @Override
    public void close() throws IOException {
        deleteFiles();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException expected) {
            // The JVM is shutting down; the hook finds nothing left to delete.
        }
    }

    private void deleteOnShutdown() {
        try {
            deleteFiles();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private synchronized void deleteFiles() throws IOException {
        if (!Files.exists(directory)) {
            return;
        }
        // After the rename, threads that are still running cannot create further files.
        PathUtils.deleteDirectory(Files.move(directory, Path.of(directory + ".deleted")));
    }
}
