package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Kills and pauses processes under two runs with the event method: one with uniform hazards, and one with detailed attempts. */
class EventMethodFaultTest extends SystemTestBase {
    /** The repeated seed keeps attempts pending in every tick, however many ticks the machine executes. */
    private static final String[] OVERRIDES = {
        UNREACHABLE_TICK_COUNT,
        "model.transmission_method=event",
        "model.seeds.1={tick=1, every=5, state='I', fraction=0.002}"
    };

    @Test
    void matchesReferenceAfterKillsAndPauses() throws Exception {
        cluster.createCluster(1, 4);
        Path graph = generateGraph(3000, 6, "--profile", "regional", "--weighted");
        Workload uniformWorkload =
                loadExample("endemic", graph).withOverrides(OVERRIDES).withOverrides("model.weight_attribute=false");
        TestRun uniform = submitRun(uniformWorkload);
        TestRun detailed = submitRun(
                loadExample("realistic", graph).withOverrides(OVERRIDES).withOverrides("model.outputs.counts=[]"));
        List<TestRun> runs = List.of(uniform, detailed);
        uniform.waitForTick(40);
        detailed.waitForTick(40);

        String killedWorker = uniform.waitForFirstPrimary();
        cluster.killProcesses(List.of(killedWorker));
        waitForProgress(runs);
        cluster.rejoinProcess(killedWorker);

        List<String> pausedWorkers = List.of(detailed.waitForFirstPrimary());
        cluster.sendSignal("STOP", pausedWorkers);
        waitForProgress(runs);
        cluster.sendSignal("CONT", pausedWorkers);

        // No standby survives this, so every shard of both runs derives its pending attempts from a checkpoint.
        cluster.killProcesses(cluster.listWorkers());
        cluster.startProcesses(cluster.listWorkers());
        waitForProgress(runs);

        cluster.getClient().setPaused(uniform.id(), true);
        cancelAndCheckRun(detailed);
        Path results = cancelAndCheckRun(uniform);
        assertMatches("\"transmission_method\"\\s*:\\s*\"event\"", Files.readString(results.resolve("manifest.json")));
        for (TestRun run : runs) {
            assertEquals(List.of(), run.getEvents("divergence"));
            assertEquals(List.of(), run.getEvents("corruption"));
        }

        String forkId = cluster.runCommand("fork", uniform.id(), "--tick", 30, "--set", "ticks=60");
        assertRunCompletes(observeRun(forkId, uniformWorkload.withOverrides("ticks=60")));
    }

    private static void waitForProgress(List<TestRun> runs) throws Exception {
        for (TestRun run : runs) {
            run.waitForProgress();
        }
    }
}
