package io.tickgraph.cli.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.Main;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.cluster.LocalCluster;
import io.tickgraph.cli.cluster.LocalClusterOptions;
import io.tickgraph.cli.cluster.WorkerOptions;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.ShardStatistics;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.config.ClusterFile.ProcessEntry;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs real processes. */
@Timeout(300)
class ClusterGenerationTest {
    private static final LocalClusterOptions SINGLE_THREADED =
            LocalClusterOptions.DEFAULTS.withWorkerOptions(new WorkerOptions(1, 1L << 30, null, null, false));

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws IOException {
        new LocalCluster(directory.resolve("cluster")).stopCluster();
    }

    @Test
    void matchesLocalGenerationAfterWorkerAndCoordinatorAreKilled() throws Exception {
        ClusterFile cluster = startCluster(SINGLE_THREADED.withMachines(4));
        GeneratorSpec spec = GeneratorSpec.of(Profile.REGIONAL, 600_000, 48, 7);
        try (ClusterClient client = openClient(cluster, cluster.apiUrls().subList(0, 1))) {
            assertThrows(
                    CancellationException.class,
                    () -> ClusterGeneration.generateGraph(client, spec, progress -> {
                        if (progress.generatedShardCount() >= 8) {
                            assertEquals(0, progress.replicatedShardCount());
                            throw new CancellationException();
                        }
                    }));
        }
        List<ProcessEntry> killed =
                List.of(cluster.processes().getFirst(), cluster.processes().getLast());
        assertEquals(
                List.of(ProcessEntry.COORDINATOR, ProcessEntry.WORKER),
                killed.stream().map(ProcessEntry::role).toList());
        killed.forEach(process -> ProcessHandle.of(process.pid()).orElseThrow().destroyForcibly());

        try (ClusterClient client = openClient(cluster, cluster.apiUrls())) {
            GraphManifest manifest = ClusterGeneration.generateGraph(client, spec, _ -> {});
            assertEquals(new GraphGenerator(spec).writeGraph(directory.resolve("local")), manifest);
            assertEquals(manifest, client.getGraphManifest(manifest.graphId()));
            for (ShardStatistics shard : manifest.shards()) {
                String path = BlobFiles.getPath(new BlobRef(shard.sha256(), shard.sizeBytes()));
                for (ProcessEntry process : cluster.processes()) {
                    if (process.role().equals(ProcessEntry.WORKER) && !killed.contains(process)) {
                        assertTrue(Files.exists(Path.of(process.dataDirectory(), "store", path)), process.name());
                    }
                }
            }
        }
    }

    @Test
    void writesOnlyManifestAndReportsInsufficientHeap() throws Exception {
        ClusterFile cluster = startCluster(SINGLE_THREADED.withCoordinators(1).withMachines(1));
        Path output = directory.resolve("graph");
        for (int vertexCount : new int[] {3000, 4000}) {
            String[] arguments = {
                "graph",
                "generate",
                "--people=" + vertexCount,
                "--shards=3",
                "--cluster=" + directory.resolve("cluster"),
                "--output=" + output
            };
            assertEquals(0, Main.createCommandLine(arguments).execute(arguments));
            assertEquals(vertexCount, GraphDirectory.readManifest(output).vertexCount());
            assertFalse(Files.exists(GraphDirectory.getShardPath(output, 0)));
        }
        try (var client = new ClusterClient(cluster)) {
            assertEquals(4000, client.uploadGraph(output, (_, _) -> {}).vertexCount());
            GeneratorSpec oversized = GeneratorSpec.of(Profile.UNIFORM, 10_000_000, 1, 1);
            IOException failure =
                    assertThrows(IOException.class, () -> ClusterGeneration.generateGraph(client, oversized, _ -> {}));
            assertTrue(String.valueOf(failure.getMessage()).contains("Increase --shards"), failure.toString());
        }
    }

    private ClusterFile startCluster(LocalClusterOptions options) throws Exception {
        var cluster = new LocalCluster(directory.resolve("cluster"));
        ClusterFile file = cluster.startCluster(options);
        cluster.waitUntilReady();
        return file;
    }

    private static ClusterClient openClient(ClusterFile cluster, List<String> apiUrls) {
        return new ClusterClient(new ClusterFile(apiUrls, cluster.token(), cluster.caCertificate(), List.of()));
    }
}
