package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.TransferListener;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.ArchiveStatus;
import io.tickgraph.server.api.RestoreRequest;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.archive.Archive;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Archives in a directory. */
class ArchiveTest extends ArchiveTestBase {
    @Test
    void finishesForkOnClusterOfAnotherSize() throws Exception {
        Path archive = createPath("archive");
        Workload parentWorkload = createEpidemicWorkload();
        cluster.createCluster(1, 3);
        long parentId = submitDetached(parentWorkload);
        waitForStatus(parentId, "tick 50", status -> status.verifiedTick() >= 50);
        cluster.getClient().cancelRun(parentId);
        // Without an override of the model, a fork has the results of a run from tick 0.
        long forkId =
                parseRunId(cluster.runCommand("fork", parentId, "--tick", 30, "--set=ticks=1500", "--name=study"));
        waitForStatus(forkId, "a commit of the fork", status -> status.committedTick() > 30);
        int pausedTick = cluster.getClient().setPaused(forkId, true).committedTick();
        assertEquals(-1, cluster.getClient().getRun(forkId).getArchivedTick());

        cluster.runCommand("archive", forkId, "--to", directory.relativize(archive));

        RunStatus archived = cluster.getClient().getRun(forkId);
        assertEquals(List.of(pausedTick, pausedTick), List.of(archived.getArchivedTick(), archived.verifiedTick()));
        assertRefused("holds another run: run " + forkId, "archive", parentId, "--to", archive);
        assertRefused("holds another run", "run", parentWorkload.listArguments(), "--archive", archive);
        assertRefused("is not empty", "archive", parentId, "--to", parentWorkload.graph());
        assertRefused("Cannot use", "archive", parentId, "--to", parentWorkload.scenario());
        Map<Path, FileTime> writeTimes = readWriteTimes(archive);
        cluster.runCommand("archive", forkId, "--to", archive);
        assertTrue(readWriteTimes(archive).entrySet().containsAll(writeTimes.entrySet()), "A file was written again");

        replaceCluster(1, 2);

        long runId = parseRunId(cluster.runCommand("restore", archive, "--archive", archive, "--request-id=requeued"));
        RunStatus restored = cluster.getClient().getRun(runId);
        assertTrue(restored.verifiedTick() >= pausedTick, restored::toString);
        assertEquals(
                List.of("study", archive.toString(), -1L),
                List.of(restored.name(), restored.restoredFrom(), restored.parentRunId()));
        assertEquals(runId, parseRunId(cluster.runCommand("restore", archive, "--request-id=requeued")));
        cluster.runCommand("wait", runId);

        Path reference = runReference(
                parentWorkload.withOverrides("ticks=1500"),
                "--export-tick=20",
                "--export-tick=25",
                "--export-tick=1500");
        Path states = Files.createDirectory(createPath("states"));
        for (Path state : Directories.listFiles(reference, "state-")) {
            Files.move(state, states.resolve(state.getFileName()));
        }
        assertSameResults(reference, runId);
        assertSameState(states, runId, 25);
        assertEquals(1500, cluster.getClient().getRun(runId).getArchivedTick());
        assertDamageIsRefused(archive);
        long completedId = parseRunId(cluster.runCommand("restore", archive));
        assertEquals(RunState.COMPLETED, cluster.getClient().getRun(completedId).state());
        assertSameResults(reference, completedId);

        cluster.killProcesses(cluster.listProcesses());
        assertSameResults(reference, archive);
        for (int tick : List.of(20, 25, 1500)) {
            assertSameState(states, archive, tick);
        }
        assertMatches("ticks 0..1500", cli.runCommand("verify", archive, "--graph", parentWorkload.graph()));
    }

    @Test
    void continuesWithoutStoreAndRecoversFromIt() throws Exception {
        Path volume = Files.createDirectory(createPath("volume"));
        Path archive = Files.createSymbolicLink(createPath("archive"), volume);
        Workload workload = createEpidemicWorkload();
        cluster.createCluster(1, 2);
        TestRun run = observeRun("" + submitDetached(workload, "--archive", archive, "--archive-interval=1"), workload);
        waitForStatus(run.id(), "an archived tick", status -> status.getArchivedTick() > 20);
        Polling.waitUntil(
                "an archived snapshot",
                () -> !openArchive(archive).run().listSnapshots().isEmpty());

        redirectLink(archive, writeFile("file", ""));
        RunStatus failing = waitForStatus(run.id(), "an outdated archive", status -> {
            ArchiveStatus target = status.archives().getFirst();
            return !target.error().isEmpty() && target.getAgeSeconds() >= 2;
        });
        run.waitForProgress();
        assertMatches("s old. The last update failed", cluster.runCommand("status", run.id()));
        redirectLink(archive, volume);
        waitForStatus(
                run.id(),
                "a later archived tick",
                status -> status.getArchivedTick() > failing.committedTick()
                        && status.archives().getFirst().error().isEmpty());

        // Every copy of every snapshot, output part and graph file is lost, including those of the coordinator.
        cluster.killProcesses(cluster.listProcesses());
        List<BlobRef> snapshotShards =
                openArchive(archive).run().listSnapshots().getLast().shards();
        for (String worker : cluster.listWorkers()) {
            cluster.deleteDisk(worker);
        }
        GraphManifest graph = GraphDirectory.readManifest(workload.graph());
        Path coordinatorStore = cluster.getDataDirectory("coordinator-1").resolve("store");
        for (Path file : Directories.listFiles(coordinatorStore.resolve("blobs"), "")) {
            if (isSnapshotShard(file)
                    || graph.shards().stream().anyMatch(shard -> file.toString().contains(shard.sha256()))) {
                Files.delete(file);
            }
        }
        cluster.startProcesses(cluster.listProcesses());
        Path results = assertRunContinues(run);
        assertMatches("Fetched \\d+ files from", cluster.readLog("coordinator-1"));
        Path workerStore = cluster.getDataDirectory("worker-1").resolve("store");
        Polling.waitUntil(
                "the archive's snapshot on worker-1",
                () -> snapshotShards.stream()
                        .allMatch(shard -> Files.exists(workerStore.resolve(BlobFiles.getPath(shard)))));
        waitForStatus(
                run.id(),
                "the last update",
                status ->
                        !status.archives().getFirst().pending() && status.getArchivedTick() == status.committedTick());
        assertSameResults(results, archive);
    }

    @Test
    void continuesRunsOfFirstRelease() throws Exception {
        Path fixture = startFixture(CompatibilityTest.FIXTURE_DIRECTORY.resolve("cluster-0.1.0.zip"));
        Path parentArchive = createPath("parent-archive");
        Path forkArchive = createPath("fork-archive");
        cluster.getClient().cancelRun(2);
        cluster.runCommand("archive", 1, "--to", parentArchive);
        cluster.runCommand("archive", 2, "--to", forkArchive);
        Path parentResults = createPath("results");
        cluster.runCommand("results", 1, "--output", parentResults);
        assertSameResults(parentResults, parentArchive);

        replaceCluster(1, 1);
        long forkId = parseRunId(cluster.runCommand("restore", forkArchive));
        int archivedTick = readArchive(forkArchive).committedTick();
        waitForStatus(forkId, "a commit after tick " + archivedTick, status -> status.committedTick() > archivedTick);
        cluster.getClient().cancelRun(forkId);

        Path forkResults = createPath("results");
        cluster.runCommand("results", forkId, "--output", forkResults);
        assertMatches("transitions.csv", cli.runCommand("verify", forkResults, "--graph", fixture.resolve("graph")));
    }

    static List<Path> listStoredArchives() throws IOException {
        return Directories.listFiles(CompatibilityTest.FIXTURE_DIRECTORY, "archive-");
    }

    @ParameterizedTest
    @MethodSource("listStoredArchives")
    void opensStoredArchive(Path zipFile) throws Exception {
        Path fixture = extractFixture(zipFile);
        Path archive = fixture.resolve("archive");
        assertSameResults(fixture.resolve("results"), archive);
        assertSameState(fixture, archive, 20);

        cluster.createCluster(1, 1);
        assertSameResults(fixture.resolve("results"), parseRunId(cluster.runCommand("restore", archive)));
    }

    @Test
    void archivesLocalRunOfModelJar() throws Exception {
        Path archive = createPath("archive");
        Path jar = buildExampleJar();
        Workload workload = createJarWorkload(jar);
        Path results = createPath("results");

        cli.runCommand("run", workload.listArguments(), "--output", results, "--archive", archive);

        Files.delete(jar);
        assertSameResults(results, archive);
        assertMatches(
                "--execute-jar",
                cli.startCommand("verify", archive, "--graph", workload.graph())
                        .waitForExit(2)
                        .stderr());
        assertMatches(
                "--execute-jar",
                cli.startCommand("export", archive, "--tick=3", "--output=state.csv")
                        .waitForExit(2)
                        .stderr());
        assertMatches("ticks 0..12", cli.runCommand("verify", archive, "--graph", workload.graph(), "--execute-jar"));
    }

    private static Archive openArchive(Path archive) throws IOException {
        return Archive.openLatest(new ArchiveUrl(archive.toString()));
    }

    private void redirectLink(Path link, Path target) throws IOException {
        Files.move(Files.createSymbolicLink(createPath("link"), target), link, StandardCopyOption.ATOMIC_MOVE);
    }

    private static boolean isSnapshotShard(Path file) throws IOException {
        try (InputStream content = Files.newInputStream(file)) {
            return new String(content.readNBytes(16), StandardCharsets.ISO_8859_1).contains("TGCP");
        }
    }

    private void assertRefused(String expectedError, Object... arguments) throws Exception {
        assertMatches(
                expectedError, cluster.startCommand(arguments).waitForExit(2).stderr());
    }

    /** Changes the last byte of each file in turn, and then removes each. */
    private void assertDamageIsRefused(Path archive) throws Exception {
        for (Path file : readWriteTimes(archive).keySet()) {
            byte[] content = Files.readAllBytes(file);
            byte[] damaged = content.clone();
            damaged[damaged.length - 1] ^= 1;
            Files.write(file, damaged);
            assertRestorationFails(archive, file.toString());
            Files.delete(file);
            assertRestorationFails(
                    archive, file.toString().contains("/manifests/") ? "has no manifest" : file + " is missing");
            Files.write(file, content);
        }
        assertEquals(1, cluster.getClient().listRuns().size());
    }

    private void assertRestorationFails(Path archive, String expectedError) {
        var request = new RestoreRequest("damaged", archive.toString(), false, null, null, null, null);
        InvalidInputException refusal = assertThrows(
                InvalidInputException.class, () -> cluster.getClient().restoreRun(request, TransferListener.NONE));
        assertMatches(Pattern.quote(expectedError), String.valueOf(refusal.getMessage()));
    }

    private static Map<Path, FileTime> readWriteTimes(Path archive) throws IOException {
        var timesByFile = new TreeMap<Path, FileTime>();
        for (Path file : Directories.listTree(archive)) {
            if (Files.isRegularFile(file)) {
                timesByFile.put(file, Files.getLastModifiedTime(file));
            }
        }
        return timesByFile;
    }
}
