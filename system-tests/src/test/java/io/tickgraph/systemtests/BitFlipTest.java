package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BitFlipTest extends SystemTestBase {
    private static final int SHARD = 0;

    /** No tick reads the flipped bit, so the committed ticks are correct and the shard is rebuilt. */
    @Test
    void repairsUnreadBitFlipByDefault() throws Exception {
        assertRunContinues(flipBitInRun(1_000_000));
    }

    /** The run may continue only if it committed no wrong tick. */
    @Test
    void detectsPropagatedBitFlipByDefault() throws Exception {
        TestRun run = flipBitInRun(1);
        assertEquals(SHARD, run.waitForEvent("divergence", "").shard());
        RunStatus status = run.getStatus();
        if (status.state() == RunState.FAILED) {
            assertMatches("shard " + SHARD + " at tick \\d+", status.reason());
            Path results = createPath("results");
            assertMatches(
                    "could not be reproduced",
                    cluster.startCommand("results", run.id(), "--output", results)
                            .waitForExit(1)
                            .stderr());
            assertSameTables(
                    runReference(run.workload().withOverrides("ticks=" + (status.firstSuspectTick() - 1))), results);
            cluster.startCommand("fork", run.id(), "--tick", status.firstSuspectTick())
                    .waitForExit(2);
        } else {
            assertRunContinues(run);
        }
    }

    @ParameterizedTest(name = "stride={0}")
    @ValueSource(ints = {1, 1_000_000})
    void correctsBitFlipBeforeCommitWithVerifyAll(int stride) throws Exception {
        assertRunContinues(flipBitInRun(stride, "verify=\"all\""));
    }

    /** With {@code stride} 1 every vertex is updated in every tick; with a large one, only the neighbours of vertex 0. */
    private TestRun flipBitInRun(int stride, String... overrides) throws Exception {
        cluster.createCluster(1, 3, "--allow-fault-injection");
        TestRun run = submitRun(createAuditWorkload()
                .withOverrides("model.period=1", "model.relay_permille=0", "model.stride=" + stride)
                .withOverrides(overrides));
        run.waitForProgress();
        String path = "/api/v1/runs/" + run.id() + "/shards/" + SHARD + "/bit-flip?bit=12345";
        assertEquals(
                202,
                cluster.sendRequest(
                                "coordinator-1",
                                "POST",
                                path,
                                cluster.readClusterFile().token())
                        .join());
        Polling.waitUntil(
                "the detection of the bit flip",
                () -> cluster.getClient().getEvents(run.id()),
                events -> events.stream()
                        .anyMatch(event -> event.shard() == SHARD
                                && Set.of("corruption", "divergence").contains(event.type())));
        return run;
    }
}
