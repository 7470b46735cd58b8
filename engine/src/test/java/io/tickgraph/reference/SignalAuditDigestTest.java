package io.tickgraph.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected digests were computed by an independent NumPy implementation of signal-audit and the digest. */
class SignalAuditDigestTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "42, 1, 1, 0, 0, da4e10449c62a234, e53ebce24e2e2e5e, 6790f9fd78154996",
        "7, 5, 50, 120, 0, dc580c450475f820, 59436789c1b6898c, d3d4a915ebe466c3",
        "9223372036854775807, 12, 300, 30, 3, 5529ca1278e1c5b8, b05d1e589861095a, 8d6fcfdc514d6374",
    })
    void matchesIndependentDigests(
            long seed,
            int period,
            int stride,
            int relayPermille,
            int historyWords,
            String digest0,
            String digest1,
            String digest30)
            throws IOException {
        var scenario = Scenario.parseToml("""
                seed = %s
                ticks = 30
                model = { name = "signal-audit", period = %s, stride = %s, relay_permille = %s, history_words = %s }
                """.formatted(seed, period, stride, relayPermille, historyWords));
        for (int shardCount : new int[] {1, 7, 256}) {
            try (Graph graph = EdgeListGraphs.createGraph(directory, generateEdges(), false, shardCount)) {
                for (String override : List.of("model.combine=true", "model.combine=false")) {
                    List<String> digests = computeDigests(scenario.withOverrides(List.of(override)), graph);
                    assertEquals(
                            List.of(digest0, digest1, digest30),
                            List.of(digests.get(0), digests.get(1), digests.get(30)),
                            "shardCount=" + shardCount + ", " + override);
                }
            }
        }
    }

    private static List<String> computeDigests(Scenario scenario, Graph graph) {
        try (var engine =
                new ReferenceEngine(graph, ModelLoader.loadModel(scenario, graph.getManifest(), new byte[0]), 4)) {
            return Stream.generate(() ->
                            HexFormat.of().toHexDigits(engine.executeTick().digest()))
                    .limit(scenario.getFinalTick() + 1L)
                    .toList();
        }
    }

    /** Returns random edges between sparse 63-bit ids, with a hub, self-loops and repeated rows. */
    private static long[][] generateEdges() {
        long[][] edges = new long[30_000][];
        for (int row = 0; row < edges.length; row++) {
            long source = drawVertexId(2L * row + 1);
            long target = row % 97 == 0 ? source : row % 10 == 0 ? 0 : drawVertexId(2L * row + 2);
            edges[row] = row % 89 == 1 ? edges[row - 1] : new long[] {source, target};
        }
        return edges;
    }

    private static long drawVertexId(long counter) {
        return Hashing.mix64(Long.remainderUnsigned(Hashing.mix64(counter), 9000)) >>> 1;
    }
}
