package io.tickgraph.cli.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.cluster.LocalCluster;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests {@code run} without a cluster. */
@Timeout(300)
class LocalRunTest {
    private static final String RUN = "run audit.toml --graph graph --output actual";

    @TempDir
    private Path directory;

    private CommandRunner cli;

    @BeforeEach
    void createInputs() throws Exception {
        cli = new CommandRunner(directory);
        Files.writeString(directory.resolve("audit.toml"), "ticks = 3000\n[model]\nname = 'signal-audit'\n");
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 2000, 2, 1)).writeGraph(directory.resolve("graph"));
    }

    @Test
    void resumesAfterCommandIsKilled() throws Exception {
        CommandRunner.Execution first = cli.startCommand(RUN);
        ClusterFile cluster;
        try {
            while (first.process().isAlive() && !first.readErrors().contains("upload")) {
                Thread.sleep(10);
            }
            String inputs =
                    GraphDirectory.readManifest(directory.resolve("graph")).graphId()
                            + Scenario.readFile(directory.resolve("audit.toml"), List.of())
                                    .toJson();
            assertEquals(
                    ".cluster-" + DigestUtils.sha256Hex(inputs).substring(0, 16),
                    listOutputNames().getFirst());
            cluster = ClusterFile.readFile(
                    directory.resolve("actual", listOutputNames().getFirst(), "cluster", ClusterFile.FILE_NAME));
            try (var client = new ClusterClient(cluster)) {
                while (client.listRuns().stream().noneMatch(run -> run.committedTick() > 0)) {
                    Thread.sleep(10);
                }
            }
        } finally {
            first.process().destroyForcibly().waitFor();
        }
        while (cluster.processes().stream().anyMatch(process -> LocalCluster.isRunning(process.pid()))) {
            Thread.sleep(10);
        }

        CommandRunner.Execution second = cli.startCommand(RUN);
        second.assertExitStatus(0);
        assertTrue(second.readErrors().contains("Resuming after tick"), second.readErrors());
        assertEquals(List.of("manifest.json", "run.json", "ticks.csv"), listOutputNames());
        cli.assertSuccess("reference audit.toml --graph graph --output expected");
        cli.assertSameFiles("expected", "actual", "ticks.csv", "manifest.json");
    }

    @Test
    void refusesInvalidInputBeforeStartingCluster() throws Exception {
        Files.writeString(
                directory.resolve("misspelled.toml"), "ticks = 3\n[model]\nname = 'signal-audit'\nperod = 2\n");
        cli.assertFailure(2, "misspelled.toml:4", "run misspelled.toml --graph graph --output actual");
        cli.assertFailure(2, "absent is not a graph", "run audit.toml --graph absent --output actual");
        cli.assertFailure(2, "--detach requires a cluster", "run audit.toml --graph graph --detach");
        cli.assertFailure(2, "--detach", RUN + " --detatch");
        cli.assertFailure(2, "tickgraph status", "stats");
        cli.assertFailure(2, "TICKGRAPH_CLUSTER", "status");
        assertTrue(Files.notExists(directory.resolve("actual")));
    }

    @Test
    void refusesLockedOutputBeforeStartingCluster() throws Exception {
        Path lockPath = Files.createDirectories(directory.resolve("actual/tickgraph-scratch-results"))
                .resolve(".lock");
        try (var lockFile = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockFile.lock()) {
            cli.assertFailure(2, "Another tickgraph command is writing", RUN + " --set ticks=1");
            assertEquals(List.of("tickgraph-scratch-results"), listOutputNames());
        }
    }

    @Test
    void refusesToReplaceResultThatIsAnInput() throws Exception {
        Files.writeString(directory.resolve("sir.toml"), """
                ticks = 2
                [model]
                name = "epidemic"
                states = ["S", "I"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.1 }]
                seeds = [{ state = "I", count = 5 }]
                outputs = { transitions = true }
                """);
        String arguments = " sir.toml --graph graph --output actual";
        cli.assertSuccess("reference" + arguments);
        Path input = Files.writeString(directory.resolve("actual/rt.csv"), "tick,factor\n0,0.5\n");
        for (String command : List.of("reference", "run")) {
            cli.assertFailure(
                    2,
                    "rt.csv is an input of this command",
                    command + arguments + " --set model.schedules=[{series_file='actual/rt.csv'}]");
        }
        assertEquals("tick,factor\n0,0.5\n", Files.readString(input));
    }

    private List<String> listOutputNames() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("actual"))) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .sorted()
                    .toList();
        }
    }
}
