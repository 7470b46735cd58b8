package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.Graph;
import io.tickgraph.graph.importer.ImportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of docs/edge-times.md, on imported files and the reference engine. */
class EdgeTimesTest extends ModelTestBase {
    /** Person 0 is always contagious, and the others are susceptible again one tick after an infection. */
    private static final String MODEL = """
            name = "epidemic"
            transmission_method = "event"
            start_date = 2020-03-02
            states = ["S", "E", "I"]
            transmissions = [{ from = ["S", "E"], to = "E", contact = "I", probability = 1 }]
            seeds = [{ state = "I", ids = [0] }]
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            3,5                     | 1  | start='a', end='b', unit='tick'                | 3 4 5
            3,                      | 1  | start='a', end='b', unit='tick'                | 3 4 5 6 7 8
            NA,2                    | 1  | start='a', end='b', unit='tick'                | 0 1 2
            -9,-1                   | 1  | start='a', end='b', unit='tick'                |
            11,11                   | 2  | start='a', end='b', unit='day', origin=10      | 2 3
            24,72                   | 1  | start='a', end='b', unit='hour'                | 1 2
            90,61                   | 24 | start='a', duration='b', unit='minute'         | 1 2
            7200,0                  | 24 | end='a', duration=20, unit='second'            | 1
            2020/3/4,2020-03-05     | 2  | start='a', end='b'                             | 4 5 6 7
            2020-02-01,2020-03-02   | 1  | start='a', end='b'                             | 0
            2020-03-08 00:00:00,NaT | 1  | start='a', end='b'                             | 6 7 8
            2020-03-03,0            | 1  | start='a', duration=2                          | 1 2
            2,4.5                   | 24 | start_hour='a', end_hour='b'                   | 2 3 4
            18,6                    | 4  | start_hour='a', end_hour='b'                   | 0 3 4 7 8
            Sat - Mon,0             | 1  | weekdays='a'                                   | 0 5 6 7
            tues;THURSDAY,12        | 2  | weekdays='a', start_hour='b'                   | 3 7
            """)
    void transmitsOnlyInActiveTicks(String values, int ticksPerDay, String keys, String expectedTicks)
            throws IOException {
        ModelRun run = ModelRun.runModel(
                importEdges(1, values), 9, MODEL, "ticks_per_day=" + ticksPerDay, "edge_times={" + keys + "}");

        assertEquals(
                expectedTicks == null ? "" : expectedTicks,
                run.listPositiveTicks("new_E").stream()
                        .map(tick -> Integer.toString(tick - 1))
                        .collect(Collectors.joining(" ")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            8,14     | start_hour='a', end_hour='b'                        | 0.25
            20,8     | start_hour='a', end_hour='b'                        | 0.5
            8:30,14:30:00      | start_hour='a', end_hour='b'              | 0.25
            12:00 AM,12:00 pm  | start_hour='a', end_hour='b'              | 0.5
            9:00:00 PM,24:00   | start_hour='a', end_hour='b'              | 0.125
            -60,1080 | start='a', end='b', unit='minute'                   | 0.75
            6,15     | start='a', end_hour='b', duration=99, unit='hour'   | 0.375
            """)
    void scalesHazardByActivePartOfTick(String values, String keys, double fraction) throws IOException {
        int edgeCount = 40_000;
        ModelRun run = ModelRun.runModel(
                importEdges(edgeCount, values),
                1,
                MODEL,
                "transmissions.0.probability=0.6",
                "edge_times={" + keys + "}");

        assertBinomial(edgeCount, 1 - Math.pow(0.4, fraction), run.getFinalCount("E"));
    }

    @ParameterizedTest
    @CsvSource({"-20, -7, 0", "-20, -6, 1", "0, 9, 1", "1, 9, 0"})
    void tracesEdgesOfLastWeek(int start, int end, long expectedCount) throws IOException {
        ModelRun run = ModelRun.runModel(
                importEdges(1, start + "," + end),
                2,
                MODEL,
                "outputs.interventions=true",
                "interventions=[{type='tracing', states='I', duration=3}]",
                "edge_times={start='a', end='b', unit='tick'}");

        assertEquals(expectedCount, Arrays.stream(run.getSeries("traced")).sum());
    }

    /** The probability is 0, so no attempt reads the edge. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            5,4                   | start='a', end='b', unit='tick'              | a=5.0, b=4.0: it ends before it starts
            2020-03-05,2020-03-04 | start='a', end='b'                           | b='2020-03-04': it ends before it starts
            5,-1                  | start='a', duration='b', unit='hour'         | it ends before it starts
            830,1600              | start_hour='a', end_hour='b'                 | expected hours in 0..24
            0,0                   | start_hour='a', end_hour='b'                 | write 0 and 24
            43900,43905           | start='a', end='b'                           | set unit
            2020-03-05,4          | start='a', end='b', unit='tick'              | expected dates in both
            2020-03-05,4          | start='a', unit='day'                        | require a numeric attribute
            03/05/2020,4          | start='a'                                    | label '03/05/2020'
            2020-03-05 08:30,4    | start='a'                                    | Import times of day as numbers
            2020-02-30,4          | start='a'                                    | 2020-02-30
            1,4                   | start='a', end='b', unit='tick', duration=2  | requires either start or end
            1,4                   | weekdays='a'                                 | first weekday is ambiguous
            weekend,4             | weekdays='a'                                 | label 'weekend'
            08:60,4               | start_hour='a'                               | label '08:60'
            13:00 PM,4            | start_hour='a'                               | label '13:00 PM'
            08:30:00+01,4         | start_hour='a'                               | label '08:30:00+01'
            24:01,4               | start_hour='a'                               | expected hours in 0..24
            1,4                   | start='c', unit='tick'                       | no attribute 'c'
            1,4                   | traceable_ticks=3                            | expected at least one of the keys
            """)
    void refusesInvalidOrAmbiguousTimes(String values, String keys, String expectedText) throws IOException {
        assertRefused(
                importEdges(1, values), expectedText, "transmissions.0.probability=0", "edge_times={" + keys + "}");
    }

    @Test
    void refusesPerTickMethod() throws IOException {
        assertRefused(
                importEdges(1, "1,2"),
                "requires transmission_method",
                "transmission_method='per_tick'",
                "edge_times={start_hour='a'}");
    }

    private static void assertRefused(Graph graph, String expectedText, String... overrides) {
        String message = assertThrows(RuntimeException.class, () -> ModelRun.runModel(graph, 1, MODEL, overrides))
                .toString();
        assertTrue(message.contains(expectedText), message);
    }

    /** Returns a star around person 0, whose edges have {@code values} in the attributes a and b. */
    private Graph importEdges(int edgeCount, String values) throws IOException {
        Path file = Files.write(
                directory.resolve("edges.csv"),
                Stream.concat(
                                Stream.of("source,target,a,b"),
                                IntStream.rangeClosed(1, edgeCount).mapToObj(id -> "0," + id + "," + values))
                        .toList());
        var options = new ImportOptions(List.of(file), getGraphPath(0));
        options.edgeAttributeColumns = List.of("a", "b");
        return importGraph(options);
    }
}
