package io.tickgraph.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * The name of a worker without {@code --name}. It is stored in the data directory, because the cluster would take the same
 * directory under another host name for a further machine.
 */
final class DefaultWorkerName {
    private DefaultWorkerName() {}

    /** Returns the stored name, or derives and stores one. */
    static String resolveName(Path dataDirectory, String machineLabel) {
        Path file = dataDirectory.resolve("worker-name");
        String derivedName = machineLabel + "-"
                + HexFormat.of().toHexDigits(dataDirectory.toString().hashCode());
        try {
            String storedName = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8).strip() : "";
            if (!storedName.isEmpty()) {
                return storedName;
            }
            PrivateFiles.createDirectory(dataDirectory);
            PrivateFiles.writeAtomically(file, (derivedName + "\n").getBytes(UTF_8));
        } catch (IOException exception) {
            // A worker with a full disk must still start, since it serves and deletes its files.
            System.err.println("Cannot read or write " + file + ", using name=" + derivedName + ": " + exception);
        }
        return derivedName;
    }
}
