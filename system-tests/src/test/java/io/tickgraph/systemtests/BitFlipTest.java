package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BitFlipTest extends SystemTestBase {
    private static final int SHARD = 0;

    private static final int FLIP_COUNT = 3;
    private static final int MAX_ATTEMPT_COUNT = 3;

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
            int bitIndex = 12345 * flipCount;
            int expectedEventCount = flipCount;
            for (int attempt = 1; !tryDetectFlip(run, bitIndex); attempt++) {
                assertTrue(
                        attempt < MAX_ATTEMPT_COUNT,
                        "None of " + attempt + " flips of bit=" + bitIndex + " was detected");
            }
            Polling.waitUntil(
                    "corruption event " + flipCount,
                    () -> run.getEvents("corruption"),
                    events -> events.stream()
                                    .filter(event -> event.shard() == SHARD)
                                    .count()
                            >= expectedEventCount);
        }
        assertRunContinues(run);
    }

    /**
     * Returns true once a worker has detected the flip. Returns false only if the logs show that no executor has it, as
     * after a migration of the shard between the request and the next verification.
     */
    private boolean tryDetectFlip(TestRun run, int bitIndex) throws Exception {
        run.waitForProgress();
        String detectionPattern = "The memory of shard=" + SHARD + " is corrupt";
        String removalPattern = "(Ignored|Closed the executor with) the flip of bit=" + bitIndex + "\\b";
        long detectionCount = countLogMatches(cluster.listWorkers(), detectionPattern);
        long removalCount = countLogMatches(cluster.listProcesses(), removalPattern);

        String path = "/api/v1/runs/" + run.id() + "/shards/" + SHARD + "/bit-flip?bit=" + bitIndex;
        String token = cluster.readClusterFile().token();
        assertEquals(
                202, cluster.sendRequest("coordinator-1", "POST", path, token).join());

        // A worker logs a detection before it closes the executor.
        Polling.waitUntil(
                "the removal of the flip of bit=" + bitIndex,
                () -> countLogMatches(cluster.listProcesses(), removalPattern) > removalCount);
        return countLogMatches(cluster.listWorkers(), detectionPattern) > detectionCount;
    }

    private long countLogMatches(List<String> processNames, String pattern) throws IOException {
        long matchCount = 0;
        for (String name : processNames) {
            matchCount += Pattern.compile(pattern)
                    .matcher(cluster.readLog(name))
                    .results()
                    .count();
        }
        return matchCount;
    }
}
