package io.tickgraph.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tickgraph.graph.importer.GraphImporter;
import io.tickgraph.graph.importer.ImportOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceCommandTest {
    private final StringWriter errorOutput = new StringWriter();

    @TempDir
    Path directory;

    @BeforeEach
    void writeInputs() throws IOException {
        Path edges = Files.writeString(directory.resolve("edges.csv"), "source,target\n7,30\n30,5\n30,900\n");
        GraphImporter.importGraph(new ImportOptions(List.of(edges), directory.resolve("graph")), _ -> {});
        Files.writeString(directory.resolve("s.toml"), """
                ticks = 2
                [model]
                name = "epidemic"
                states = ["S", "I"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 1 }]
                seeds = [{ tick = 0, state = "I", ids = [7] }]
                """);
    }

    @Test
    void writesTicksStateAndManifest() throws IOException {
        assertEquals(0, runReference("--export-tick=1"), errorOutput::toString);

        List<String> ticks = Files.readAllLines(directory.resolve("out/ticks.csv"));
        assertEquals(
                List.of("tick,digest,S,I,new_S,new_I", "0,3,1,0,1", "1,2,2,0,1", "2,0,4,0,2"),
                ticks.stream()
                        .map(line -> line.replaceFirst(",[0-9a-f]{16}", ""))
                        .toList());
        assertEquals(
                List.of("id,state", "5,S", "7,I", "30,I", "900,S"),
                Files.readAllLines(directory.resolve("out/state-1.csv")).stream()
                        .map(line -> line.replaceFirst("(,\\w+),.*", "$1"))
                        .toList());
        var manifest = new ObjectMapper()
                .readTree(directory.resolve("out/manifest.json").toFile());
        assertEquals(
                ticks.getLast().substring(2, 18), manifest.path("final_digest").asText());
    }

    @ParameterizedTest
    @CsvSource({
        "--export-tick=3, --export-tick must be in 0..2",
        "--set=tick=5, unknown key 'tick'",
        "--set=model.seeds.0.ids.0=8, no vertex with id 8"
    })
    void refusesInvalidInputBeforeWritingFiles(String option, String expectedMessage) {
        assertEquals(2, runReference(option));
        assertTrue(errorOutput.toString().contains(expectedMessage), errorOutput::toString);
        assertFalse(Files.exists(directory.resolve("out")));
    }

    private int runReference(String option) {
        return Main.createCommandLine("reference")
                .setErr(new PrintWriter(errorOutput))
                .execute(
                        "reference",
                        directory + "/s.toml",
                        "--graph=" + directory + "/graph",
                        "--output=" + directory + "/out",
                        option);
    }
}
