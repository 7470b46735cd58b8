package io.tickgraph.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs real processes. */
class LocalClusterTest {
    private static final LocalClusterOptions SMALL =
            LocalClusterOptions.DEFAULTS.withCoordinators(1).withMachines(1);

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws IOException {
        new LocalCluster(directory).stopCluster();
    }

    @Test
    void launchesOnlyStoppedAndAddedProcesses() throws Exception {
        var cluster = new LocalCluster(directory);
        ClusterFile first = cluster.startCluster(SMALL);
        assertEquals(first, cluster.startCluster(LocalClusterOptions.DEFAULTS));
        assertThrows(InvalidInputException.class, () -> cluster.startCluster(SMALL, List.of("worker-9")));
        assertThrows(InvalidInputException.class, () -> cluster.startCluster(SMALL.withCoordinators(4)));

        ClusterFile.ProcessEntry worker = first.processes().getLast();
        CompletableFuture<ProcessHandle> exit =
                ProcessHandle.of(worker.pid()).orElseThrow().onExit();
        Files.move(Path.of(worker.dataDirectory()), directory.resolve("removed-disk"));
        exit.get(1, TimeUnit.MINUTES);
        ClusterFile second = cluster.startCluster(
                SMALL.withMachines(2).withWorkerOptions(new WorkerOptions(1, 1L << 30, null, null, false)));
        cluster.waitUntilReady();
        assertEquals(second, ClusterFile.readFile(cluster.getClusterFilePath()));
        assertEquals(first.processes().getFirst(), second.processes().getFirst());
        assertNotEquals(worker.pid(), second.processes().get(1).pid());
        List<LocalLayout.LocalWorker> workers =
                LocalLayout.readFile(directory.resolve(LocalLayout.FILE_NAME)).workers();
        assertEquals(WorkerOptions.DEFAULTS, workers.getFirst().options());
        assertEquals(1L << 30, workers.getLast().options().memoryBytes());
    }

    @Test
    void restartsOnOtherPortsIfItsPortsAreTaken() throws Exception {
        var cluster = new LocalCluster(directory);
        ClusterFile first = cluster.startCluster(SMALL);
        cluster.stopCluster();
        assertEquals(Map.of(), LocalProcess.findRunningProcesses(directory.toRealPath()));
        int apiPort = URI.create(first.apiUrls().getFirst()).getPort();
        try (var _ = new ServerSocket(apiPort, 1, InetAddress.getLoopbackAddress())) {
            ClusterFile second = cluster.startCluster(LocalClusterOptions.DEFAULTS);
            cluster.waitUntilReady();
            assertNotEquals(first.apiUrls(), second.apiUrls());
            assertEquals(first.token(), second.token());
        }
    }
}
