package io.tickgraph.cli.run;

import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.scenario.InputFileRecorder;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name a scenario and its graph. */
final class ScenarioOptions {
    static final String SET_DESCRIPTION =
            "Override a key of the scenario, such as model.transmissions.0.probability=0.03. Repeatable.";

    @Parameters(paramLabel = "SCENARIO", description = "The scenario's TOML file.")
    Path scenarioFile;

    @Option(names = "--graph", required = true, paramLabel = "GRAPH", description = "The graph's directory.")
    Path graphDirectory;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = SET_DESCRIPTION)
    private List<String> overrides = new ArrayList<>();

    private final InputFileRecorder inputFiles = new InputFileRecorder();

    Scenario readScenario() {
        return inputFiles.recordReads(() -> Scenario.readFile(scenarioFile, overrides));
    }

    /** Refuses an {@code outputDirectory} whose results include a file that {@link #readScenario} has read. */
    void checkInputsKept(Path outputDirectory) throws IOException {
        OutputDirectory.checkInputsKept(outputDirectory, OutputDirectory.Kind.RUN, inputFiles.listFiles());
    }

    ScenarioSource describeSource() {
        return new ScenarioSource(String.valueOf(scenarioFile.getFileName()).replaceFirst("\\.toml$", ""), overrides);
    }
}
