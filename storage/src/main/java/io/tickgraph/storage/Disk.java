package io.tickgraph.storage;

import java.io.IOException;
import java.util.List;

/**
 * The data directory of one process. Paths are relative and use {@code /}. Methods block and are thread-safe.
 *
 * <p>File content survives a power loss only after {@link DiskFile#syncContent}; a creation, rename or deletion only after
 * {@link #syncDirectory}.
 */
public interface Disk {
    /** Creates an empty file, replacing any other at {@code path}. Missing parent directories are created durably. */
    DiskFile createFile(String path) throws IOException;

    /** Like {@link #createFile}, for a file that is seldom read: large appends may bypass the page cache. */
    default DiskFile createUncached(String path) throws IOException {
        return createFile(path);
    }

    /** Opens an existing file for reading and syncing. */
    DiskFile openFile(String path) throws IOException;

    /** Maps a file that no longer changes into native memory, aligned to at least 64 bytes. */
    MappedFile mapFile(String path) throws IOException;

    /** Returns the sorted names of the entries of {@code directory}; empty if it does not exist. */
    List<String> listDirectory(String directory) throws IOException;

    /**
     * Gives a synced file that no longer changes the further name {@code targetPath}, replacing any other file there. It counts
     * towards the used bytes under each name. Returns false if the file system cannot do so.
     */
    default boolean tryLinkFile(String sourcePath, String targetPath) throws IOException {
        return false;
    }

    /** Renames atomically, replacing {@code targetPath}. */
    void renamePath(String sourcePath, String targetPath) throws IOException;

    /** Deletes a file or a directory tree, if it exists. Open and mapped files stay readable. */
    void deletePath(String path) throws IOException;

    void syncDirectory(String directory) throws IOException;

    /** Returns how many more bytes this process may store. */
    long getFreeBytes() throws IOException;

    /** Returns the total size of the files under {@code directory}, without those that are deleted meanwhile. */
    long measureDirectory(String directory) throws IOException;
}
