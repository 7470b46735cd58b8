package io.tickgraph.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path directory;

    @Test
    void rejectsTheDirectoryOfAnotherClusterOrRole() throws Exception {
        openDirectory(1, "worker").close();
        assertThrows(InvalidInputException.class, () -> openDirectory(2, "worker"));
        assertThrows(InvalidInputException.class, () -> openDirectory(1, "coordinator"));
        openDirectory(1, "worker").close();
    }

    @Test
    void rewritesACorruptStamp() throws Exception {
        openDirectory(1, "worker").close();
        Path file = directory.resolve("tickgraph.stamp");
        String stamp = Files.readString(file);
        Files.writeString(file, stamp.replace("cluster_id=1", "cluster_id=3"));
        openDirectory(1, "worker").close();
        assertEquals(stamp, Files.readString(file));
    }

    @Test
    void detectsReplacedContent() throws Exception {
        try (DataDirectory dataDirectory = openDirectory(1, "worker")) {
            assertTrue(dataDirectory.isIntact());
            Files.delete(directory.resolve("tickgraph.lock"));
            assertFalse(dataDirectory.isIntact());
            Files.createFile(directory.resolve("tickgraph.lock"));
            assertFalse(dataDirectory.isIntact());
        }
    }

    private DataDirectory openDirectory(long clusterId, String role) throws Exception {
        return DataDirectory.open(directory, clusterId, role, Duration.ZERO);
    }
}
