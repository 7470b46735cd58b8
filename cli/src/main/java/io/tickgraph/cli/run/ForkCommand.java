package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunResults;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tickgraph fork}. */
@Command(
        name = "fork",
        description = {
            "Branch a run at a committed tick, and print the new run's id.",
            "To extend a finished run, fork its last tick with --set ticks=N."
        })
public final class ForkCommand extends ExistingRunCommand {
    @Option(
            names = "--tick",
            required = true,
            paramLabel = "T",
            description = "The last tick shared with the parent, or its date.")
    private String tickOrDate;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = ScenarioOptions.SET_DESCRIPTION)
    private List<String> overrides = new ArrayList<>();

    @Mixin
    private LabelOptions labels;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        int tick = RunResults.readScenario(client, runId).parseTick("--tick", tickOrDate);
        System.out.println(client.forkRun(UUID.randomUUID().toString(), runId, tick, overrides, labels.parseLabels())
                .runId());
        return ExitCode.OK;
    }
}
