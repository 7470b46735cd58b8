package io.tickgraph.simulation;

import io.tickgraph.storage.Disk;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.MappedFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An in-memory data directory that loses and tears unsynced writes, fills up, fails, hangs and corrupts files. */
final class SimulatedDisk implements Disk {
    boolean isFull;
    long capacityBytes = 64L << 30;
    boolean hasDamagedSpillFile;
    double syncFailureProbability;
    boolean isReadOnly;
    boolean hasHardLinks = true;

    /** Limits {@link #readFailureCount} and {@link #isHung} to the files that were opened under such a path. */
    String failingPathPrefix = "";

    /** The number of further reads that fail. */
    int readFailureCount;

    /** While set, the fsync of a file blocks its task. */
    boolean isHung;

    /** If positive, the number of modifying operations after which the power fails, in the middle of a task. */
    int operationsUntilPowerLoss;

    private final World world;
    private NavigableMap<String, Inode> files = new TreeMap<>();
    private NavigableMap<String, Inode> durableFiles = new TreeMap<>();
    private boolean isPoweredOff;

    /** Unwinds the task during which the power failed. */
    static final class PowerLoss extends Error {
        private static final long serialVersionUID = 1L;
    }

    SimulatedDisk(World world) {
        this.world = world;
    }

    boolean isPoweredOff() {
        return isPoweredOff;
    }

    /** Returns the files under {@code directory} whose names are certain to survive a power loss. */
    Map<String, Inode> getFiles(String directory) {
        return selectTree(files, directory);
    }

    Map<String, Inode> getDurableFiles(String directory) {
        return selectTree(durableFiles, directory);
    }

    /** Returns one of the states that a power loss could leave now. */
    NavigableMap<String, Inode> createCrashImage() {
        var paths = new TreeSet<>(files.keySet());
        paths.addAll(durableFiles.keySet());
        var image = new TreeMap<String, Inode>();
        for (String path : paths) {
            Inode inode = (world.random.nextBoolean() ? files : durableFiles).get(path);
            if (inode != null) {
                Inode copy = inode.copyPrefix(world.random.nextInt(inode.syncedBytes, inode.sizeBytes + 1));
                if (copy.sizeBytes > inode.syncedBytes && world.random.nextBoolean()) {
                    int holeStart = world.random.nextInt(inode.syncedBytes, copy.sizeBytes);
                    Arrays.fill(copy.content, holeStart, Math.min(copy.sizeBytes, holeStart + 64), (byte) 0);
                }
                image.put(path, copy);
            }
        }
        return image;
    }

    boolean hasFile(String path, byte[] expectedContent) {
        Inode inode = files.get(path);
        return inode != null
                && Arrays.equals(inode.content, 0, inode.sizeBytes, expectedContent, 0, expectedContent.length);
    }

    /** Durably replaces the file at {@code path}, or deletes it if {@code content} is null. */
    void setFile(String path, byte @Nullable [] content) {
        files.remove(path);
        durableFiles.remove(path);
        if (content != null) {
            var inode = new Inode();
            inode.append(ByteBuffer.wrap(content), content.length);
            inode.syncedBytes = content.length;
            files.put(path, inode);
            durableFiles.put(path, inode);
        }
    }

    void restoreImage(NavigableMap<String, Inode> image) {
        files = image;
        durableFiles = new TreeMap<>(image);
        isPoweredOff = false;
        operationsUntilPowerLoss = 0;
    }

    /** Flips a bit of a random file, truncates it, or replaces it with another. Returns its path. */
    String damageFile() {
        List<String> paths = files.entrySet().stream()
                .filter(entry -> entry.getValue().sizeBytes > 0)
                .map(Map.Entry::getKey)
                .toList();
        if (paths.isEmpty()) {
            return "no file";
        }
        String path = world.drawElement(paths);
        Inode inode = Objects.requireNonNull(files.get(path));
        // This may be the only copy of a blob, before its rename.
        world.recordBlob(Arrays.copyOf(inode.content, inode.sizeBytes));
        int offset = world.random.nextInt(inode.sizeBytes);
        switch (world.random.nextInt(4)) {
            case 0 -> inode.sizeBytes = offset;
            case 1 -> {
                Inode other = Objects.requireNonNull(files.get(world.drawElement(paths)));
                inode.content = other.content.clone();
                inode.sizeBytes = other.sizeBytes;
            }
            default -> inode.content[offset] ^= (byte) (1 << world.random.nextInt(Byte.SIZE));
        }
        inode.syncedBytes = Math.min(inode.syncedBytes, inode.sizeBytes);
        return path;
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        countModification();
        requireWritable();
        if (isFull && world.random.nextBoolean()) {
            throw new IOException("No space left on device");
        }
        var inode = new Inode();
        files.put(path, inode);
        return openInode(inode, path);
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        return openInode(getInode(path), path);
    }

    @Override
    public MappedFile mapFile(String path) throws IOException {
        Inode inode = getInode(path);
        // Closing a shared arena is slow, and only the tasks of a hung disk run on other threads.
        Arena arena = isHung || SuspendableTask.isInsideTask() ? Arena.ofShared() : Arena.ofConfined();
        MemorySegment segment = arena.allocate(inode.sizeBytes, 64)
                .copyFrom(MemorySegment.ofArray(inode.content).asSlice(0, inode.sizeBytes));
        Runnable closer = arena::close;
        world.nativeResources.add(closer);
        return new MappedFile() {
            @Override
            public MemorySegment getSegment() {
                return segment;
            }

            @Override
            public void close() {
                world.nativeResources.remove(closer);
                arena.close();
            }
        };
    }

    @Override
    public List<String> listDirectory(String directory) {
        int start = directory.length() + 1;
        return selectTree(files, directory).keySet().stream()
                .map(path -> path.substring(start, (path + "/").indexOf('/', start)))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public boolean tryLinkFile(String sourcePath, String targetPath) throws IOException {
        if (!hasHardLinks) {
            return false;
        }
        countModification();
        requireWritable();
        Inode inode = getInode(sourcePath);
        if (inode.sizeBytes > getFreeBytes()) {
            throw new IOException("No space left on device");
        }
        files.put(targetPath, inode);
        return true;
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) throws IOException {
        countModification();
        requireWritable();
        Inode inode = getInode(sourcePath);
        world.recordBlob(Arrays.copyOf(inode.content, inode.sizeBytes));
        files.put(targetPath, inode);
        files.remove(sourcePath);
    }

    @Override
    public void deletePath(String path) {
        countModification();
        files.remove(path);
        selectTree(files, path).clear();
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        countModification();
        if (world.drawChance(syncFailureProbability)) {
            throw new IOException("Input/output error");
        }
        Predicate<String> isChild = path -> path.lastIndexOf('/') == directory.length();
        selectTree(durableFiles, directory).keySet().removeIf(isChild);
        selectTree(files, directory).forEach((path, inode) -> {
            if (isChild.test(path)) {
                durableFiles.put(path, inode);
            }
        });
    }

    @Override
    public long getFreeBytes() {
        long usedBytes = 0;
        for (Inode inode : files.values()) {
            usedBytes += inode.sizeBytes;
        }
        return isFull ? 0 : Math.max(0, capacityBytes - usedBytes);
    }

    @Override
    public long measureDirectory(String directory) {
        return selectTree(files, directory).values().stream()
                .mapToLong(inode -> inode.sizeBytes)
                .sum();
    }

    /** Opens {@code inode} for an observer, whose reads never fail. */
    DiskFile openInode(Inode inode) {
        return openInode(inode, null);
    }

    private DiskFile openInode(Inode inode, @Nullable String path) {
        return new DiskFile() {
            private boolean isClosed;

            @Override
            public void appendBytes(ByteBuffer source) throws IOException {
                countModification();
                requireWritable();
                boolean lacksSpace = isFull || source.remaining() > getFreeBytes();
                inode.append(source, lacksSpace ? world.random.nextInt(source.remaining() + 1) : source.remaining());
                if (lacksSpace) {
                    throw new IOException("No space left on device");
                }
            }

            @Override
            public void readBytes(long offset, ByteBuffer target) throws IOException {
                world.checkInvariant(!isClosed, () -> "A closed file was read");
                if (readFailureCount > 0 && isFailingPath(path)) {
                    readFailureCount--;
                    throw new IOException("Input/output error");
                }
                if (offset + target.remaining() > inode.sizeBytes) {
                    throw new EOFException();
                }
                target.put(inode.content, (int) offset, target.remaining());
            }

            @Override
            public long getSizeBytes() {
                return inode.sizeBytes;
            }

            @Override
            public void syncContent() throws IOException {
                while (isHung && isFailingPath(path)) {
                    SuspendableTask.suspendCurrentTask();
                }
                countModification();
                if (inode.sizeBytes > inode.syncedBytes && world.drawChance(syncFailureProbability)) {
                    inode.hasFailedSync = true;
                    throw new IOException("Input/output error");
                }
                if (!inode.hasFailedSync) {
                    inode.syncedBytes = inode.sizeBytes;
                }
            }

            @Override
            public void close() {
                isClosed = true;
            }
        };
    }

    private static NavigableMap<String, Inode> selectTree(NavigableMap<String, Inode> allFiles, String directory) {
        return allFiles.subMap(directory + '/', true, directory + (char) ('/' + 1), false);
    }

    private Inode getInode(String path) throws NoSuchFileException {
        Inode inode = files.get(path);
        if (inode == null) {
            throw new NoSuchFileException(path);
        }
        return inode;
    }

    private boolean isFailingPath(@Nullable String path) {
        return path != null && path.startsWith(failingPathPrefix);
    }

    private void requireWritable() throws IOException {
        if (isReadOnly) {
            throw new IOException("Read-only file system");
        }
    }

    private void countModification() {
        isPoweredOff |= operationsUntilPowerLoss > 0 && --operationsUntilPowerLoss == 0;
        if (isPoweredOff) {
            throw new PowerLoss();
        }
    }
}
