package io.tickgraph.results;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** A file that is written as {@code NAME.partial} and replaces {@code NAME} only once it is complete and durable. */
public final class PendingFile implements AutoCloseable {
    private final Path target;
    private final Path partial;

    public PendingFile(Path file) throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new InvalidInputException("Cannot write " + file + ": it exists and is not a regular file");
        }
        target = file.toAbsolutePath();
        partial = target.resolveSibling(target.getFileName() + ".partial");
        Files.createDirectories(target.resolveSibling(""));
    }

    public Path getPartialPath() {
        return partial;
    }

    public void commitFile() throws IOException {
        commitAs(target);
    }

    /** Renames the file to {@code destination}, which must be on the same file system. */
    void commitAs(Path destination) throws IOException {
        // A user may delete the run from the cluster as soon as its results have been written.
        try (var channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
        Files.move(partial, destination, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(destination.toAbsolutePath().resolveSibling(""));
    }

    static void syncDirectory(Path directory) throws IOException {
        try (var channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    /** Deletes the file unless it was committed. */
    @Override
    public void close() throws IOException {
        Files.deleteIfExists(partial);
    }
}
