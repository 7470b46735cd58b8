package io.tickgraph.server.raft;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * An empty file that exists while Ratis truncates the log, which takes several file operations. Only with it is a
 * segment that is shorter than its name, or a gap, the result of a crash and not the loss of acknowledged entries.
 */
final class TruncationMarker {
    private static final String PREFIX = "truncation-";

    private final Path logDirectory;

    TruncationMarker(Path logDirectory) {
        this.logDirectory = logDirectory;
    }

    /** Records that the entries from {@code index} on conflict with the leader's. */
    void createMarker(long index) throws IOException {
        Files.write(logDirectory.resolve(PREFIX + index), new byte[0]);
        PrivateFiles.syncPath(logDirectory);
    }

    OptionalLong findIndex() throws IOException {
        return StorageRepair.listFiles(logDirectory, TruncationMarker::isMarkerName).stream()
                .mapToLong(file -> Long.parseLong(file.getFileName().toString().substring(PREFIX.length())))
                .min();
    }

    /** Makes the truncation durable first. */
    void deleteMarker() throws IOException {
        PrivateFiles.syncPath(logDirectory);
        StorageRepair.deleteEntries(logDirectory, TruncationMarker::isMarkerName);
        PrivateFiles.syncPath(logDirectory);
    }

    private static boolean isMarkerName(String name) {
        return name.matches(PREFIX + "\\d{1,18}");
    }
}
