package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.EventStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories that each release wrote. A fixture has a graph, a commit log with a snapshot, a completed
 * run, and a fork that was killed with checkpoints, log records and output parts. It has no credentials.
 */
class CompatibilityTest extends SystemTestBase {
    private static final Path FIXTURE_DIRECTORY = Cli.REPOSITORY.resolve("system-tests/fixtures");
    private static final List<String> PROCESS_NAMES = List.of("coordinator-1", "worker-1");
    private static final int SHARD_COUNT = 3;
    private static final int FORK_TICK = 20;

    static List<Path> listFixtures() throws IOException {
        return Directories.listFiles(FIXTURE_DIRECTORY, "cluster-");
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void resumesStoredRun(Path archive) throws Exception {
        Path fixture = startFixture(archive);
        var workload = new Workload(fixture.resolve("scenario.toml"), fixture.resolve("graph"), List.of());
        TestRun fork = observeRun("2", workload.withOverrides(UNREACHABLE_TICK_COUNT));
        int storedTick = Integer.parseInt(Files.readString(fixture.resolve("committed-tick")));

        assertTrue(fork.getCommittedTick() >= storedTick);
        assertRunContinues(fork);
        TestRun parent = observeRun("1", workload);
        assertRunCompletes(parent);
        assertExportMatches(parent, FORK_TICK);

        // Unreadable files would be recomputed with the same results, by an internal run that takes a run id.
        assertEquals(List.of(), fork.getEvents("corruption"));
        assertEquals(
                SHARD_COUNT,
                fork.getEvents("replay").stream()
                        .filter(event -> event.fromTick() > FORK_TICK + 1 && event.fromTick() <= storedTick)
                        .map(EventStatus::shard)
                        .distinct()
                        .count());
        assertEquals(3, submitRun(workload).id());
    }

    /** Run by {@code system-tests/create-fixture}. */
    @Test
    @EnabledIfSystemProperty(named = "fixtureVersion", matches = ".+")
    void createFixture() throws Exception {
        Path fixture = Files.createDirectory(createPath("fixture"));
        var workload = new Workload(
                Files.copy(FIXTURE_DIRECTORY.resolve("scenario.toml"), fixture.resolve("scenario.toml")),
                Files.move(generateGraph(600, SHARD_COUNT, "--profile", "regional"), fixture.resolve("graph")),
                List.of());
        cluster.createCluster(1, 1);
        TestRun parent = submitRun(workload);
        parent.waitForState(RunState.COMPLETED);
        assertExportMatches(parent, FORK_TICK);
        // Cancelling a completed run changes nothing, but appends an entry.
        while (Directories.listTree(cluster.getDataDirectory("coordinator-1")).stream()
                .noneMatch(file -> String.valueOf(file.getFileName()).startsWith("snapshot."))) {
            cluster.getClient().cancelRun(parent.id());
        }

        // The worker is stopped until the polling starts, which keeps the stored run short.
        cluster.sendSignal("STOP", List.of("worker-1"));
        TestRun fork = observeRun(
                cluster.runCommand("fork", parent.id(), "--tick", FORK_TICK, "--set", UNREACHABLE_TICK_COUNT),
                workload);
        cluster.sendSignal("CONT", List.of("worker-1"));
        fork.waitForTick(2 * FORK_TICK);
        fork.waitForShards("checkpoints", shard -> shard.checkpointTick() > FORK_TICK + 1);
        Polling.waitUntil(
                "sealed outputs",
                () -> cluster.getClient().getOutputs(fork.id()).outputTick() > FORK_TICK);
        Files.writeString(fixture.resolve("committed-tick"), Integer.toString(fork.waitForCommits(2)));
        cluster.killProcesses(PROCESS_NAMES);

        Files.writeString(fixture.resolve("cluster-id"), cluster.readClusterId());
        for (String name : PROCESS_NAMES) {
            Directories.copyTree(cluster.getDataDirectory(name), fixture.resolve(name));
        }
        for (Path file : Directories.listTree(fixture)) {
            if (file.toString().endsWith(".lock")) {
                Files.delete(file); // Ratis writes the host name into its lock file.
            }
        }
        assertNoPathOrToken(fixture);
        Path archive = FIXTURE_DIRECTORY.resolve("cluster-" + System.getProperty("fixtureVersion") + ".zip");
        Files.deleteIfExists(archive);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            Directories.copyTree(fixture, zip.getPath("/fixture"));
        }
    }

    private void assertNoPathOrToken(Path fixture) throws IOException {
        List<String> forbiddenTexts = List.of(
                directory.toString(),
                Cli.REPOSITORY.toString(),
                cluster.readClusterFile().token(),
                "PRIVATE KEY");
        for (Path file : Directories.listTree(fixture)) {
            String content = Files.isRegularFile(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
            assertFalse(forbiddenTexts.stream().anyMatch(content::contains), file::toString);
        }
    }
}
