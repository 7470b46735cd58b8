package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.cli.client.SweepClient;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.SweepStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Sweeps whose members a cluster executes as tasks. */
class SweepTaskTest extends SystemTestBase {
    private static final int TASK_COUNT = 24;

    @Test
    void givesTheFilesOfALocalSweepDespiteKills() throws Exception {
        Workload workload = loadExample("endemic", generateGraph(3000, 2))
                .withOverrides("ticks=40", "model.seeds.0.fraction=0.01", "model.outputs.transitions=true");
        Path sweep = writeFile("sweep.toml", """
                scenario = '%s'
                replicates = %d
                set = { ticks = 40, 'model.seeds.0.fraction' = 0.01, 'model.outputs.transitions' = true }
                """.formatted(workload.scenario(), TASK_COUNT));
        Path local = createPath("local");
        Path remote = createPath("remote");
        List<Object> arguments = List.of("sweep", sweep, "--graph", workload.graph(), "--output");
        cli.runCommand(arguments, local);
        cluster.createCluster(4, 3);

        // One machine can confirm no result, so the client and the leader die before the first.
        List<String> absentWorkers = List.of("worker-2", "worker-3");
        cluster.killProcesses(absentWorkers);
        Cli.Invocation client = cluster.startCommand(arguments, remote);
        SweepStatus waiting = waitForSweep(
                "the submission",
                status -> status.taskCount() == TASK_COUNT && status.reason().contains("two machines"));
        assertEquals(0, waiting.completedCount());
        client.process().destroyForcibly().waitFor();
        cluster.killProcesses(
                List.of(Polling.waitUntil("a leader", this::getLeader, cluster.listCoordinators()::contains)));
        cluster.startProcesses(absentWorkers);

        waitForSweep("a result", status -> status.completedCount() > 0);
        ProcessHandle.of(cluster.getProcess("worker-2").pid())
                .orElseThrow()
                .children()
                .forEach(ProcessHandle::destroyForcibly);
        cluster.killProcesses(List.of("worker-1"));
        cluster.startProcesses(List.of("worker-1"));
        waitForSweep("all results", status -> status.state() == RunState.COMPLETED);

        cluster.runCommand(arguments, remote);
        assertEquals(TASK_COUNT, waitForSweep("the status", _ -> true).completedCount());
        for (Path expected : Directories.listTree(local)) {
            if (Files.isRegularFile(expected) && !expected.endsWith("run.json")) {
                assertEquals(
                        -1, Files.mismatch(expected, remote.resolve(local.relativize(expected))), expected::toString);
            }
        }
        assertEquals(List.of(), cluster.getClient().listRuns());
        assertExportAndForkOfFirstMember(workload, remote);
    }

    private void assertExportAndForkOfFirstMember(Workload workload, Path study) throws Exception {
        String member = Files.readAllLines(study.resolve("runs.csv")).get(1).replaceFirst(".*,", "");
        String runId = Files.readAllLines(study.resolve("cluster-runs.csv")).stream()
                .filter(line -> line.startsWith(member))
                .findFirst()
                .orElseThrow()
                .replaceFirst(".*,", "");
        Path reference = runReference(workload.withOverrides("ticks=50"), "--export-tick", 20);
        Path exported = createPath("state.csv");
        cluster.runCommand("export", runId, "--tick", 20, "--output", exported);
        assertEquals(-1, Files.mismatch(reference.resolve("state-20.csv"), exported));

        String forkId = cluster.runCommand("fork", runId, "--tick", 40, "--set", "ticks=50")
                .strip();
        cluster.runCommand("wait", forkId);
        Path results = createPath("fork");
        cluster.runCommand("results", forkId, "--output", results);
        for (String name : List.of("ticks.csv", "transitions.csv")) {
            assertEquals(-1, Files.mismatch(reference.resolve(name), results.resolve(name)), name);
        }
    }

    private String getLeader() throws IOException {
        return String.valueOf(cluster.getClient().getClusterStatus().leader());
    }

    private SweepStatus waitForSweep(String description, Predicate<SweepStatus> condition) throws Exception {
        return Polling.waitUntil(
                        description,
                        new SweepClient(cluster.getClient())::listSweeps,
                        sweeps -> sweeps.size() == 1 && condition.test(sweeps.getFirst()))
                .getFirst();
    }
}
