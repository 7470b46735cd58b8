package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.Graph;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PartitioningTest extends ImportFixture {
    private Path writeShuffledGraph(Profile profile, int vertexCount, int regionCount, long seed) throws IOException {
        Path generated = directory.resolve("generated");
        new GraphGenerator(GeneratorSpec.of(profile, vertexCount, regionCount, seed)).writeGraph(generated);
        Path file = directory.resolve("edges.csv");
        try (Graph graph = Graph.open(generated);
                OutputStream output = Files.newOutputStream(file)) {
            ShuffledEdgeList.writeEdges(graph, output);
        }
        return file;
    }

    private static void assertBalanced(ImportReport report, double maxImbalance) {
        assertTrue(Math.max(report.vertexImbalance(), report.edgeImbalance()) <= maxImbalance, report.formatText());
    }

    @ParameterizedTest
    @CsvSource({"REGIONAL,16,16,1.15", "REGIONAL,4,4,1.15", "REGIONAL,32,7,1.15", "UNIFORM,16,16,1.1"})
    void findsRegionsFromEdges(Profile profile, int regionCount, int shardCount, double maxImbalance)
            throws IOException {
        ImportOptions options = createOptions(writeShuffledGraph(profile, 40_000, regionCount, 1));
        options.shardCount = shardCount;
        ImportReport report = runImport(options);
        assertTrue(report.manifest().cutFraction() <= 0.12, report.formatText());
        assertBalanced(report, maxImbalance);
    }

    @Test
    void writesSameBytesForAnyRowOrder() throws IOException {
        var random = new Random(1);
        List<String> rows = Files.readAllLines(writeShuffledGraph(Profile.REGIONAL, 10_000, 8, 2)).stream()
                .skip(1)
                .map(row -> row + "," + random.nextInt(9) + ",layer" + random.nextInt(5))
                .collect(Collectors.toCollection(ArrayList::new));
        Set<String> graphIds = new HashSet<>();
        for (int permutation = 0; permutation < 3; permutation++) {
            Collections.shuffle(rows, random);
            ImportOptions options =
                    createOptions("shuffled.csv", "source,target,weight,layer\n" + String.join("\n", rows));
            options.shardCount = 7;
            graphIds.add(runImport(options).manifest().graphId());
        }
        assertEquals(1, graphIds.size());
    }

    @Test
    void balancesGraphWithIsolatedVerticesAndHub() throws IOException {
        ImportOptions options = createOptions(
                "edges.csv", formatRows(5000, id -> id + "," + (id + 1) + (id % 5 == 0 ? "\n0," + id : "")));
        options.peoplePaths = List.of(writeFile("people.csv", formatRows(20_000, Integer::toString)));
        options.hasHeader = false;
        options.shardCount = 8;
        assertBalanced(runImport(options), 1.15);
    }

    @Test
    void keepsEachColumnValueInOneShard() throws IOException {
        ImportOptions options = createCycleGraph(id -> id % 4, 4);
        assertBalanced(runImport(options), 1);
        visitVertices(
                options, (_, shard, vertex) -> assertEquals(shard.getVertexId(0) % 4, shard.getVertexId(vertex) % 4));
    }

    @Test
    void dividesOversizedColumnValueByEdges() throws IOException {
        ImportReport report = runImport(createCycleGraph(id -> id / 2000, 16));
        assertBalanced(report, 1.15);
        assertTrue(report.manifest().cutFraction() < 0.02, report.formatText());
    }

    @Test
    void keepsValuesWholeIfOnlyAnExchangeMeetsTheLimits() throws IOException {
        int[] sizes = {600, 200, 300, 400};
        int[] edgesPerPerson = {2, 5, 5, 2};
        var edges = new StringBuilder("source,target\n");
        var people = new StringBuilder("id,county\n");
        for (int county = 0, firstId = 0; county < sizes.length; firstId += sizes[county++]) {
            for (int person = 0; person < sizes[county]; person++) {
                people.append(firstId + person + "," + (county + 1) + "\n");
                for (int offset = 1; offset <= edgesPerPerson[county]; offset++) {
                    edges.append(firstId + person + "," + (firstId + (person + offset) % sizes[county]) + "\n");
                }
            }
        }
        ImportOptions options = createOptions("edges.csv", edges.toString());
        options.peoplePaths = List.of(writeFile("people.csv", people.toString()));
        options.partitionColumn = "county";
        options.shardCount = 2;
        ImportReport report = runImport(options);
        assertBalanced(report, 1.15);
        assertEquals(0, report.manifest().cutFraction());
    }

    private ImportOptions createCycleGraph(IntUnaryOperator regionOfId, int shardCount) throws IOException {
        ImportOptions options = createOptions("edges.csv", formatRows(4000, id -> id + "," + (id + 1) % 4000));
        options.peoplePaths = List.of(writeFile(
                "people.csv", "id,Region\n" + formatRows(4000, id -> id + ",r" + regionOfId.applyAsInt(id))));
        options.hasHeader = false;
        options.partitionColumn = "region";
        options.shardCount = shardCount;
        return options;
    }

    private static String formatRows(int rowCount, IntFunction<String> formatter) {
        return IntStream.range(0, rowCount).mapToObj(formatter).collect(Collectors.joining("\n"));
    }
}
