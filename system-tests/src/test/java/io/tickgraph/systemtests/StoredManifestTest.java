package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.server.api.RunInputs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every scenario and snapshot manifest leaves the commit log, however small it is. */
class StoredManifestTest extends SystemTestBase {
    @BeforeEach
    void removeResidentSize() {
        cli.addJavaOption("-Dtickgraph.residentValueBytes=0");
    }

    @ParameterizedTest
    @MethodSource("io.tickgraph.systemtests.CompatibilityTest#listFixtures")
    void migratesStoredClusterDespiteAKill(Path archive) throws Exception {
        Path fixture = startFixture(archive);
        // The values of over a hundred further runs follow, except in the first fixture.
        waitUntilStored(2, "scenario");
        cluster.killProcesses(cluster.listProcesses());
        cluster.startProcesses(cluster.listProcesses());
        waitUntilStored(2, "manifest");

        var workload = Workload.ofStoredRun(fixture.resolve("scenario.toml"), fixture.resolve("graph"));
        assertRunContinues(observeRun("2", workload.withOverrides(UNREACHABLE_TICK_COUNT)));
        TestRun parent = observeRun("1", workload);
        assertRunCompletes(parent);
        assertExportMatches(parent, CompatibilityTest.FORK_TICK);
    }

    @Test
    void survivesTheReplacementOfEveryDisk() throws Exception {
        cluster.createCluster(4, 1);
        TestRun run = submitRun(createAuditWorkload(generateGraph(100, 2)).withOverrides("ticks=20"));
        assertRunCompletes(run);
        List<String> expectedScenarios = listScenarios(run.id());
        waitUntilStored(run.id(), "scenario");

        cluster.destroyProcesses(cluster.listWorkers());
        for (String name : cluster.listCoordinators()) {
            cluster.destroyProcesses(List.of(name));
            int logLength = cluster.readLog(name).length();
            cluster.startProcesses(List.of(name));
            Polling.waitUntil(
                    "the rejoining of " + name,
                    () -> cluster.readLog(name).indexOf("Joined the voters", logLength) >= 0);
        }

        assertEquals(expectedScenarios, listScenarios(run.id()));
    }

    private List<String> listScenarios(long runId) throws IOException {
        return cluster.getClient().getInputs(runId).segments().stream()
                .map(RunInputs.Segment::scenarioJson)
                .toList();
    }

    private void waitUntilStored(long runId, String kind) throws Exception {
        Polling.waitUntil("the storing of a " + kind, () -> {
            for (String name : cluster.listCoordinators()) {
                if (cluster.readLog(name).contains("runId=" + runId + " stored a " + kind)) {
                    return true;
                }
            }
            return false;
        });
    }
}
