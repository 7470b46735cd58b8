package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that return with an old or empty disk. With three voters, Ratis alone loses commits in these cases. */
class CoordinatorDiskTest extends SystemTestBase {
    private static final String A = "coordinator-1";
    private static final String B = "coordinator-2";
    private static final String C = "coordinator-3";
    private static final String D = "coordinator-4";

    /** Longer than a coordinator waits before it starts its stored Raft member, plus an election. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(8);

    @ParameterizedTest
    @EnumSource(names = {"OLD", "EMPTY"})
    void rejoinsRunningClusterAndCountsTowardQuorum(DiskState disk) throws Exception {
        TestRun run = startAuditRun(4, 3);
        cluster.backUpDisk(B);
        run.waitForProgress();
        cluster.killProcesses(List.of(B));
        disk.applyTo(cluster, B);
        cluster.rejoinProcess(B);
        cluster.killProcesses(List.of(A));
        assertRunContinues(run);
    }

    @Test
    void oldDiskAndLaggingVoterLoseNoCommit() throws Exception {
        TestRun run = startAuditRun(4, 3);
        cluster.backUpDisk(B);
        int committedTick = killLaggingVoterThenOthers(run);
        cluster.restoreDisk(B);
        assertUnavailableWith(List.of(B, C));

        cluster.startProcesses(List.of(D));
        assertTrue(run.getCommittedTick() >= committedTick);
        assertRunContinues(run);
    }

    @Test
    void emptyDiskDoesNotVote() throws Exception {
        TestRun run = startAuditRun(4, 3);
        int committedTick = killLaggingVoterThenOthers(run);
        cluster.deleteDisk(B);
        assertUnavailableWith(List.of(B, C, D));

        cluster.startProcesses(List.of(A));
        assertTrue(run.getCommittedTick() >= committedTick);
        assertRunContinues(run);
    }

    @Test
    void emptyDisksStartNoNewHistory() throws Exception {
        cluster.createCluster(4, 1);
        cluster.destroyProcesses(cluster.listProcesses());
        cluster.startProcesses(cluster.listWorkers());
        assertUnavailableWith(cluster.listCoordinators());
    }

    @ParameterizedTest(name = "restartsWorkers={0}")
    @ValueSource(booleans = {false, true})
    void workersHaltLeaderElectedByTwoOldDisks(boolean restartsWorkers) throws Exception {
        expectsHalt = true;
        TestRun run = startAuditRun(4, 3);
        cluster.backUpDisk(B);
        cluster.backUpDisk(D);
        killLaggingVoterThenOthers(run);
        cluster.restoreDisk(B);
        cluster.restoreDisk(D);
        if (restartsWorkers) {
            cluster.killProcesses(cluster.listWorkers());
        }

        cluster.startProcesses(
                cluster.listProcesses().stream().filter(name -> !name.equals(A)).toList());
        List<String> outdated = List.of(B, C, D);
        String halted = Polling.waitUntil(
                        "a coordinator to halt",
                        () -> {
                            assertEquals(List.of(), listAnswering(outdated));
                            return outdated.stream()
                                    .filter(name -> !cluster.isRunning(name))
                                    .findFirst();
                        },
                        Optional::isPresent)
                .orElseThrow();
        assertMatches("disks were rolled back", cluster.readLog(halted));
        Polling.assertConstant(OBSERVATION_TIME, List.of(), () -> listAnswering(outdated));
        cli.runCommand("check", "--history", run.historyFile());
    }

    @Test
    void refusesThreeVoters() throws Exception {
        assertMatches(
                "odd number",
                cli.startCommand("cluster", "start", "--directory", "cluster", "--coordinators", 3)
                        .waitForExit(2)
                        .stderr());
    }

    /** Returns a tick that was committed without C. The commits span over a second, so the workers store a witness. */
    private int killLaggingVoterThenOthers(TestRun run) throws Exception {
        cluster.killProcesses(List.of(C));
        int committedTick = run.waitForCommits(40);
        cluster.killProcesses(List.of(A, B, D));
        return committedTick;
    }

    private void assertUnavailableWith(List<String> coordinators) throws Exception {
        cluster.startProcesses(coordinators);
        for (String name : coordinators) {
            Polling.waitUntil("the HTTP server of " + name, () -> cluster.getHttpStatus(name, "/health/live") == 200);
        }
        Polling.assertConstant(OBSERVATION_TIME, List.of(), () -> listAnswering(coordinators));
    }

    private List<String> listAnswering(List<String> coordinators) {
        return coordinators.stream()
                .filter(name -> !Set.of(0, 503).contains(cluster.getHttpStatus(name, "/api/v1/runs")))
                .toList();
    }
}
