package io.tickgraph.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.importer.GraphImporter;
import io.tickgraph.graph.importer.ImportOptions;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultDirectoryTest {
    private static final RunDetails DETAILS = RunDetails.describeLocalRun("baseline", "ann", "audit", List.of());

    @TempDir
    Path directory;

    private Provenance parent;
    private Provenance fork;

    @BeforeEach
    void createInputs(@TempDir Path inputs) throws IOException {
        Path edges = Files.writeString(inputs.resolve("edges.csv"), "source,target\n1,2\n");
        GraphImporter.importGraph(new ImportOptions(List.of(edges), inputs.resolve("graph")), _ -> {});
        Scenario scenario = Scenario.parseToml("seed = 1\nticks = 9\nmodel.name = 'signal-audit'");
        parent = new Provenance(GraphDirectory.readManifest(inputs.resolve("graph")), scenario);
        fork = parent.createFork(4, scenario.withOverrides(List.of("seed=2")));
    }

    @Test
    void manifestRecordsEveryAncestorAndFileHash() throws IOException {
        writeResults(fork.createFork(6, parent.scenario()), 0, "a.csv");

        JsonNode manifest =
                new ObjectMapper().readTree(directory.resolve("manifest.json").toFile());
        assertEquals(6, manifest.at("/fork_tick").asInt());
        assertEquals(4, manifest.at("/parent/fork_tick").asInt());
        assertEquals(2, manifest.at("/parent/scenario/seed").asInt());
        assertEquals(1, manifest.at("/parent/parent/scenario/seed").asInt());
        assertTrue(manifest.at("/parent/parent/parent").isMissingNode());
        assertEquals(
                "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
                manifest.at("/files/a.csv/sha256").asText());
    }

    @Test
    void manifestHasTheColumnNamesOfEachFormat() throws IOException {
        var manifest = ManifestFile.createForGraph("graph");
        var file = new WrittenFile(List.of(TableColumn.ofLong("IS"), TableColumn.ofLong("Is")), "hash");
        manifest.addFile("counts.csv", file);
        manifest.addFile("counts.parquet", file);

        assertEquals(List.of("IS", "Is"), TableColumn.listNames(manifest.getColumns("counts.csv")));
        assertEquals(List.of("IS", "Is_1"), TableColumn.listNames(manifest.getColumns("counts.parquet")));
    }

    @Test
    void removesTablesOfThePreviousRunAndKeepsOtherFiles() throws IOException {
        writeResults(parent, 0, "a.csv", "a.parquet", "b.csv");
        Files.writeString(directory.resolve("observed.csv"), "tick,cases\n");

        writeResults(fork, 0, "b.csv");

        assertEquals(List.of("b.csv", "manifest.json", "observed.csv", "run.json", "ticks.csv"), listFileNames());
    }

    @Test
    void keepsTablesOfTheSameRunOnlyForTheSameTicks() throws IOException {
        writeResults(fork, 0, "a.csv");
        writeResults(fork, 0, "b.csv");
        assertEquals(List.of("a.csv", "b.csv", "manifest.json", "run.json", "ticks.csv"), listFileNames());

        writeResults(fork, 1, "c.csv");
        assertEquals(List.of("c.csv", "manifest.json", "run.json", "ticks.csv"), listFileNames());
    }

    @Test
    void refusesToLeaveTheStateOfAnotherRun() throws IOException {
        writeResults(parent, 0);
        Files.createFile(directory.resolve("state-3.csv"));
        writeResults(parent, 1);

        assertRefused("would not replace: state-3.csv.", fork);
    }

    @Test
    void refusesToLeaveTheStateOfAnUnknownRun() throws IOException {
        Files.createFile(directory.resolve("state-3.csv"));
        assertRefused("would not replace: state-3.csv.", parent);
    }

    @Test
    void refusesToReplaceFilesThatNoManifestLists() throws IOException {
        Files.writeString(directory.resolve("rt.csv"), "tick,factor\n");
        assertRefused("that no manifest.json lists: rt.csv.", parent, "rt.csv");
        writeResults(parent, 0, "a.csv");
        assertRefused("that no manifest.json lists: rt.csv.", parent, "a.csv", "rt.csv");
        assertEquals("tick,factor\n", Files.readString(directory.resolve("rt.csv")));
    }

    @Test
    void refusesToLeaveTablesOfAManifestWithoutFileList() throws IOException {
        Files.writeString(directory.resolve("manifest.json"), "{\"version\": \"0.1.0\", \"graph_hash\": \"00\"}");
        for (String name : List.of("ticks.csv", "a.csv", "b.csv", "b.parquet")) {
            Files.writeString(directory.resolve(name), "tick,cases\n");
        }
        Files.writeString(directory.resolve("edges.csv"), "source,target\n");

        assertRefused("would not replace: b.csv, b.parquet.", parent, "a.csv");
        writeResults(parent, 0, "a.csv", "b.csv", "b.parquet");
    }

    @Test
    void refusesToOverwriteAnotherProgramsManifest() throws IOException {
        Files.writeString(directory.resolve("manifest.json"), "{\"name\": \"app\"}");
        assertRefused("is not a tickgraph manifest", parent);
    }

    @Test
    void refusesToOverwriteAnotherProgramsRunFile() throws IOException {
        Files.writeString(directory.resolve("run.json"), "{\"run_id\": 1}");
        assertRefused("run.json is damaged or is not a tickgraph result file", parent);
    }

    @Test
    void unfinishedCommandExcludesOthersAndChangesNothing() throws IOException {
        writeResults(parent, 0, "a.csv");
        try (var results = ResultDirectory.open(directory, fork, DETAILS, Set.of("b.csv"))) {
            Files.createFile(results.getStagingDirectory().resolve("b.csv"));
            assertRefused("Another tickgraph command is writing", parent);
        }
        assertEquals(List.of("a.csv", "manifest.json", "run.json", "ticks.csv"), listFileNames());
    }

    @Test
    void interruptedPublicationLeavesNoTableBehind() throws IOException {
        Path obstacle = Files.createDirectory(directory.resolve("b.csv"));
        assertThrows(IOException.class, () -> writeResults(parent, 0, "a.csv", "b.csv"));
        assertTrue(Files.exists(directory.resolve("a.csv")));
        Files.delete(obstacle);

        writeResults(fork, 0, "c.csv");

        assertEquals(List.of("c.csv", "manifest.json", "run.json", "ticks.csv"), listFileNames());
    }

    private void assertRefused(String expectedText, Provenance provenance, String... tableFileNames)
            throws IOException {
        List<String> expectedNames = listFileNames();
        String message = String.valueOf(
                assertThrows(InvalidInputException.class, () -> writeResults(provenance, 0, tableFileNames))
                        .getMessage());
        assertTrue(message.contains(expectedText), message);
        assertEquals(expectedNames, listFileNames());
    }

    private void writeResults(Provenance provenance, int lastTick, String... tableFileNames) throws IOException {
        try (var results = ResultDirectory.open(directory, provenance, DETAILS, Set.of(tableFileNames));
                var ticks = new TicksWriter(directory, List.of())) {
            for (int tick = 0; tick <= lastTick; tick++) {
                ticks.writeTick(tick, 0, new long[0]);
            }
            var files = new HashMap<String, WrittenFile>();
            for (String name : tableFileNames) {
                Files.createFile(results.getStagingDirectory().resolve(name));
                files.put(name, new WrittenFile(List.of(TableColumn.TICK), DigestUtils.sha256Hex("")));
            }
            results.commitResults(ticks, files);
        }
    }

    private List<String> listFileNames() throws IOException {
        try (var files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }
}
