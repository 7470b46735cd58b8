package io.tickgraph.server.archive.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/**
 * Files under one URL, named {@code DIRECTORY/NAME}. Methods block and are thread-safe.
 *
 * <p>A file becomes visible only when it is complete and durable. A method throws {@link InvalidInputException} if the store
 * refuses the URL or the credentials, and {@link IOException} if a later attempt may succeed.
 */
public interface ObjectStore {
    /** Returns the sizes of the entries of {@code directory}, which is "" for the top level. An absent directory has none. */
    Map<String, Long> listFiles(String directory) throws IOException;

    /** Throws {@link java.nio.file.NoSuchFileException} if the file does not exist. */
    InputStream openFile(String name) throws IOException;

    /** Must precede the first write to {@code directory}. */
    void createDirectory(String directory) throws IOException;

    /** Creates or replaces a file. If reading the {@code sizeBytes} bytes of {@code content} fails, nothing changes. */
    void writeFile(String name, InputStream content, long sizeBytes) throws IOException;

    /** Creates a file atomically, or returns false if it exists. */
    boolean createFile(String name, byte[] content) throws IOException;

    /** Deletes those of the files that exist. */
    void deleteFiles(List<String> names) throws IOException;
}
