package io.tickgraph.cli.calibration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.cli.run.TemporaryCluster;
import io.tickgraph.cli.sweep.ResultTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class CalibrateCommandTest {
    private static final String COMMAND = "calibrate fit.toml --graph graph --output ";
    private static final String[] FILE_NAMES = {
        "posterior.csv", "marginals.csv", "fit.csv", "report.html", "calibration.json"
    };

    @TempDir
    Path directory;

    private CommandRunner runner;

    @BeforeEach
    void createInputs() throws Exception {
        runner = new CommandRunner(directory);
        runner.assertSuccess("graph generate --people 3000 --profile regional --shards 2 --output graph");
        Files.writeString(directory.resolve("sir.toml"), """
                seed = 7
                ticks = 20
                [model]
                name = "epidemic"
                start_date = 2024-01-07
                states = ["S", "I", "R"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.015 }]
                transitions = [{ from = "I", to = "R", dwell = { distribution = "geometric", mean = 4 } }]
                seeds = [{ state = "I", count = 50 }]
                outputs.counts = [{ name = "weekly", by = "region", counters = "new_I", period = "week" }]
                """);
        runner.assertSuccess("reference sir.toml --graph graph --output truth");
    }

    @Test
    void recoversAParameterResumesAndFeedsASweep() throws Exception {
        writeFit(4, "file = 'truth/weekly.csv'\nperiod = 'week_ending'\nby = 'region'");
        runner.assertSuccess(COMMAND + "first");

        Map<String, String> marginal = readRows("first/marginals.csv").getFirst();
        double low = Double.parseDouble(marginal.get("q05"));
        double high = Double.parseDouble(marginal.get("q95"));
        assertTrue(0.01 < low && low < 0.015 && 0.015 < high && high < 0.02, marginal.toString());
        assertEquals(
                readRows("truth/weekly.csv").size(), readRows("first/fit.csv").size());
        String report = Files.readString(directory.resolve("first/report.html"));
        assertTrue(report.contains("<circle") && report.contains("class=\"histogram\""));
        assertFalse(report.contains("NaN") || report.contains("class=\"warning\""));

        PathUtils.copyDirectory(
                directory.resolve("first/generation-1"),
                Files.createDirectories(directory.resolve("resumed/generation-1")));
        CommandRunner.Execution resumption = runner.startCommand(COMMAND + "resumed --parallel 1");
        resumption.assertExitStatus(0);
        assertTrue(resumption.readErrors().contains("Executed 60 runs and reused 20"), resumption.readErrors());
        runner.assertSameFiles("first", "resumed", FILE_NAMES);

        Files.writeString(directory.resolve("sweep.toml"), "scenario = 'sir.toml'\nsamples = 'first/posterior.csv'");
        runner.assertSuccess("sweep sweep.toml --graph graph --output projection");
        runner.assertSameFiles("first/generation-4", "projection", "sweep.csv", "summary.csv");
    }

    @Test
    void writesTheSameFilesOnACluster() throws Exception {
        writeFit(2, "file = 'truth/ticks.csv'\nperiod = 'day'");
        runner.assertSuccess(COMMAND + "local");
        try (var _ = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
            runner.assertSuccess(COMMAND + "remote --cluster cluster --delete-runs");
        }

        runner.assertSameFiles("local", "remote", FILE_NAMES);
    }

    @Test
    void warnsOfDataThatTheModelCannotProduceAndKeepsOtherFiles() throws Exception {
        Files.writeString(directory.resolve("cases.csv"), "date,new_I\n2024-01-13,9000\n2024-01-20,9000\n");
        writeFit(3, "file = 'cases.csv'\nperiod = 'week_ending'");
        CommandRunner.Execution execution = runner.startCommand(COMMAND + "output");
        execution.assertExitStatus(0);
        assertTrue(execution.readErrors().contains("does not reproduce the data"), execution.readErrors());

        Files.writeString(directory.resolve("fit.csv"), "notes");
        runner.assertFailure(2, "would replace files", COMMAND + ".");

        Files.writeString(directory.resolve("cases.csv"), "date,region,new_I\n2024-01-13,999,5\n");
        writeFit(2, "file = 'cases.csv'\nperiod = 'week_ending'\nby = 'region'");
        runner.assertFailure(2, "region = 999, but none of 20 runs", COMMAND + "output");
    }

    private void writeFit(int generationCount, String observedSettings) throws IOException {
        Files.writeString(
                directory.resolve("fit.toml"), "generations = " + generationCount + "\n" + """
                scenario = "sir.toml"
                members = 20
                priors."model.transmissions.0.probability" = { distribution = "uniform", min = 0.002, max = 0.05 }
                [observed]
                counter = "new_I"
                likelihood = "poisson"
                """ + observedSettings);
    }

    private List<Map<String, String>> readRows(String file) throws IOException {
        return ResultTables.readRows(directory.resolve(file));
    }
}
