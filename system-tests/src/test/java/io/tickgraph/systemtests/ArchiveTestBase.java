package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.cli.client.ArchiveSource;
import io.tickgraph.cli.client.TransferListener;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/** The steps that the tests of archives share. */
abstract class ArchiveTestBase extends SystemTestBase {
    private static final Path JAR_EXAMPLE = Cli.REPOSITORY.resolve("examples/custom-model");

    /** The epidemic never ends, so every tick has output rows. */
    final Workload createEpidemicWorkload() throws Exception {
        return createWorkload(generateGraph(2000, 4), UNREACHABLE_TICK_COUNT + """

                seed = 7
                snapshot_ticks = [20]
                [model]
                name = "epidemic"
                states = ["S", "I", "R"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.01 }]
                transitions = [
                  { from = "I", to = "R", dwell = { distribution = "uniform", min = 4, max = 8 } },
                  { from = "R", to = "S", dwell = { distribution = "geometric", mean = 30 } },
                ]
                seeds = [{ tick = 0, state = "I", fraction = 0.05 }]
                outputs = { transitions = true, counts = [{ name = "totals" }] }
                """);
    }

    final Path buildExampleJar() throws Exception {
        return ModelJars.buildJar(
                JAR_EXAMPLE.resolve("src/main/java/org/example/adoption/AdoptionModel.java"), createPath("classes"));
    }

    final Workload createJarWorkload(Path jar) throws Exception {
        return new Workload(
                JAR_EXAMPLE.resolve("scenario.toml"),
                generateGraph(500, 2),
                List.of("model.jar=" + jar, "model.name=org.example.adoption.AdoptionModel", "ticks=12"));
    }

    final long submitDetached(Workload workload, Object... options) throws Exception {
        return parseRunId(cluster.runCommand("run", workload.listArguments(), "--detach", List.of(options)));
    }

    static long parseRunId(String output) {
        return Long.parseLong(output.strip());
    }

    final RunStatus waitForStatus(long runId, String description, Predicate<RunStatus> condition) throws Exception {
        return Polling.waitUntil(description, () -> cluster.getClient().getRun(runId), condition);
    }

    /** Kills all processes, deletes their disks and starts an unrelated cluster. */
    final void replaceCluster(int coordinatorCount, int machineCount) throws Exception {
        cluster.destroyProcesses(cluster.listProcesses());
        cluster.stopCluster();
        cluster.releasePortGuard();
        cluster = new TestCluster(cli, createPath("cluster"));
        cluster.createCluster(coordinatorCount, machineCount);
    }

    /** Checks the hash of every file. */
    static RunStatus readArchive(Object url) throws IOException {
        var archive = new ArchiveSource(new ArchiveUrl(url.toString()));
        archive.checkFiles(TransferListener.NONE);
        return archive.getRun(archive.getRunId());
    }

    /** {@code source} is a run id or a URL. */
    final void assertSameResults(Path reference, Object source) throws Exception {
        Path results = createPath("results");
        runReadingCommand("results", source, "--output", results);
        assertSameTables(reference, results);
    }

    final void assertSameState(Path states, Object source, int tick) throws Exception {
        Path state = createPath("state.csv");
        runReadingCommand("export", source, "--tick", tick, "--output", state);
        assertEquals(-1, Files.mismatch(states.resolve("state-" + tick + ".csv"), state));
    }

    private void runReadingCommand(String command, Object source, Object... options) throws Exception {
        if (source instanceof Long) {
            cluster.runCommand(command, source, List.of(options));
        } else {
            cli.runCommand(command, source, List.of(options));
        }
    }
}
