package io.tickgraph.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DefaultWorkerNameTest {
    @Test
    void keepsNameOfDataDirectoryUnderAnotherHostName(@TempDir Path directory) {
        String name = DefaultWorkerName.resolveName(directory.resolve("first"), "host-a");
        assertEquals(name, DefaultWorkerName.resolveName(directory.resolve("first"), "host-b"));
        assertNotEquals(name, DefaultWorkerName.resolveName(directory.resolve("second"), "host-a"));
    }
}
