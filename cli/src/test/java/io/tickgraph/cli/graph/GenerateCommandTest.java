package io.tickgraph.cli.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tickgraph.cli.Main;
import io.tickgraph.graph.importer.GraphImporter;
import io.tickgraph.graph.importer.ImportOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenerateCommandTest {
    private final StringWriter stdout = new StringWriter();
    private final StringWriter stderr = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void generatesGraphThatInfoDescribes() throws IOException {
        assertEquals(
                0, executeCommand("graph generate --people 3000 --shards 7 --profile regional --output", directory));
        assertEquals(0, executeCommand("graph info --json", directory));
        JsonNode info = new ObjectMapper().readTree(stdout.toString());
        assertEquals(3000, info.path("vertex_count").longValue());
        assertEquals(45_000, info.path("edge_count").longValue());
        assertEquals(7, info.path("shard_count").intValue());
        assertEquals(0.08, info.path("cut_fraction").doubleValue());
        assertTrue(info.path("max_degree").longValue() > 30);

        assertEquals(0, executeCommand("graph info", directory));
        assertTrue(stdout.toString().contains("layer (community, household, school, work)"), stdout.toString());
    }

    @Test
    void infoReplacesControlCharactersInLabels() throws IOException {
        Path edges = Files.writeString(directory.resolve("edges.csv"), "source,target,layer\n1,2,a\033b\n");
        Path graph = directory.resolve("graph");
        GraphImporter.importGraph(new ImportOptions(List.of(edges), graph), _ -> {});

        assertEquals(0, executeCommand("graph info", graph));
        assertTrue(stdout.toString().contains("layer (a b)"), stdout.toString());
    }

    @ParameterizedTest
    @CsvSource({
        "--people 0, --people is 0",
        "--people 10 --shards 0, --shards is 0",
        "--people 10 --shards 4097, 1..4096",
        "--people 10 --cut-fraction 8, --cut-fraction is 8",
        "--people 10 --mean-degree NaN, --mean-degree is NaN",
        "--people 10 --hub-degree 10, --hub-degree is 10",
        "--people 10 --profile urban, --profile",
        "--people 20000000 --shards 1, Increase --shards",
        "--people 10000000 --shards 1 --mean-degree 1000, Increase --shards"
    })
    void rejectsInvalidOptionsBeforeWriting(String options, String expectedText) {
        Path output = directory.resolve("graph");
        assertEquals(2, executeCommand("graph generate " + options + " --output", output));
        assertTrue(stderr.toString().contains(expectedText), stderr.toString());
        assertFalse(Files.exists(output));
    }

    private int executeCommand(String command, Path lastArgument) {
        String[] arguments = Stream.concat(Stream.of(command.split(" ")), Stream.of(lastArgument.toString()))
                .toArray(String[]::new);
        return Main.createCommandLine(arguments)
                .setOut(new PrintWriter(stdout))
                .setErr(new PrintWriter(stderr))
                .execute(arguments);
    }
}
