package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.graph.Graph;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.reference.TickSummary;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.reference.ReferenceRun;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "reference", description = "Run a scenario on this machine with the reference engine.")
public final class ReferenceCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private ScenarioOptions scenarioOptions;

    @Option(
            names = "--export-tick",
            paramLabel = "T",
            description = "Write the state after tick T to DIR/state-T.csv; repeatable.")
    private List<String> exportTicks = new ArrayList<>();

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "The directory for result files.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = scenarioOptions.readScenario();
        scenarioOptions.checkInputsKept(outputDirectory);
        PrintWriter errorOutput = command.commandLine().getErr();
        ScenarioSource source = scenarioOptions.describeSource();
        var details = RunDetails.describeLocalRun("", ClusterClient.LOGIN_NAME, source.name(), source.overrides());
        TickSummary last;
        try (Graph graph = Graph.load(scenarioOptions.graphDirectory);
                ProgressBar progress = ProgressBar.createForTicks("reference")) {
            last = ReferenceRun.writeResults(
                    scenario,
                    graph,
                    exportTicks.stream()
                            .map(tick -> scenario.parseTick("--export-tick", tick))
                            .collect(Collectors.toCollection(TreeSet::new)),
                    details,
                    outputDirectory,
                    summary -> progress.setProgress(summary.tick(), scenario.getFinalTick()));
        }
        errorOutput.printf(
                Locale.ROOT,
                "Tick %d has digest %016x. Results are in %s%n",
                last.tick(),
                last.digest(),
                outputDirectory);
        return ExitCode.OK;
    }
}
