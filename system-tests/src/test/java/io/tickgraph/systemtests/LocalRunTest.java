package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.server.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The commands that start their own cluster. */
class LocalRunTest extends SystemTestBase {
    @Test
    void demoRecoversAndVerifies() throws Exception {
        cli.useDefaultJavaOptions();
        Cli.Invocation demo = cli.startCommand("demo");
        List<ProcessHandle> children = Polling.waitUntil(
                "the demo's cluster", () -> listClusterProcesses(demo), processes -> processes.size() >= 4);
        Cli.Result result = demo.waitForExit(0);
        assertMatches("Killed worker-\\d", result.stdout() + result.stderr());
        assertMatches("(?s)takeover.*replay.*Infectious people.*reference", result.stdout());
        waitForExit(children);
    }

    @Test
    void resumesLocalRunAfterKill() throws Exception {
        Workload workload = loadExample("endemic", generateGraph(20_000, 4)).withOverrides("ticks=3000");
        Path results = createPath("results");
        Cli.Invocation interrupted = cli.startCommand("run", workload.listArguments(), "--output", results);
        Path clusterFile = Polling.waitUntil(
                        "cluster.json",
                        () -> Directories.listFiles(results, ".cluster-").stream()
                                .map(clusterDirectory -> clusterDirectory.resolve("cluster/" + ClusterFile.FILE_NAME))
                                .filter(Files::exists)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
        try (var client = new ClusterClient(ClusterFile.readFile(clusterFile), Polling.TIMEOUT)) {
            Polling.waitUntil("a commit", () -> client.listRuns().stream().anyMatch(run -> run.committedTick() > 0));
        }
        List<ProcessHandle> children = listClusterProcesses(interrupted);
        assertFalse(children.isEmpty());
        interrupted.process().destroyForcibly();
        waitForExit(children);

        assertMatches(
                "Resuming after tick [1-9]",
                cli.startCommand("run", workload.listArguments(), "--output", results)
                        .waitForExit(0)
                        .stderr());
        assertSameTables(runReference(workload), results);
    }

    @Test
    void refusesMisspelledKeyWithFileAndLine() throws Exception {
        Workload workload = createWorkload(generateGraph(1000, 2), """
                seed = 1
                ticks = 5
                [model]
                name = "signal-audit"
                peroid = 2
                """);
        Cli.Result result = cli.startCommand("run", workload.listArguments()).waitForExit(2);
        assertMatches("scenario.toml:5.*peroid", result.stderr());
        assertEquals("", result.stdout());
    }

    private static List<ProcessHandle> listClusterProcesses(Cli.Invocation command) {
        return command.process()
                .descendants()
                .filter(LocalRunTest::isClusterProcess)
                .toList();
    }

    private static boolean isClusterProcess(ProcessHandle process) {
        return process.isAlive() && process.info().commandLine().orElse("").contains("--data-directory");
    }

    private static void waitForExit(List<ProcessHandle> processes) throws Exception {
        try {
            Polling.waitUntil(
                    "the exit of " + processes, () -> processes.stream().noneMatch(LocalRunTest::isClusterProcess));
        } finally {
            processes.forEach(ProcessHandle::destroyForcibly);
        }
    }
}
