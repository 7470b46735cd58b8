package io.tickgraph.server.jar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two files, of bounded size, that hold what the child processes of a worker have printed most recently. Thread-safe. */
final class OutputLog {
    static final String FILE_NAME = "model-output.log";
    static final long MAX_FILE_BYTES = 8L << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(OutputLog.class);

    private final Path file;
    private final long maxFileBytes;
    private long lastPid;

    OutputLog(Path directory, long maxFileBytes) {
        file = directory.resolve(FILE_NAME);
        this.maxFileBytes = maxFileBytes;
    }

    Path getFile() {
        return file;
    }

    /** A header precedes {@code text} if the previous text came from another process. A failed write is dropped. */
    synchronized void appendText(long pid, String text) {
        try {
            if (Files.exists(file) && Files.size(file) >= maxFileBytes) {
                Files.move(file, file.resolveSibling(FILE_NAME + ".1"), StandardCopyOption.REPLACE_EXISTING);
                lastPid = 0;
            }
            String header = pid == lastPid ? "" : "\n==> " + Instant.now() + " model process pid=" + pid + " <==\n";
            lastPid = pid;
            Files.write(file, (header + text).getBytes(UTF_8), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException exception) {
            LOGGER.debug("Cannot write the output of model process pid={} to {}", pid, file, exception);
        }
    }
}
