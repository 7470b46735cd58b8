package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.server.api.CommittedTick;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** History that has left the commit log survives what the log survives. */
class StoredHistoryTest extends SystemTestBase {
    private static final int FINAL_TICK = 20_000;

    @Test
    void survivesTheReplacementOfEveryCoordinatorDiskWithoutWorkers() throws Exception {
        cluster.createCluster(4, 1);
        Workload workload = createAuditWorkload(generateGraph(100, 1))
                .withOverrides("ticks=" + FINAL_TICK, "model.period=1000", "model.relay_permille=0");
        long runId = Long.parseLong(
                cluster.runCommand("run", workload.listArguments()).strip());
        List<CommittedTick> expectedTicks = cluster.getClient().getTicks(runId, 0, FINAL_TICK);
        List<String> names = IntStream.rangeClosed(1, 4)
                .mapToObj(index -> "coordinator-" + index)
                .toList();
        for (String name : names) {
            // Only the history is this large.
            Polling.waitUntil(
                    "the history on " + name,
                    () -> Directories.listTree(cluster.getDataDirectory(name).resolve("store")).stream()
                            .anyMatch(file -> file.toFile().length() > FINAL_TICK));
        }
        cluster.destroyProcesses(cluster.listWorkers());
        for (String name : names) {
            cluster.destroyProcesses(List.of(name));
            int logLength = cluster.readLog(name).length();
            cluster.startProcesses(List.of(name));
            Polling.waitUntil(
                    "the rejoining of " + name,
                    () -> cluster.readLog(name).indexOf("Joined the voters", logLength) >= 0);
        }
        assertEquals(expectedTicks, cluster.getClient().getTicks(runId, 0, FINAL_TICK));
    }
}
