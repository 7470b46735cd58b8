package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest position that a coordinator has applied, since a stored log does not say which of its entries are
 * committed. The file is overwritten in place, within one sector, so that a full disk does not stop it. Thread-safe.
 */
final class WitnessFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessFile.class);
    private static final int POSITION_BYTES = 2 * Long.BYTES;

    private final Path file;
    private volatile LogPosition storedPosition = LogPosition.NONE;
    private boolean isFileValid;
    private boolean hasWarned;

    WitnessFile(Path commitLogDirectory) {
        file = getPath(commitLogDirectory);
        try {
            if (Files.exists(file)) {
                storedPosition = decodePosition(Files.readAllBytes(file));
                isFileValid = true;
            }
        } catch (IOException exception) {
            LOGGER.warn("Replacing {}: {}", file, exception.toString());
        }
    }

    static Path getPath(Path commitLogDirectory) {
        return commitLogDirectory.resolveSibling(commitLogDirectory.getFileName() + ".witness");
    }

    LogPosition getStoredPosition() {
        return storedPosition;
    }

    /** Stores {@code position} durably if it is later than the stored one. A failure is logged once. */
    synchronized void storePosition(LogPosition position) {
        if (position.index() <= storedPosition.index()) {
            return;
        }
        try {
            if (isFileValid) {
                Files.write(file, encodePosition(position), StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
            } else {
                PrivateFiles.writeAtomically(file, encodePosition(position));
            }
            storedPosition = position;
            isFileValid = true;
            hasWarned = false;
        } catch (IOException exception) {
            if (!hasWarned && !Thread.currentThread().isInterrupted()) {
                hasWarned = true;
                LOGGER.warn("Cannot write {}: {}", file, exception.toString());
            }
        }
    }

    private static byte[] encodePosition(LogPosition position) {
        ByteBuffer content = ByteBuffer.allocate(POSITION_BYTES + Integer.BYTES)
                .putLong(position.index())
                .putLong(position.historyId());
        var checksum = new CRC32C();
        checksum.update(content.array(), 0, POSITION_BYTES);
        return content.putInt((int) checksum.getValue()).array();
    }

    private static LogPosition decodePosition(byte[] content) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(content, POSITION_BYTES));
        var position = new LogPosition(fields.getLong(), fields.getLong());
        if (!Arrays.equals(content, encodePosition(position))) {
            throw new IOException("The file is truncated or corrupt");
        }
        return position;
    }
}
