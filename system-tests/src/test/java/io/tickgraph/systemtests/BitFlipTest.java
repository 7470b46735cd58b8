package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BitFlipTest extends SystemTestBase {
    private static final int SHARD = 0;

    private static final int FLIP_COUNT = 3;

    /** With {@code stride} 1 every vertex is updated in every tick; with a large one, only the neighbours of vertex 0. */
    @ParameterizedTest(name = "stride={0} verify={1}")
    @CsvSource({"1, sampled", "1000000, sampled", "1, standby", "1000000, standby", "1, all", "1000000, all"})
    void continuesWithCorrectTicksAfterBitFlips(int stride, String verify) throws Exception {
        cluster.createCluster(1, 3, "--allow-fault-injection");
        TestRun run = submitRun(createAuditWorkload()
                .withOverrides(
                        "model.period=1",
                        "model.relay_permille=0",
                        "model.stride=" + stride,
                        "verify=\"" + verify + "\""));
        for (int flipCount = 1; flipCount <= FLIP_COUNT; flipCount++) {
            run.waitForProgress();
            flipBit(run, flipCount);
        }
        assertRunContinues(run);
    }

    private void flipBit(TestRun run, int flipCount) throws Exception {
        String path = "/api/v1/runs/" + run.id() + "/shards/" + SHARD + "/bit-flip?bit=" + 12345 * flipCount;
        assertEquals(
                202,
                cluster.sendRequest(
                                "coordinator-1",
                                "POST",
                                path,
                                cluster.readClusterFile().token())
                        .join());
        Polling.waitUntil(
                "the detection of bit flip " + flipCount,
                () -> cluster.getClient().getEvents(run.id()),
                events -> events.stream()
                                .filter(event ->
                                        event.shard() == SHARD && event.type().equals("corruption"))
                                .count()
                        >= flipCount);
    }
}
