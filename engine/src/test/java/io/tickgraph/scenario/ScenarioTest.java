package io.tickgraph.scenario;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ScenarioHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
    static final GraphSchema GRAPH = new GraphSchema(10, 10, false, 4, List.of(), List.of());

    private static final String EPIDEMIC = """
            seed = 42
            ticks = 10

            [model]
            name = "epidemic"
            states = ["S", "I"]
            transmissions = [
              { from = "S", to = "I", contact = "I", probability = 0.02 },
            ]
            seeds = [{ tick = 0, state = "I", ids = [9223372036854775807] }]
            """;

    @TempDir
    Path directory;

    static void assertRefused(String expectedMessage, Executable action) {
        String message = assertThrows(InvalidInputException.class, action).toString();
        assertTrue(message.contains(expectedMessage), message);
    }

    @Test
    void jsonIsCanonicalAndRoundTrips() {
        var minimal = Scenario.parseToml("ticks = 5\nmodel = { stride = 2, name = 'signal-audit' }");
        var explicit = Scenario.parseToml(
                "verify = 'standby'\r\nticks = 5 # c\r\nseed = 0\r\n[model]\r\nname = 'signal-audit'\r\nstride = 0x2");
        assertEquals(minimal.toJson(), explicit.toJson());
        String json = Scenario.parseToml(EPIDEMIC).toJson();
        assertTrue(json.contains("\"ids\":[9223372036854775807]"), json);
        assertEquals(json, Scenario.parseJson(json).toJson());
        assertRefused("reads only 1", () -> Scenario.parseJson(json.replaceFirst("_version\":\\d+", "_version\":99")));
    }

    @Test
    void overridesEqualEditsBeforeAndAfterResolution() {
        var overrides = List.of("ticks=20", "verify=all", "model.transmissions[0].probability=0.5", "model.states.2=R");
        String expected = Scenario.parseToml("verify = 'all'\n"
                        + EPIDEMIC.replace("= 10", "= 20")
                                .replace("0.02", "0.5")
                                .replace("\"I\"]", "\"I\", \"R\"]"))
                .toJson();
        assertEquals(
                expected,
                Scenario.parseToml(EPIDEMIC, "s.toml", null, overrides).toJson());
        assertEquals(
                expected,
                Scenario.parseJson(Scenario.parseToml(EPIDEMIC).toJson())
                        .withOverrides(overrides)
                        .toJson());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ticks =     | tikcs =      | s.toml:2: unknown key 'tikcs'. Did you mean 'ticks'?
            [model]     | [Model]      | s.toml:4: unknown key 'Model'. Did you mean 'model'?
            = 10        | = -1         | s.toml:2: ticks: expected an integer in 0..1000000000, found -1
            = 10        | = "10"       | s.toml:2: ticks: expected an integer, found the string "10"
            = 10        | = 2027-01-01 | s.toml:2: ticks: the date 2027-01-01 requires model.start_date
            = 10        | = 08:30:00   | s.toml:2: found the date or time 08:30
            0.02        | 0,02         | s.toml:8: invalid TOML
            0.02        | nan          | s.toml:8: expected a finite number
            0.02        | 1.5          | s.toml:8: model.transmissions[0].probability:
            probability | probabilty   | s.toml:8: found the key 'probabilty'. Did you mean 'probability'?
            seeds       | seedz        | s.toml:10: unknown key 'model.seedz'. Did you mean 'seeds'?
            epidemic    | epidemc      | s.toml:5: model.name: unknown model 'epidemc'. Did you mean 'epidemic'?
            """)
    void refusesInvalidFileWithLineAndCause(String original, String replacement, String expectedMessage) {
        assertRefused(
                expectedMessage,
                () -> loadModel(
                        Scenario.parseToml(EPIDEMIC.replace(original, replacement), "s.toml", null, List.of())));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ticks             | expected KEY=VALUE
            tick=3            | --set tick=3: unknown key 'tick'. Did you mean 'ticks'?
            ticks=3#4         | a date such as 2020-03-16, found '3#4'
            ticks.x=3         | ticks is neither a table nor an array
            model.states.3=R  | expected an index in 0..2
            model.states=['S' | invalid TOML
            model.verify=all  | Move the top-level key 'verify'
            verify=al         | Did you mean 'all'?
            model.a_file=x    | cannot refer to files
            model.jar=x       | cannot refer to files
            """)
    void refusesInvalidOverride(String override, String expectedMessage) {
        assertRefused(
                expectedMessage, () -> loadModel(Scenario.parseToml(EPIDEMIC).withOverrides(List.of(override))));
    }

    @Test
    void inlinesReferencedJsonAndIgnoresItsAnnotations() throws IOException {
        Path disease = Files.writeString(directory.resolve("disease.json"), """
                {"ann:label": null, "initialState": "S", "transmissibility": 1.0, "transitions": [],
                 "transmissions": [], "states": [{"id": "S", "infectivity": 0, "susceptibility": 1, "ann:note": 1}]}
                """);
        Path file = Files.writeString(
                directory.resolve("s.toml"),
                "\uFEFFticks = 1\n[model]\nname = 'epidemic'\nepihiper_file = 'disease.json'");
        String json = Scenario.readFile(file, List.of("model.epihiper.transmissibility=0.25"))
                .toJson();
        Files.delete(disease);

        assertTrue(json.contains("\"transmissibility\":0.25") && !json.contains("disease.json"), json);
        Scenario resolved = Scenario.parseJson(json);
        loadModel(resolved);
        assertRefused(
                "Did you mean 'transmissibility'?",
                () -> loadModel(resolved.withOverrides(List.of("model.epihiper.transmisibility=1"))));
        assertRefused("s.toml:4: model.epihiper_file: Cannot read", () -> Scenario.readFile(file, List.of()));
    }

    @Test
    void refusesMisspelledKeyInReferencedFileUnlessAlreadyStored() throws IOException {
        Files.writeString(directory.resolve("rules.json"), "[{\"type\": \"closure\",\n\"layer\": \"school\"}]");
        Path file = Files.writeString(directory.resolve("s.toml"), EPIDEMIC + "interventions_file = 'rules.json'");
        Scenario scenario = Scenario.readFile(file, List.of());

        assertRefused(
                "rules.json:2: unknown key 'model.interventions[0].layer'. Did you mean 'layers'?",
                () -> loadModel(scenario));
        assertRefused(
                "Did you mean 'layers'?", () -> loadModel(Scenario.parseJson(scenario.toJson(), "submitted scenario")));
        assertDoesNotThrow(() -> loadModel(convertToThirdVersion(scenario)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            interventions | {"type": "closure", "ends_at": 5}            | unknown key 'model.interventions[0].ends_at'
            schedules     | {"weekdays": {}, "series_file": "other.csv"} | cannot refer to another file
            """)
    void refusesUnreadKeyOfReferencedFileUnlessInherited(String key, String table, String expectedMessage)
            throws IOException {
        Scenario scenario = readWithFile(key, table);
        assertRefused(expectedMessage, () -> loadModel(scenario));

        Scenario stored = convertToThirdVersion(scenario);
        assertDoesNotThrow(() -> loadModel(submitFork(stored, "model." + key + ".0.start=3")));
    }

    @ParameterizedTest
    @CsvSource({"3, strat", "4, strat", "3, by", "4, by"})
    void refusesUnreadOverrideOfForkWithinReferencedFile(int parentVersion, String key) throws IOException {
        Scenario scenario = readWithFile("schedules", "{\"weekdays\": {}}");
        Scenario parent = parentVersion == ScenarioHistory.THIRD_VERSION ? convertToThirdVersion(scenario) : scenario;
        assertRefused(key + "'", () -> loadModel(submitFork(parent, "model.schedules.0." + key + "=3")));
    }

    @Test
    void inlinesFileOfOverrideWithinReferencedFile() throws IOException {
        Files.writeString(directory.resolve("series.csv"), "tick,factor\n0,0.125");
        Scenario fork =
                submitFork(readWithFile("schedules", "{\"weekdays\": {}}"), "model.schedules.0.series_file=series.csv");
        assertTrue(fork.toJson().contains("0,0.125"), fork.toJson());
        loadModel(fork);
    }

    private Scenario readWithFile(String key, String table) throws IOException {
        Files.writeString(directory.resolve("list.json"), "[" + table + "]");
        return Scenario.readFile(
                Files.writeString(directory.resolve("s.toml"), EPIDEMIC + key + "_file = 'list.json'"), List.of());
    }

    /** Returns the fork as a coordinator validates it, without the location of {@code override}. */
    private Scenario submitFork(Scenario parent, String override) {
        return Scenario.parseJson(
                parent.asNewRun()
                        .withOverrides(List.of(override), directory)
                        .asForkOf(parent, 1)
                        .toJson(),
                "submitted scenario");
    }

    private static Scenario convertToThirdVersion(Scenario scenario) {
        return Scenario.parseJson(scenario.toJson().replaceFirst("\"format_version\":[0-9]+", "\"format_version\":3"));
    }

    @Test
    void refusesExcessiveNestingAndSize() {
        assertRefused("scenario:1", () -> Scenario.parseToml("a = " + "[".repeat(100_000)));
        assertRefused("scenario:1", () -> Scenario.parseToml("a.".repeat(100_000) + "a = 1"));
        assertRefused("nested deeper", () -> Scenario.parseJson("[".repeat(100_000)));
        assertRefused("16 MiB", () -> Scenario.parseToml(" ".repeat(ScenarioFiles.MAX_TEXT_BYTES + 1)));
    }

    @Test
    void mutatedTextIsAcceptedOrRefusedAsInvalidInput() {
        var random = new Random(1);
        String json = Scenario.parseToml(EPIDEMIC).toJson();
        int refusalCount = 0;
        for (int iteration = 0; iteration < 2000; iteration++) {
            boolean isJson = iteration % 2 == 0;
            var text = new StringBuilder(isJson ? json : EPIDEMIC);
            text.setCharAt(random.nextInt(text.length()), (char) random.nextInt(128));
            try {
                loadModel(isJson ? Scenario.parseJson(text.toString()) : Scenario.parseToml(text.toString()));
            } catch (InvalidInputException expected) {
                refusalCount++;
            }
        }
        assertTrue(refusalCount > 1000 && refusalCount < 2000, "refusalCount=" + refusalCount);
    }

    @Test
    void storesModelTablesOfAncestors() {
        Scenario first = Scenario.parseToml("ticks = 9\n[model]\nname = 'm'\na = 1\nb = [2]");
        Scenario second = first.withOverrides(List.of("model.a=3", "model.c=4")).asForkOf(first, 2);
        Scenario third = Scenario.parseToml("ticks = 9\n[model]\nname = 'm'\na = 3");
        Scenario stored = Scenario.parseJson(third.asForkOf(second, 5).toJson());

        ScenarioHistory history = stored.withOverrides(List.of("model.a=7"))
                .createModelParameters()
                .getHistory();
        assertEquals(
                List.of("2 [a, b, name] a=1", "5 [a, b, c, name] a=3"),
                history.ancestors().stream()
                        .map(ancestor -> ancestor.lastTick() + " "
                                + ancestor.parameters().getKeys() + " a="
                                + ancestor.parameters().get("a").asLong())
                        .toList());
        assertEquals(third.toJson(), stored.asNewRun().toJson());
        assertEquals(third.formatInputs(), stored.formatInputs());
    }

    private static void loadModel(Scenario scenario) {
        ModelLoader.loadModel(scenario, GRAPH, new byte[0]);
    }
}
