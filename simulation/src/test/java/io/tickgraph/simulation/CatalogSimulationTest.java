package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.HistoryFile;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every finished run leaves the commit log at once, while faults occur. */
class CatalogSimulationTest {
    private static final int RUN_COUNT = 4;

    /** Longer than the time after which a blob without references is collected, or a lost one is recomputed. */
    private static final long COLLECTION_NANOS = 70 * SECOND_NANOS;

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsHistoriesAndOutputsOfStoredRuns(int seed) {
        Workload workload = Workload.getVariant(seed % Workload.VARIANT_COUNT);
        try (EnsembleSimulation ensemble = createEnsemble(seed, workload)) {
            ensemble.submitRuns(RUN_COUNT - 1);
            ensemble.injectFaults(15 * SECOND_NANOS);
            for (RunRecord run : readStoredRuns(ensemble)) {
                List<Long> digests = run.getHistory().storedSegments().stream()
                        .flatMap(segment ->
                                HistoryFile.decode(readBlob(ensemble, segment.blob()))
                                        .getRange(0, segment.lastTick())
                                        .stream())
                        .map(TickSummary::digest)
                        .collect(Collectors.toCollection(ArrayList::new));
                run.getHistory().getRange(0, run.getCommittedTick()).forEach(summary -> digests.add(summary.digest()));
                assertEquals(workload.expectedDigests, digests);
                run.listBlobs().outputParts().forEach(blob -> readBlob(ensemble, blob));
            }
        }
    }

    @Test
    void recomputesLostOutputsOfAStoredRun() throws IOException {
        try (EnsembleSimulation ensemble = createEnsemble(1, Workload.getVariant(1))) {
            ensemble.submitRuns(RUN_COUNT - 1);
            BlobRef part = readStoredRuns(ensemble)
                    .getFirst()
                    .listBlobs()
                    .outputParts()
                    .getFirst();
            for (Host host : ensemble.cluster.getHosts()) {
                host.kill();
                host.disk.deletePath(BlobFiles.getPath(part));
                host.start();
            }
            readStoredRuns(ensemble)
                    .forEach(run -> run.listBlobs().outputParts().forEach(blob -> readBlob(ensemble, blob)));
            assertTrue(ensemble.cluster.world.pathCounts.containsKey("recovery: recomputation for OUTPUTS"));
        }
    }

    @Test
    void recordsRequestHashesOfPagesFromAnEarlierFormatVersion() {
        try (EnsembleSimulation ensemble = createEnsemble(1, Workload.getVariant(1))) {
            ensemble.submitRuns(RUN_COUNT - 1);
            List<RunRecord> runs = readStoredRuns(ensemble);
            for (RunCatalog.Page page : ensemble.getState().catalog().pages()) {
                ensemble.cluster.commitLog.applyDirectly(new Command.IndexPage(page.blob(), Set.of()));
            }
            assertTrue(ensemble.getState().catalog().pages().stream().allMatch(page -> page.mayContainRequest("new")));
            ensemble.cluster.world.queue.runUntil(() -> false, 10 * SECOND_NANOS);
            for (RunRecord run : runs) {
                RunCatalog.Page page =
                        ensemble.getState().catalog().findPage(run.id()).orElseThrow();
                assertTrue(page.mayContainRequest(run.submission().requestId()));
                assertFalse(page.mayContainRequest("new"));
            }
        }
    }

    @Test
    void repairsGraphAndDeletesNothingWithoutAPage() throws IOException {
        try (EnsembleSimulation ensemble = createEnsemble(1, Workload.getVariant(1))) {
            ensemble.submitRuns(RUN_COUNT - 1);
            List<RunRecord> runs = readStoredRuns(ensemble);
            BlobRef shard = ensemble.cluster.workload.graph.shards().getFirst();
            for (Host host : ensemble.cluster.getHosts()) {
                host.kill();
                for (RunCatalog.Page page : ensemble.getState().catalog().pages()) {
                    host.disk.deletePath(BlobFiles.getPath(page.blob()));
                }
                if (ensemble.cluster.workers.contains(host)) {
                    host.disk.deletePath(BlobFiles.getPath(shard));
                }
                host.start();
            }
            ensemble.cluster.world.queue.runUntil(() -> false, COLLECTION_NANOS);
            assertTrue(ensemble.cluster.workers.stream()
                    .anyMatch(host -> host.disk.hasFile(BlobFiles.getPath(shard), readBlob(ensemble, shard))));
            runs.forEach(run -> run.listBlobs().outputParts().forEach(blob -> readBlob(ensemble, blob)));
        }
    }

    static IntStream generateSeeds() {
        return IntStream.range(0, Integer.getInteger("catalogSeedCount", 8));
    }

    private static EnsembleSimulation createEnsemble(int seed, Workload workload) {
        var ensemble = new EnsembleSimulation(seed, workload, 4, SimulatedCluster.AMPLE_MEMORY_BYTES);
        ensemble.cluster.residentRunCount = 0;
        ensemble.cluster.residentValueBytes = 0;
        for (Host coordinator : ensemble.cluster.coordinators) {
            coordinator.kill();
            coordinator.start();
        }
        return ensemble;
    }

    private static List<RunRecord> readStoredRuns(EnsembleSimulation ensemble) {
        ensemble.runUntil("the storing of all runs", state -> state.runs().isEmpty());
        ensemble.cluster.world.queue.runUntil(() -> false, COLLECTION_NANOS);
        ensemble.runUntil("the end of all repairs", state -> state.runs().isEmpty());
        RunCatalog catalog = ensemble.getState().catalog();
        List<RunRecord> runs = catalog.pages().stream()
                .flatMap(page -> catalog.decodePage(readBlob(ensemble, page.blob())).stream()
                        .filter(run -> page.containsRun(run.id())))
                .toList();
        assertEquals(RUN_COUNT, runs.size());
        return runs;
    }

    /** Fails unless a disk has an intact copy. */
    private static byte[] readBlob(EnsembleSimulation ensemble, BlobRef blob) {
        String path = BlobFiles.getPath(blob);
        byte[] content = Objects.requireNonNull(ensemble.cluster.world.blobContents.get(path));
        assertTrue(ensemble.cluster.getHosts().stream().anyMatch(host -> host.disk.hasFile(path, content)), path);
        return content;
    }
}
