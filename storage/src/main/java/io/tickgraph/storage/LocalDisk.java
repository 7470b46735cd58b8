package io.tickgraph.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} in a directory of the local file system, which no other process may modify. */
public final class LocalDisk implements Disk {
    /** Bounds the temporary direct buffer that the JDK caches per thread for I/O on heap buffers. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    /** A direct write waits for the device, which only a large append amortizes. */
    private static final int MIN_DIRECT_APPEND_BYTES = 1 << 20;

    private final Path root;
    private final FileStore fileStore;
    private final DiskQuota quota;
    private final FileSystemReserve reserve;

    /** Opens {@code directory}, creating it if necessary, without a quota. */
    public LocalDisk(Path directory) throws IOException {
        this(directory, Long.MAX_VALUE);
    }

    /** Opens {@code directory}. An append fails if the total size of its files would exceed {@code quotaBytes}. */
    public LocalDisk(Path directory, long quotaBytes) throws IOException {
        this(directory, quotaBytes, 0);
    }

    /** The same, and an append also fails if it would leave the file system less than {@code reservedBytes}. */
    public LocalDisk(Path directory, long quotaBytes, long reservedBytes) throws IOException {
        createDirectories(directory.toAbsolutePath().normalize());
        root = directory.toRealPath();
        fileStore = Files.getFileStore(root);
        quota = new DiskQuota(quotaBytes);
        reserve = new FileSystemReserve(fileStore::getUsableSpace, reservedBytes);
        if (quotaBytes != Long.MAX_VALUE) {
            registerExistingFiles(root);
        }
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        return createFile(path, false);
    }

    @Override
    public DiskFile createUncached(String path) throws IOException {
        return createFile(path, true);
    }

    private DiskFile createFile(String path, boolean isUncached) throws IOException {
        Path file = resolvePath(path);
        createDirectories(Objects.requireNonNull(file.getParent()));
        // Truncation would destroy the content under the readers and mappings of the previous file.
        Files.deleteIfExists(file);
        return new LocalFile(
                file,
                FileChannel.open(file, CREATE_NEW, READ, WRITE),
                isUncached ? DirectWriter.tryOpen(file, fileStore) : null,
                createAccount(file));
    }

    private DiskQuota.Account createAccount(Path file) {
        DiskQuota.Account account = quota.addFile(file, 0);
        return sizeBytes -> {
            reserve.checkAppend(sizeBytes);
            account.reserveBytes(sizeBytes);
        };
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        Path file = resolvePath(path);
        return new LocalFile(file, FileChannel.open(file, READ), null, _ -> {
            throw new IOException("Cannot append to path=" + file + ", which is open for reading");
        });
    }

    @Override
    public MappedFile mapFile(String path) throws IOException {
        try (FileChannel channel = FileChannel.open(resolvePath(path), READ)) {
            Arena arena = Arena.ofShared();
            return new LocalMapping(arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
        }
    }

    @Override
    public List<String> listDirectory(String directory) throws IOException {
        return listEntries(resolvePath(directory)).stream()
                .map(entry -> entry.getFileName().toString())
                .sorted()
                .toList();
    }

    @Override
    public boolean tryLinkFile(String sourcePath, String targetPath) throws IOException {
        Path source = resolvePath(sourcePath);
        Path target = resolvePath(targetPath);
        createDirectories(Objects.requireNonNull(target.getParent()));
        deleteTree(target);
        quota.addFile(target, 0).reserveBytes(Files.size(source));
        try {
            Files.createLink(target, source);
            return true;
        } catch (FileSystemException | UnsupportedOperationException _) {
            // The file system has no hard links, or the file has the maximum number. Any other error recurs in a copy.
            quota.removeFile(target);
            return false;
        }
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) throws IOException {
        Path source = resolvePath(sourcePath);
        Path target = resolvePath(targetPath);
        createDirectories(Objects.requireNonNull(target.getParent()));
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        quota.moveTree(source, target);
    }

    @Override
    public void deletePath(String path) throws IOException {
        deleteTree(resolvePath(path));
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        forceDirectory(resolvePath(directory));
    }

    @Override
    public long getFreeBytes() throws IOException {
        return quota.updateFreeBytes(reserve.readFreeBytes());
    }

    @Override
    public long measureDirectory(String directory) throws IOException {
        return measureTree(resolvePath(directory).toFile());
    }

    /** Unlike {@link Files}, {@link File} reports a deleted entry as empty. */
    private static long measureTree(File file) {
        File[] entries = file.listFiles();
        return entries == null
                ? file.length()
                : Arrays.stream(entries).mapToLong(LocalDisk::measureTree).sum();
    }

    private Path resolvePath(String path) throws IOException {
        Path resolved = root.resolve(path).normalize();
        if (!resolved.startsWith(root)) {
            throw new IOException("path=" + path + " is outside the data directory " + root);
        }
        return resolved;
    }

    private void registerExistingFiles(Path directory) throws IOException {
        for (Path entry : listEntries(directory)) {
            if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
                registerExistingFiles(entry);
            } else {
                quota.addFile(entry, entry.toFile().length());
            }
        }
    }

    private void deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path entry : listEntries(path)) {
                deleteTree(entry);
            }
        }
        Files.deleteIfExists(path);
        quota.removeFile(path);
    }

    private static List<Path> listEntries(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (UncheckedIOException exception) {
            throw new IOException("Cannot list directory=" + directory, exception);
        }
    }

    /** Synchronized, so that no thread uses a directory that another has created but not yet made durable. */
    private synchronized void createDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            forceDirectory(parent);
        }
    }

    private static void forceDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    private record LocalFile(
            Path path, FileChannel channel, @Nullable DirectWriter directWriter, DiskQuota.Account account)
            implements DiskFile {
        @Override
        public void appendBytes(ByteBuffer source) throws IOException {
            account.reserveBytes(source.remaining());
            if (directWriter != null && source.remaining() >= MIN_DIRECT_APPEND_BYTES) {
                int unalignedBytes = Math.floorMod(-channel.position(), DirectWriter.ALIGNMENT_BYTES);
                writeCached(source.slice(source.position(), unalignedBytes));
                source.position(source.position() + unalignedBytes);
                channel.position(directWriter.writeAligned(source, channel.position()));
            }
            writeCached(source);
        }

        private void writeCached(ByteBuffer source) throws IOException {
            while (source.hasRemaining()) {
                source.position(source.position() + channel.write(sliceTransfer(source)));
            }
        }

        @Override
        public void readBytes(long offset, ByteBuffer target) throws IOException {
            long endOffset = offset + target.remaining();
            while (target.hasRemaining()) {
                int readBytes = channel.read(sliceTransfer(target), endOffset - target.remaining());
                if (readBytes < 0) {
                    throw new EOFException("path=" + path + " ends before offset=" + endOffset);
                }
                target.position(target.position() + readBytes);
            }
        }

        @Override
        public long getSizeBytes() throws IOException {
            return channel.size();
        }

        @Override
        public void syncContent() throws IOException {
            channel.force(false); // fdatasync also persists the file size.
        }

        @Override
        public void close() throws IOException {
            try (channel) {
                if (directWriter != null) {
                    directWriter.close();
                }
            }
        }

        private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
            return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
        }
    }

    private record LocalMapping(Arena arena, MemorySegment segment) implements MappedFile {
        @Override
        public MemorySegment getSegment() {
            return segment;
        }

        @Override
        public synchronized void close() {
            if (arena.scope().isAlive()) {
                arena.close();
            }
        }
    }
}
