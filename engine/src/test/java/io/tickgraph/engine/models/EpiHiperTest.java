package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpiHiperTest extends ModelTestBase {
    private static final String DISEASE = """
            {"$schema": "disease", "ann:label": "Test", "analysis": {"infectiousStates": "I"},
             "states": [
               {"id": "I", "infectivity": 0.5, "susceptibility": 0, "ann:label": "Infectious"},
               {"id": "S", "infectivity": 0, "susceptibility": 0.8},
               {"id": "R", "infectivity": 0, "susceptibility": 0}],
             "initialState": "S", "transmissibility": 0.5,
             "transmissions": [{"id": "a", "entryState": "S", "exitState": "I", "contactState": "I", "transmissibility": 3}],
             "transitions": [{"id": "b", "entryState": "I", "exitState": "R", "probability": 0.4, "dwellTime": DWELL}]}
            """;

    @Test
    void multipliesRatesIntoHazard() throws IOException {
        assertBinomial(
                5000,
                -Math.expm1(-0.5 * 0.8 * 0.5 * 3),
                runDisease("{'fixed': 1}", "ids = [0]").getSeries("new_I")[1]);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            [3]       | {'fixed': 2.5}
            [1]       | {'fixed': 0}
            [1, 4]    | {'discrete': [{'probability': 0.5, 'value': 0}, {'probability': 0.5, 'value': 4}]}
            [2, 7]    | {'uniform': [2, 7]}
            [2, 3, 4] | {'uniform': {'min': 2, 'max': 4}, 'ann:label': 'Range'}
            [5]       | {'normal': {'mean': 5, 'standardDeviation': 0}}
            [4, 5, 6] | {'normal': {'mean': 5, 'standardDeviation': 0.25}}
            [5, 6]    | {'gamma': {'alpha': 5500, 'beta': 0.001}}
            """)
    void convertsDwellTimes(String expectedTicks, String dwell) throws IOException {
        ModelRun run = runDisease(dwell, "fraction = 1");
        assertEquals(expectedTicks, run.listPositiveTicks("new_R").toString());
        assertEquals(5001, run.getFinalCount("R"));
    }

    @Test
    void rejectsFactorOperations() {
        var error = assertThrows(
                InvalidInputException.class,
                () -> runDisease(
                        "{'fixed': 1}, 'susceptibilityFactorOperation': {'operator': '*=', 'value': 0.5}",
                        "count = 1"));
        assertTrue(error.toString().contains("factor operations are not supported"), error.toString());
    }

    private ModelRun runDisease(String dwell, String selector) throws IOException {
        Files.writeString(directory.resolve("disease.json"), DISEASE.replace("DWELL", dwell.replace('\'', '"')));
        Path file = Files.writeString(directory.resolve("scenario.toml"), """
                seed = 1
                ticks = 10
                model = { name = "epidemic", epihiper_file = "disease.json", seeds = [{ state = "I", %s }] }
                """.formatted(selector));
        Graph graph = createGraph(
                5001,
                IntStream.rangeClosed(1, 5000)
                        .mapToObj(id -> new TestEdge(0, id))
                        .toList());
        return ModelRun.runScenario(
                graph, Scenario.parseJson(Scenario.readFile(file, List.of()).toJson()));
    }
}
