package io.tickgraph.systemtests;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P5: without the capacity to take over a shard, the run pauses, and it resumes when a worker joins. */
class CapacityTest extends SystemTestBase {
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

    @ParameterizedTest(name = "isSleeping={0}")
    @ValueSource(booleans = {false, true})
    void pausesWithoutMemoryForTakeover(boolean isSleeping) throws Exception {
        Workload workload = createWorkloadWithOneActiveShard(30_000).withOverrides("model.history_words=100");
        createClusterWithOneShardPerWorker(workload);
        assertPausesUntilWorkerJoins(submitRun(workload), isSleeping, "memory");
    }

    @ParameterizedTest(name = "isSleeping={0}")
    @ValueSource(booleans = {false, true})
    void pausesWithoutDiskForReplica(boolean isSleeping) throws Exception {
        cluster.createCluster(1, 2);
        cluster.addMachine("--worker-disk", "900K");
        assertPausesUntilWorkerJoins(submitRun(createWorkloadWithOneActiveShard(900)), isSleeping, "disk");
    }

    @Test
    void completesRunAlthoughOneOfThreeDisksIsFull() throws Exception {
        Workload workload = loadExample("endemic", generateGraph(3000, 4, "--profile", "regional"))
                .withOverrides("ticks=50", "model.outputs.transitions=true");
        cluster.createCluster(1, 2);
        TestRun parent = submitRun(workload.withOverrides("ticks=10"));
        parent.waitForState(RunState.COMPLETED);
        assertExportMatches(parent, 10);
        cluster.addMachine("--worker-disk", "1K");

        TestRun fork = observeRun(cluster.runCommand("fork", parent.id(), "--tick", 10, "--set", "ticks=50"), workload);

        assertRunCompletes(fork);
        assertExportMatches(fork, 50);
    }

    @Test
    void runThatCanNeverFitYieldsItsMemory() throws Exception {
        Workload oversized = createAuditWorkload(generateGraph(40_000, 4)).withOverrides("model.history_words=100");
        Workload fitting = createAuditWorkload(generateGraph(20_000, 2)).withOverrides("model.history_words=100");
        createClusterWithOneShardPerWorker(oversized);
        TestRun first = submitRun(oversized);
        first.waitForPause("memory");

        assertRunContinues(submitRun(fitting));

        cluster.addMachine();
        assertRunContinues(first);
    }

    private void createClusterWithOneShardPerWorker(Workload workload) throws Exception {
        long shardBytes = ApiJson.MAPPER
                .readTree(cli.runCommand("estimate", workload.listArguments(), "--json"))
                .findValue("largest_shard_memory_bytes")
                .asLong();
        // Executors get three quarters of a worker's memory, which is enough for one shard and too little for two.
        cluster.createCluster(1, 3, "--worker-memory", 2 * shardBytes);
    }

    /** Only vertex 0 sends, and no edge leaves its shard. */
    private Workload createWorkloadWithOneActiveShard(int peopleCount) throws Exception {
        return createAuditWorkload(generateGraph(peopleCount, 3, "--cut-fraction", 0))
                .withOverrides("model.period=1", "model.stride=1000000", "model.relay_permille=0");
    }

    private void assertPausesUntilWorkerJoins(TestRun run, boolean isSleeping, String resource) throws Exception {
        run.waitForProgress();
        ShardStatus shard = run.getShards().stream()
                .filter(candidate -> candidate.sleeping() == isSleeping)
                .findFirst()
                .orElseThrow();
        cluster.destroyProcesses(List.of(shard.worker()));

        RunStatus paused = run.waitForPause(resource);
        assertMatches("shards? [0-9, ]*" + shard.shard(), paused.reason());
        Polling.assertConstant(
                OBSERVATION_TIME,
                List.of(RunState.PAUSED, paused.committedTick()),
                () -> List.of(run.getStatus().state(), run.getCommittedTick()));
        assertMatches("PAUSED", cluster.runCommand("status", run.id()));

        cluster.addMachine();
        assertRunContinues(run);
    }
}
