package io.tickgraph.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SweepFileTest {
    private static final String SCENARIO = "ticks = 10\n[model]\nname = 'example'\ntable = { old = 1 }\n";

    @TempDir
    Path directory;

    @Test
    void expandsGridsAsTheEquivalentOverrides() throws IOException {
        Files.writeString(directory.resolve("data.json"), "{\"x\": 5}");
        Sweep sweep = readSweep("""
                replicates = 3
                set = { ticks = 20, "model.data_file" = "data.json" }
                grid = { "model.a" = [1, 2], "model.b" = [1e-7, 3.0] }
                [[scenarios]]
                name = "first"
                [[scenarios]]
                name = "second"
                set = { "model.table.text" = 'é "😀" \\ #', "model.table" = { "a b" = [true] } }
                grid = { "model.c" = ["x", "7"] }
                """);

        assertEquals(36, sweep.countRuns());
        assertEquals(
                Map.of("model.a", "2", "model.b", "0.0000001"),
                sweep.groups().get(2).gridValues());
        Scenario expected = Scenario.parseToml(SCENARIO)
                .withOverrides(
                        List.of(
                                "ticks=20",
                                "model.data_file=data.json",
                                "model.a=2",
                                "model.b=3.0",
                                "model.c='7'",
                                "model.table={'a b' = [true], text = 'é \"😀\" \\ #'}"),
                        directory);
        assertEquals(
                expected.toJson(),
                sweep.groups().getLast().variants().getLast().scenario().toJson());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            replicate = 3                                                              | Did you mean 'replicates'?
            replicates = 0                                                             | expected an integer in 1..
            grid = { 'model.a' = 1 }                                                   | expected an array
            grid = { 'model.a' = [] }                                                  | non-empty array of distinct
            grid = { 'model.a' = [1, 1] }                                              | non-empty array of distinct
            grid = { model.a = [1] }                                                   | quote the whole key path
            grid = { seed = [1, 2] }                                                   | 'replicates' varies the seed
            grid = { period = [1, 2] }                                                 | unknown key 'period'
            fork = { tick = 11 }                                                       | expected an integer in 0..10
            fork = { threshold = 5 }                                                   | expected either 'tick'
            scenarios = [{ name = 'a' }, { name = 'a' }]                               | unique, non-empty name
            scenarios = [{ name = 'a', 'model.a' = 1 }]                                | unknown key
            scenarios = [{ name = 'a', set = { 'model.a' = 1 } }];grid.'model.a.b' = [1] | top-level [grid] varies
            scenarios = [{ name = 'a', set = { 'model.a_file' = 'base.toml' } }];grid.'model.a.b' = [1] | top-level [grid] varies
            grid = { 'model.a' = [1], 'model.a_file' = ['base.toml'] }                 | 'model.a' is set twice
            scenarios = [{ name = 'a', set = { 'model."a".00' = 1 } }];grid.'model.a.0' = [1, 2] | top-level [grid] varies
            scenarios = [{ name = 'a', set = { 'model.a.0.b' = 1 } }];grid.'model.a' = [[{ b = 2 }]] | replaces an entry of 'model.a'
            replicates = 100000;grid.'model.a' = [1, 2]                                | the limit is 100000
            """)
    void refusesInvalidInputWithItsLine(String lines, String expectedMessage) {
        String message = assertRefused(lines.replace(';', '\n'));
        assertTrue(message.contains("sweep.toml:2") && message.contains(expectedMessage), message);
    }

    @Test
    void appliesFileBeforeTheKeysInsideIt() throws IOException {
        Files.writeString(directory.resolve("data.json"), "{\"x\": 5}");
        Sweep sweep = readSweep("grid = { 'model.data_file' = ['data.json'], 'model.data.x' = [7] }");
        String json = sweep.groups().getFirst().parent().toJson();
        assertTrue(json.contains("\"data\":{\"x\":7}"), json);
    }

    @Test
    void refusesAnOversizedGridBeforeExpandingIt() {
        String grid = IntStream.range(0, 70)
                .mapToObj(index -> "'model.k" + index + "' = [1, 2]\n")
                .collect(Collectors.joining());
        assertTrue(assertRefused("[grid]\n" + grid).contains("the limit is 10000"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ",model.a,model.b\n0,12.0,0.25\n1,1e+05,1.0\n",
                "Posterior draws\r\n\r\nmodel.a;model.b\r\n12;0,25\r\n;\r\n100000;1,0\r\n",
                "# model.a model.b\n1.200000000000000000e+01 2.5e-01\n1.000000000000000000e+05 1.0e+00\n",
                "\"model.a\"\t\"model.b\"\n\"1\"\t12\t.25\n\"2\"\t1e+05\t1.0\n"
            })
    void readsSamplesInAnyLayout(String samples) throws IOException {
        assertEquals(
                List.of(
                        Map.of("sample", "0", "model.a", "12", "model.b", "0.25"),
                        Map.of("sample", "1", "model.a", "100000", "model.b", "1.0")),
                readSamples(samples));
    }

    @Test
    void readsSampledDatesInTheFormsOfOtherTables() throws IOException {
        assertEquals(
                List.of(Map.of("sample", "0", "model.a", "2020-03-16", "model.b", "2020-03-06")),
                readSamples("model.a,model.b\n2020-03-16 00:00:00,2020/3/6\n"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"12_3", "1_0.5", "0x1F", "0b1"})
    void keepsSampledLabelThatIsANumberOnlyInToml(String label) throws IOException {
        assertEquals(List.of(Map.of("sample", "0", "model.a", label)), readSamples("model.a\n" + label + "\n"));
    }

    @Test
    void refusesGridKeyThatTheBaselineVariesToo() throws IOException {
        String scenarios = """
                [[scenarios]]
                name = "first"
                grid = { "model.a" = [1, 2] }
                [[scenarios]]
                name = "second"
                grid = { "model.%s" = [1, 2] }
                """;
        String message = assertRefused(scenarios.formatted("a"));
        assertTrue(message.contains("the baseline is ambiguous"), message);
        assertEquals(4, readSweep(scenarios.formatted("b")).countRuns());
    }

    @Test
    void keepsSampledLabelsAndArrays() throws IOException {
        assertEquals(
                List.of(Map.of("sample", "0", "model.a", "007", "model.b", "[1, 2]", "model.'c d'", "1,2")),
                readSamples("model.a,model.b,model.'c d'\n007,\"[1, 2]\",\"1,2\"\n"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            model.a;model.b~1.200;1 | samples.csv:2: the point in '1.200' could be a thousands separator
            model.a,model.b~1       | samples.csv: line 2: expected 2 comma-separated fields
            model.a,model.b~1,      | samples.csv:2: a field is empty
            model.a,model.a~1,2     | two columns are named 'model.a'
            a,b~1,2                 | samples.csv: expected a header with key paths
            """)
    void refusesInvalidSamples(String samples, String expectedMessage) throws IOException {
        Files.writeString(directory.resolve("samples.csv"), samples.replace('~', '\n'));
        String message = assertRefused("samples = 'samples.csv'");
        assertTrue(message.contains(expectedMessage), message);
    }

    @Test
    void refusesSamplesBetweenStrayQuotes() throws IOException {
        Files.writeString(directory.resolve("samples.csv"), "model.a,model.b\n1,x\n2,\"\n3,y\n4,\"\n");
        String message = assertRefused("samples = 'samples.csv'");
        assertTrue(message.contains("line 3: the quoted field spans lines that could be rows"), message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "set = { 'model.class' = 'lab.Slow', 'model.name' = 'other' }",
                "grid = { 'model.class' = ['lab.Slow'], 'model.name' = ['other'] }"
            })
    void keepsClassThatIsOverriddenTogetherWithName(String overrides) throws IOException {
        Files.writeString(directory.resolve("model.jar"), "content");
        Sweep sweep = readSweep("set = { 'model.jar' = 'model.jar' }\n[[scenarios]]\nname = 'slow'\n" + overrides);
        Scenario expected = Scenario.parseToml(SCENARIO)
                .withOverrides(List.of("model.jar=model.jar", "model.class=lab.Slow", "model.name=other"), directory);
        assertEquals(
                expected.toJson(),
                sweep.groups().getFirst().variants().getFirst().scenario().toJson());
    }

    @Test
    void refusesNameThatReplacesAVariedClass() {
        String message = assertRefused("""
                grid = { "model.class" = ["lab.Slow", "lab.Fast"] }
                scenarios = [{ name = "other", set = { "model.name" = "other" } }]
                """);
        assertTrue(message.contains("this replaces 'model.class'"), message);
    }

    private List<Map<String, String>> readSamples(String samples) throws IOException {
        Files.writeString(directory.resolve("samples.csv"), samples);
        return readSweep("samples = 'samples.csv'").groups().stream()
                .map(group -> group.gridValues())
                .toList();
    }

    private String assertRefused(String text) {
        return String.valueOf(
                assertThrows(InvalidInputException.class, () -> readSweep(text)).getMessage());
    }

    private Sweep readSweep(String text) throws IOException {
        Files.writeString(directory.resolve("base.toml"), SCENARIO);
        return SweepFile.readSweep(
                Files.writeString(directory.resolve("sweep.toml"), "scenario = 'base.toml'\n" + text));
    }
}
