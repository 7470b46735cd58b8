package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers with {@code --drain-timeout}. */
class TerminationDrainTest extends SystemTestBase {
    private static final int TERMINATED_EXIT_STATUS = 143;
    private static final List<String> LEAVING_NAMES = List.of("spot-1", "spot-2");

    @Test
    void continuesWhenHalfOfTheWorkersLeave() throws Exception {
        cluster.createCluster(1, 2);
        List<Cli.Invocation> leaving =
                List.of(startWorker("spot-1", Polling.TIMEOUT), startWorker("spot-2", Polling.TIMEOUT));
        TestRun run = submitRun(createAuditWorkload());
        run.waitForProgress();
        Polling.waitUntil("a replica on a leaving worker", () -> usesLeavingWorker(run));

        leaving.forEach(worker -> worker.process().destroy());

        for (Cli.Invocation worker : leaving) {
            assertMatches(
                    "The drain has ended",
                    worker.waitForExit(TERMINATED_EXIT_STATUS).stderr());
        }
        assertFalse(usesLeavingWorker(run));
        run.waitForProgress();

        // A restart undoes the drain, and a drain that cannot end does not keep the worker from stopping.
        Cli.Invocation returned = startWorker("spot-1", Duration.ofSeconds(1));
        Polling.waitUntil(
                "the end of the drain of spot-1",
                () -> !cluster.getClient().getDrainStatus("spot-1").drained());
        assertTrue(cluster.getClient().getDrainStatus("spot-2").drained());
        assertRunContinues(run);
        cluster.killProcesses(cluster.listCoordinators());
        returned.process().destroy();
        assertMatches(
                "has not ended within 1 s|Cannot drain",
                returned.waitForExit(TERMINATED_EXIT_STATUS).stderr());
    }

    private static boolean usesLeavingWorker(TestRun run) throws IOException {
        return run.getShards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .anyMatch(LEAVING_NAMES::contains);
    }

    private Cli.Invocation startWorker(String name, Duration drainTimeout) throws Exception {
        Cli.Invocation worker = cli.startCommand(
                "worker",
                "--config=" + directory.resolve("cluster"),
                "--data-directory=" + directory.resolve(name),
                "--name=" + name,
                "--machine=" + name,
                "--threads=2",
                "--memory=1G",
                "--drain-timeout=" + drainTimeout.toSeconds());
        cluster.waitUntilLive(name);
        return worker;
    }
}
