package io.tickgraph.cli.calibration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.graph.GraphDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a parameter, {@code /} followed by a space separates the lines of a file. */
class FitTest {
    private static final String PRIOR =
            "'model.transmissions.0.probability' = { distribution = 'uniform', min = 0, max = 0.1 }";
    private static final String CLEAN_FILE = "date,state,new_I/ 2024-01-13,01,3/ 2024-01-27,01,12/ 2024-01-20,06,7";
    private static final String WEEKLY = "period = 'week_ending'/ by = 'state'";

    @TempDir
    static Path directory;

    @BeforeAll
    static void createInputs() throws Exception {
        Files.writeString(directory.resolve("edges.csv"), "source,target\n1,2\n");
        Files.writeString(directory.resolve("people.csv"), "id,state\n1,01\n2,06\n");
        new CommandRunner(directory).assertSuccess("graph import edges.csv --people people.csv --output graph");
        Files.writeString(directory.resolve("sir.toml"), """
                seed = 7
                ticks = 40
                [model]
                name = "epidemic"
                start_date = 2024-01-07
                states = ["S", "I"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.02 }]
                susceptibility = { by = "state", values = { "01" = 1, "06" = 1 } }
                seeds = [{ state = "I", count = 1 }, { state = "I", count = 1, tick = 3 }]
                outputs.counts = [{ by = "state", counters = "new_I", period = "week" }]
                """);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            WEEKLY | CLEAN
            WEEKLY | Weekly report/ / STATE;Date;New_I/ 6;2024/1/20;7,0/ 1;20240127;12/ 1;2024-01-13 00:00:00;3
            WEEKLY | CLEAN/ 2024-01-20,01,NA/ 2024-01-27,06,/ 2023-12-30,01,5/ 2024-01-10,06,5/ 2024-02-17,06,-1
            WEEKLY/ missing = ['<5', -999999] | CLEAN/ 2024-01-20,01,<5/ 2024-01-27,06,-999999.0
            WEEKLY/ date_format = 'M/d/yyyy' | date,state,new_I/ 1/13/2024,01,3/ 01/27/2024,01,12/ 1/20/2024,06,7
            period = 'week_starting'/ by = 'state' | date,state,new_I/ 2024-01-07,01,3/ 2024-01-21,01,12/ 2024-01-14,06,7
            period = 'week_ending'/ by.state = 'location'/ date_column = 'weekendingdate'/ value_column = 'value'/ where.target = 'flu'/ exclude.location = 'US' \
                | "weekendingdate","location","target","value"/ 2024-01-13T00:00:00.000,"01",flu,3.0/ 2024-01-13T00:00:00.000,"01",rsv,9/ 2024-01-27T00:00:00Z,"01",flu,12/ 2024-01-20,"06",flu,7/ 2024-01-20,"US",flu,70
            """)
    void readsObservedFilesAsAgenciesPublishThem(String settings, String text) throws IOException {
        Fit fit = readFit(PRIOR, settings, text);
        ObservedData data = fit.observations().getFirst();

        assertEquals(
                List.of("[01] [6, 20] [3.0, 12.0]", "[06] [13] [7.0]"),
                data.series().stream()
                        .map(series -> series.group() + " " + Arrays.toString(data.listTicks(series)) + " "
                                + Arrays.toString(series.values()))
                        .toList());
        assertEquals(0, data.counterSeries().intervals().getFirst().firstTick());
        assertEquals(20, fit.scenario().getFinalTick());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            period = 'week_starting'/ date_format = 'iso_week' | date,new_I/ 2024-W03,1 | 8  | 14
            period = 'day'                                     | date,new_I/ 2024-01-09,1 | 2  | 2
            period = 3                                         | tick,new_I/ 9,1          | 7  | 9
            """)
    void convertsEachKindOfPeriodToTicks(String settings, String text, int firstTick, int lastTick) throws IOException {
        var interval = readFit(PRIOR, settings, text)
                .observations()
                .getFirst()
                .counterSeries()
                .intervals()
                .getFirst();

        assertEquals(List.of(firstTick, lastTick), List.of(interval.firstTick(), interval.lastTick()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            WEEKLY                 | CLEAN/ 01/02/2024,06,1       | observed.csv:5: expected a date that starts with its year
            WEEKLY                 | CLEAN/ 45318,06,1            | found '45318'
            WEEKLY                 | CLEAN/ 2024-02-30,06,1       | found '2024-02-30'
            WEEKLY                 | CLEAN/ 2024-01-27,US,1       | 'US' is no value of the attribute 'state'
            WEEKLY                 | CLEAN/ 2024-01-27,06,<5      | suppressed values in 'missing'
            WEEKLY                 | CLEAN/ 2024-01-27,06,"1,234" | Declare a thousands_separator
            WEEKLY/ thousands_separator = '.' | CLEAN/ 2024-01-27,06,12.0 | groups of three digits
            WEEKLY                 | CLEAN/ 2024-01-27,06,-2      | non-negative whole number
            WEEKLY                 | CLEAN/ 2024-01-27,06,0.4     | non-negative whole number
            WEEKLY                 | CLEAN/ 2024-01-20,6,7        | line 4 has the same date and group
            WEEKLY                 | CLEAN/ 2024-01-28,06,1       | Change its week_start
            WEEKLY                 | date,state,cases/ 2024-01-13,01,3 | which has: date, state, cases
            period = 'week_ending' | CLEAN/ 2024-01-13,06,1       | They differ in: state
            period = 'week'        | CLEAN                        | "week_ending" or "week_starting"
            WEEKLY/ where.state = 'CA' | CLEAN                    | no usable row
            WEEKLY/ dispersion = 5 | CLEAN                        | unknown key 'observed.dispersion'
            """)
    void refusesAmbiguousObservations(String settings, String text, String expectedText) {
        assertRefused(PRIOR, settings, text, expectedText);
    }

    @Test
    void readsADeclaredThousandsSeparator() throws IOException {
        Fit fit = readFit(
                PRIOR, "period = 'day'/ thousands_separator = '.'", "date;new_I/ 2024-01-09;1.250/ 2024-01-10;87");

        assertEquals(
                "[1250.0, 87.0]",
                Arrays.toString(
                        fit.observations().getFirst().series().getFirst().values()));
    }

    @Test
    void expandsWildcardsOverTablesAndArrays() throws IOException {
        Fit fit = readFit(
                "'model.susceptibility.values.*' = { distribution = 'lognormal', median = 1, sigma = 0.1 }/ "
                        + "'model.seeds[*].tick' = { distribution = 'uniform', min = 1, max = 4, integer = true }",
                WEEKLY,
                CLEAN_FILE);

        assertEquals(
                List.of(
                        "model.seeds.0.tick",
                        "model.seeds.1.tick",
                        "model.susceptibility.values.01",
                        "model.susceptibility.values.06"),
                fit.priors().stream().map(Prior::key).toList());
        assertEquals(
                List.of("1", "1", "2", "4"),
                List.of(-9, -0.7, -0.6, 9).stream()
                        .map(coordinate -> fit.priors().getFirst().formatValue(coordinate.doubleValue()))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'uniform', min = 1, max = 2                | 1.75
            'log_uniform', min = 1, max = 16           | 8
            'normal', mean = 5, sd = 1                 | 5.674490
            'normal', mean = 0, sd = 1, min = 0        | 1.150349
            'lognormal', median = 2, sigma = 0.5       | 2.802165
            'gamma', mean = 0.5, shape = 1             | 0.693147
            'beta', alpha = 2, beta = 1                | 0.866025
            """)
    void hasTheUpperQuartileOfEachDistribution(String settings, double expected) throws IOException {
        Fit fit = readFit("'model.susceptibility.values.01' = { distribution = " + settings + " }", WEEKLY, CLEAN_FILE);

        assertEquals(expected, fit.priors().getFirst().computeQuantile(0.75), 1e-5);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'model.transmissions.0.probability' = { distribution = 'normal', mean = 0.02, sd = 0.01 } | the prior allows the value -0.02
            'model.seeds.0.tick' = { distribution = 'uniform', min = 1, max = 4 }                     | needs integer = true
            'model.seeds.0.tick' = { distribution = 'uniform', min = 4, max = 1 }                     | expected min < max
            'model.seed.*.count' = { distribution = 'uniform', min = 1, max = 4 }                     | no array or table
            'model.typo' = { distribution = 'uniform', min = 1, max = 4 }                             | unknown key
            'seed' = { distribution = 'uniform', min = 1, max = 4 }                                   | starts with 'model.'
            model.seeds.0.tick = { distribution = 'uniform', min = 1, max = 4 }                       | expected a quoted key path
            """)
    void refusesInvalidPriors(String priors, String expectedText) {
        assertRefused(priors, WEEKLY, CLEAN_FILE, expectedText);
    }

    private static void assertRefused(String priors, String settings, String text, String expectedText) {
        String message = assertThrows(InvalidInputException.class, () -> readFit(priors, settings, text))
                .toString();
        assertTrue(message.contains(expectedText), message);
    }

    private static Fit readFit(String priors, String settings, String text) throws IOException {
        Files.writeString(
                directory.resolve("observed.csv"),
                text.replace("CLEAN", CLEAN_FILE).replace("/ ", "\r\n"));
        String toml = "scenario = 'sir.toml'/ [priors]/ " + priors
                + "/ [observed]/ file = 'observed.csv'/ counter = 'new_I'/ likelihood = 'poisson'/ "
                + settings.replace("WEEKLY", WEEKLY);
        return Fit.readFit(
                Files.writeString(directory.resolve("fit.toml"), toml.replace("/ ", "\n")),
                GraphDirectory.readManifest(directory.resolve("graph")));
    }
}
