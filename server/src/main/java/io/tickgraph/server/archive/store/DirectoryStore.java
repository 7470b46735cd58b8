package io.tickgraph.server.archive.store;

import io.tickgraph.api.InvalidInputException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A directory on a file system that has hard links. A crash may leave a file {@code NAME.RANDOM.tmp}. */
record DirectoryStore(Path root) implements ObjectStore {
    private static final int BUFFER_BYTES = 256 << 10;

    @Override
    public Map<String, Long> listFiles(String directory) throws IOException {
        var sizesByName = new HashMap<String, Long>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(root.resolve(directory))) {
            for (Path entry : entries) {
                try {
                    sizesByName.put(entry.getFileName().toString(), Files.size(entry));
                } catch (NoSuchFileException deletedMeanwhile) {
                    // It is no longer an entry.
                }
            }
        } catch (NoSuchFileException absent) {
            return Map.of();
        } catch (NotDirectoryException | AccessDeniedException exception) {
            throw createRefusal(exception);
        }
        return sizesByName;
    }

    @Override
    public InputStream openFile(String name) throws IOException {
        return Files.newInputStream(root.resolve(name));
    }

    @Override
    public void createDirectory(String directory) throws IOException {
        Path path = root.resolve(directory);
        if (Files.isDirectory(path)) {
            return;
        }
        Path existing = path;
        while (!Files.exists(existing)) {
            existing = existing.resolveSibling("");
        }
        try {
            Files.createDirectories(path);
        } catch (FileSystemException exception) {
            throw createRefusal(exception);
        }
        for (Path created = path; !created.equals(existing); created = created.resolveSibling("")) {
            syncParent(created);
        }
    }

    @Override
    public void writeFile(String name, InputStream content, long sizeBytes) throws IOException {
        Path temporary = getTemporaryPath(name);
        try {
            writeDurably(temporary, content);
            syncParent(Files.move(temporary, root.resolve(name), StandardCopyOption.ATOMIC_MOVE));
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    /** Unlike a rename, a link fails if its name exists, also on NFS. */
    @Override
    public boolean createFile(String name, byte[] content) throws IOException {
        Path temporary = getTemporaryPath(name);
        try {
            writeDurably(temporary, new ByteArrayInputStream(content));
            syncParent(Files.createLink(root.resolve(name), temporary));
            return true;
        } catch (FileAlreadyExistsException exception) {
            return false;
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    @Override
    public void deleteFiles(List<String> names) throws IOException {
        for (String name : names) {
            Files.deleteIfExists(root.resolve(name));
        }
    }

    private Path getTemporaryPath(String name) {
        return root.resolve(name + "." + UUID.randomUUID() + ".tmp");
    }

    private static void writeDurably(Path file, InputStream content) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            var output = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
            content.transferTo(output);
            output.flush();
            channel.force(true);
        }
    }

    private static void syncParent(Path path) throws IOException {
        try (var channel = FileChannel.open(path.resolveSibling(""))) {
            channel.force(true);
        }
    }

    private InvalidInputException createRefusal(FileSystemException cause) {
        return new InvalidInputException("Cannot use " + root + " as an archive's directory: " + cause, cause);
    }
}
