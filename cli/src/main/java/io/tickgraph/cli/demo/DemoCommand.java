package io.tickgraph.cli.demo;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.run.RunWatcher;
import io.tickgraph.cli.run.StatusCommand;
import io.tickgraph.cli.run.StoredGraphCommands;
import io.tickgraph.cli.run.TemporaryCluster;
import io.tickgraph.cli.run.VerifyCommand;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.EventStatus;
import io.tickgraph.server.api.GraphStatus;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code tickgraph demo}. */
@Command(name = "demo", description = "Run an epidemic on a local cluster, kill a worker, and verify the result.")
public final class DemoCommand implements Callable<Integer> {
    private static final int PEOPLE_COUNT = 100_000;
    private static final int SHARD_COUNT = 9;
    private static final int WORKER_COUNT = 3;
    private static final int KILL_TICK = 30;
    private static final int CHART_COLUMN_COUNT = 68;
    private static final int CHART_ROW_COUNT = 12;
    private static final String SCENARIO = """
            seed = 42
            ticks = 365

            [model]
            name = "epidemic"
            states = ["S", "E", "I", "R"]
            transmissions = [{ from = "S", to = "E", contact = "I", probability = 0.012 }]
            transitions = [
              { from = "E", to = "I", dwell = { distribution = "geometric", mean = 3 } },
              { from = "I", to = "R", dwell = { distribution = "uniform", min = 4, max = 8 } },
              { from = "R", to = "S", dwell = { distribution = "uniform", min = 50, max = 130 } },
            ]
            seeds = [{ tick = 0, state = "I", fraction = 0.001 }]
            """;

    private boolean hasKilledWorker;

    @Override
    public Integer call() throws IOException {
        Path directory = Files.createTempDirectory("tickgraph-demo-");
        System.out.println(
                "1. Starting a local cluster: 1 coordinator and " + WORKER_COUNT + " workers, each its own process");
        try (var cluster =
                TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER.withMachines(WORKER_COUNT))) {
            cluster.deleteOnClose();
            ClusterClient client = cluster.getClient();

            System.out.printf(
                    Locale.ROOT,
                    "%n2. Generating a contact network of %,d people in %d shards%n",
                    PEOPLE_COUNT,
                    SHARD_COUNT);
            Path graphDirectory = directory.resolve("graph");
            new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, PEOPLE_COUNT, SHARD_COUNT, 1))
                    .writeGraph(graphDirectory);
            GraphStatus graph = StoredGraphCommands.uploadGraph(client, graphDirectory);

            System.out.printf(Locale.ROOT, "%n3. Running an SEIRS epidemic on %,d edges%n", graph.edgeCount());
            RunStatus run = runWithWorkerFailure(cluster, graph.graphId());
            printRecovery(client.getEvents(run.runId()));

            printCurve(client, run);

            System.out.println("\n6. Comparing each tick's state digest with a single-machine run");
            return VerifyCommand.verifyRun(client, run.runId(), graphDirectory);
        }
    }

    private RunStatus runWithWorkerFailure(TemporaryCluster cluster, String graphId) throws IOException {
        ClusterClient client = cluster.getClient();
        RunStatus run = RunWatcher.watchRun(
                client, client.submitRun("demo", graphId, Scenario.parseToml(SCENARIO)), (status, progressBar) -> {
                    if (!hasKilledWorker && status.committedTick() >= KILL_TICK) {
                        hasKilledWorker = true;
                        new WorkerKiller(cluster, status.runId()).causeTakeover(progressBar::printMessage);
                    }
                });
        if (!run.hasSucceeded()) {
            throw new IOException(RunWatcher.formatState(run));
        }
        return run;
    }

    private static void printCurve(ClusterClient client, RunStatus run) throws IOException {
        System.out.println("\n5. Infectious people");
        long[] infectiousCounts = client.getTicks(run.runId(), 0, run.finalTick()).stream()
                .mapToLong(tick -> Objects.requireNonNull(tick.counters().get("I")))
                .toArray();
        System.out.println(TextChart.formatChart(infectiousCounts, CHART_COLUMN_COUNT, CHART_ROW_COUNT));
    }

    private static void printRecovery(List<EventStatus> events) {
        List<EventStatus> recoveries = events.stream()
                .filter(event -> Set.of("takeover", "replay").contains(event.type()))
                .toList();
        long shardCount = recoveries.stream().map(EventStatus::shard).distinct().count();
        System.out.println("\n4. Recovery: other workers took over " + shardCount + " of " + SHARD_COUNT + " shards");
        System.out.println(StatusCommand.createEventTable(recoveries));
    }
}
