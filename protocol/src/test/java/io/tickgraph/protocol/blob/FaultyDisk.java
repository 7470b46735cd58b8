package io.tickgraph.protocol.blob;

import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.Disk;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/** An in-memory disk with one directory, which loses unsynced changes and injects failures. */
final class FaultyDisk implements Disk {
    private final Random random;
    private final Map<String, MemoryFile> files = new TreeMap<>();
    private Map<String, MemoryFile> durableFiles = new TreeMap<>();
    long capacityBytes = 1L << 40;
    double failureProbability;

    FaultyDisk(Random random) {
        this.random = random;
    }

    /** Returns the disk as it would be after a power loss. */
    FaultyDisk copyDurableState() {
        var copy = new FaultyDisk(random);
        durableFiles.forEach((path, file) -> {
            MemoryFile restored = copy.new MemoryFile();
            restored.content = Arrays.copyOf(file.content, file.syncedBytes);
            restored.sizeBytes = file.syncedBytes;
            restored.syncedBytes = file.syncedBytes;
            copy.files.put(path, restored);
            copy.durableFiles.put(path, restored);
        });
        return copy;
    }

    boolean holdsDurably(BlobRef blob) {
        MemoryFile file = durableFiles.get(BlobFiles.getPath(blob));
        return files.containsKey(BlobFiles.getPath(blob)) && file != null && file.syncedBytes == blob.sizeBytes();
    }

    int getFileCount() {
        return files.size();
    }

    void corruptBlob(BlobRef blob) {
        Objects.requireNonNull(files.get(BlobFiles.getPath(blob))).content[0] ^= 1;
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        injectFailure();
        var file = new MemoryFile();
        files.put(path, file);
        return file;
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        return getFile(path);
    }

    @Override
    public MappedFile mapFile(String path) throws IOException {
        MemoryFile file = getFile(path);
        return new MappedFile() {
            @Override
            public MemorySegment getSegment() {
                return MemorySegment.ofArray(file.content).asSlice(0, file.sizeBytes);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public List<String> listDirectory(String directory) throws IOException {
        injectFailure();
        return files.keySet().stream()
                .map(path -> path.substring(directory.length() + 1))
                .toList();
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) throws IOException {
        files.put(targetPath, getFile(sourcePath));
        files.remove(sourcePath);
    }

    @Override
    public void deletePath(String path) {
        files.remove(path);
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        injectFailure();
        durableFiles = new TreeMap<>(files);
    }

    @Override
    public long getFreeBytes() {
        return Math.max(
                0,
                capacityBytes
                        - files.values().stream()
                                .mapToLong(file -> file.sizeBytes)
                                .sum());
    }

    @Override
    public long measureDirectory(String directory) {
        throw new UnsupportedOperationException("The blob store measures no directory");
    }

    private MemoryFile getFile(String path) throws IOException {
        injectFailure();
        return Optional.ofNullable(files.get(path)).orElseThrow(() -> new NoSuchFileException(path));
    }

    private void injectFailure() throws IOException {
        if (random.nextDouble() < failureProbability) {
            throw new IOException("Injected disk failure");
        }
    }

    private final class MemoryFile implements DiskFile {
        byte[] content = new byte[0];
        int sizeBytes;
        int syncedBytes;

        @Override
        public void appendBytes(ByteBuffer source) throws IOException {
            injectFailure();
            int offset = sizeBytes;
            sizeBytes += source.remaining();
            if (sizeBytes > content.length) {
                content = Arrays.copyOf(content, Math.max(sizeBytes, 2 * offset));
            }
            source.get(content, offset, source.remaining());
        }

        @Override
        public void readBytes(long offset, ByteBuffer target) throws IOException {
            injectFailure();
            target.put(content, (int) offset, target.remaining());
        }

        @Override
        public long getSizeBytes() {
            return sizeBytes;
        }

        @Override
        public void syncContent() throws IOException {
            injectFailure();
            syncedBytes = sizeBytes;
        }

        @Override
        public void close() {}
    }
}
