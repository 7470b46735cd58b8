package io.tickgraph.cli.run;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class TemporaryClusterTest {
    @Test
    void renamesDirectoryToDeleteItAndCompletesAnInterruptedDeletion(@TempDir Path parent) throws Exception {
        Path directory = parent.resolve("local");
        Path remnant = parent.resolve("local.deleted");
        Files.createDirectories(remnant.resolve("cluster"));
        try (WatchService watcher = parent.getFileSystem().newWatchService()) {
            try (var cluster = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
                assertFalse(Files.exists(remnant));
                parent.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
                cluster.deleteOnClose();
            }
            WatchKey key = watcher.poll(60, TimeUnit.SECONDS);
            assertTrue(key != null && key.pollEvents().getFirst().context().equals(remnant.getFileName()));
        }
        assertFalse(Files.exists(directory) || Files.exists(remnant));
    }
}
