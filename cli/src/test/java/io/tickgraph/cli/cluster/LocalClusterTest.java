package io.tickgraph.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.config.JsonFiles;
import io.tickgraph.storage.BlobFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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
    void copyDoesNotAnswerTheClientsOfItsOriginal(@TempDir Path copyDirectory) throws Exception {
        ClusterFile original = new LocalCluster(directory).startCluster(SMALL);
        new LocalCluster(directory).stopCluster();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.skip(1).toList()) {
                Files.copy(file, copyDirectory.resolve(directory.relativize(file)));
            }
        }
        var copy = new LocalCluster(copyDirectory);
        try {
            ClusterFile copied = copy.startCluster(SMALL);
            copy.waitUntilReady();
            assertNotEquals(original.token(), copied.token());
            copy.stopCluster();
            assertEquals(copied.token(), copy.startCluster(SMALL).token());
        } finally {
            copy.stopCluster();
        }
    }

    /** The files are those of a first start that was killed late, after the loss of the coordinator's directory. */
    @Test
    void createsNoCommitLogBesideStoredFiles() throws IOException {
        JsonFiles.writeRecord(
                directory.resolve(LocalLayout.FILE_NAME),
                LocalLayout.createWithoutWorkers(SMALL).addWorkers(SMALL));
        byte[] content = {1};
        Path blob = directory
                .resolve("data/worker-1/store")
                .resolve(BlobFiles.getPath(BlobFiles.computeReference(content)));
        Files.createDirectories(blob.resolveSibling(""));
        Files.write(blob, content);

        String refusal = assertThrows(
                        InvalidInputException.class, () -> new LocalCluster(directory).startCluster(SMALL))
                .toString();

        assertTrue(refusal.contains("no coordinator has a commit log"), refusal);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void launchesAllProcessesInOneNewSession() throws IOException {
        var cluster = new LocalCluster(directory.resolve("it's a $directory"));
        try {
            var sessionIds = new HashSet<String>();
            for (ClusterFile.ProcessEntry process : cluster.startCluster(SMALL).processes()) {
                sessionIds.add(readSessionId(process.pid()));
            }
            assertEquals(1, sessionIds.size());
            assertFalse(
                    sessionIds.contains(readSessionId(ProcessHandle.current().pid())));
        } finally {
            cluster.stopClusterAndVerify();
        }
    }

    /** Through another path the markers differ, so the processes are as invisible as those of another container. */
    @Test
    void failsToStopProcessesThatItCannotFind() throws IOException {
        Path original = directory.resolve("original");
        var cluster = new LocalCluster(original);
        try {
            cluster.startCluster(SMALL);
            Path alias = Files.createDirectory(directory.resolve("alias"));
            for (String name : List.of("data", LocalLayout.FILE_NAME)) {
                Files.createSymbolicLink(alias.resolve(name), original.resolve(name));
            }
            IOException failure = assertThrows(IOException.class, new LocalCluster(alias)::stopClusterAndVerify);
            assertTrue(String.valueOf(failure.getMessage()).contains("still in use"), failure::toString);
            String refusal = assertThrows(
                            InvalidInputException.class, () -> new LocalCluster(alias).startCluster(SMALL))
                    .toString();
            assertTrue(refusal.contains("are in use"), refusal);
            assertFalse(Files.exists(alias.resolve(ClusterFile.FILE_NAME)));
        } finally {
            cluster.stopClusterAndVerify();
        }
    }

    private static String readSessionId(long pid) throws IOException {
        String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
        return stat.substring(stat.lastIndexOf(')')).split(" ", -1)[4];
    }

    @Test
    void restartsOnOtherPortsIfItsPortsAreTaken() throws Exception {
        var cluster = new LocalCluster(directory);
        ClusterFile first = cluster.startCluster(SMALL);
        cluster.stopCluster();
        assertEquals(List.of(), LocalProcess.findRunningProcesses(directory.toRealPath()));
        int apiPort = URI.create(first.apiUrls().getFirst()).getPort();
        try (var _ = new ServerSocket(apiPort, 1, InetAddress.getLoopbackAddress())) {
            ClusterFile second = cluster.startCluster(LocalClusterOptions.DEFAULTS);
            cluster.waitUntilReady();
            assertNotEquals(first.apiUrls(), second.apiUrls());
            assertEquals(first.token(), second.token());
        }
    }
}
