package io.tickgraph.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The mounts of this process. {@code FileStore.type} matches by mount point, and may return a mount that another hides. */
final class MountTable {
    private static final Path MOUNT_INFO = Path.of("/proc/self/mountinfo");
    private static final int DEVICE_FIELD_INDEX = 2;

    private MountTable() {}

    /** Returns an empty result without procfs, or if no mount has the file's device, as in a Btrfs subvolume. */
    static Optional<String> findFileSystemType(Path existingFile) throws IOException {
        if (!Files.exists(MOUNT_INFO)) {
            return Optional.empty();
        }
        String device = formatDevice((long) Files.getAttribute(existingFile, "unix:dev"));
        return Files.readAllLines(MOUNT_INFO, ISO_8859_1).stream()
                .map(line -> List.of(line.split(" ", -1)))
                .filter(fields -> fields.size() > DEVICE_FIELD_INDEX
                        && fields.get(DEVICE_FIELD_INDEX).equals(device))
                .map(fields -> fields.get(fields.indexOf("-") + 1))
                .findFirst();
    }

    /** Linux has 12 bits of major and 20 bits of minor number; see makedev(3). */
    private static String formatDevice(long device) {
        return ((device >>> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >>> 12) & 0xfff00));
    }
}
