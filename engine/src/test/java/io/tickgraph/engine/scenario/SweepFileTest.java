package io.tickgraph.engine.scenario;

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
            replicates = 100000;grid.'model.a' = [1, 2]                                | the limit is 100000
            """)
    void refusesInvalidInputWithItsLine(String lines, String expectedMessage) {
        String message = assertRefused(lines.replace(';', '\n'));
        assertTrue(message.contains("sweep.toml:2") && message.contains(expectedMessage), message);
    }

    @Test
    void refusesAnOversizedGridBeforeExpandingIt() {
        String grid = IntStream.range(0, 70)
                .mapToObj(index -> "'model.k" + index + "' = [1, 2]\n")
                .collect(Collectors.joining());
        assertTrue(assertRefused("[grid]\n" + grid).contains("the limit is 10000"));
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
