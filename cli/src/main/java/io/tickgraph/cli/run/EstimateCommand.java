package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.console.ModelOutput;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.cli.console.Units;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.ClusterStatus;
import io.tickgraph.server.api.RunEstimate;
import io.tickgraph.server.api.RunSpecs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tickgraph estimate}. */
@Command(name = "estimate", description = "Validate a scenario, and estimate the memory and disk that it needs.")
public final class EstimateCommand implements Callable<Integer> {
    @Mixin
    private ScenarioOptions inputs;

    @Option(names = "--json", description = "Print JSON with the keys of the HTTP API.")
    private boolean printsJson;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = inputs.readScenario();
        GraphRecord graph = RunSpecs.createGraphRecord(GraphDirectory.readManifest(inputs.graphDirectory));
        RunSpec spec = ModelOutput.redirectToStderr(
                () -> RunSpecs.createSpec(new ShardedEngine(), graph, scenario, scenario.getModelJar()));
        Map<String, List<ClusterStatus.Capacity>> machines = cluster.isSpecified() ? readMachines() : Map.of();
        RunEstimate estimate = RunEstimate.create(graph, spec, machines.size());
        if (printsJson) {
            ClientCommand.printJson(estimate);
            return ExitCode.OK;
        }
        var table = new TextTable(
                "Graph", Units.formatBytes(estimate.graphBytes()) + " in " + estimate.shardCount() + " shards");
        table.addRow("State", Units.formatBytes(estimate.stateBytes()));
        table.addRow(
                "Memory",
                Units.formatBytes(estimate.memoryBytes()) + ", of which the largest shard needs "
                        + Units.formatBytes(estimate.largestShardMemoryBytes()));
        table.addRow(
                "Disk",
                Units.formatBytes(estimate.diskBytesPerCopy() * Submission.FULL_REPLICA_COUNT) + " with 3 replicas, "
                        + Units.formatBytes(estimate.diskBytesPerCopy()) + " with 1; output tables not included");
        if (cluster.isSpecified()) {
            table.addRow("Cluster", describeFreeCapacity(machines));
        }
        System.out.println(table);
        return ExitCode.OK;
    }

    /** Returns the capacities of the undrained workers, by machine. */
    private Map<String, List<ClusterStatus.Capacity>> readMachines() throws IOException {
        try (ClusterClient client = cluster.openClient()) {
            return client.getClusterStatus().workers().stream()
                    .filter(worker -> !worker.drained())
                    .collect(Collectors.groupingBy(
                            ClusterStatus.Worker::machine,
                            Collectors.mapping(ClusterStatus.Worker::capacity, Collectors.toList())));
        }
    }

    /** Counts each machine once, since its workers share its memory and disk. */
    private static String describeFreeCapacity(Map<String, List<ClusterStatus.Capacity>> machines) {
        long memoryBytes = 0;
        long diskBytes = 0;
        for (List<ClusterStatus.Capacity> workers : machines.values()) {
            long limitBytes = Math.min(
                    workers.getFirst().machineMemoryBytes(),
                    workers.stream()
                            .mapToLong(ClusterStatus.Capacity::memoryLimitBytes)
                            .sum());
            memoryBytes += Math.max(
                    0,
                    limitBytes
                            - workers.stream()
                                    .mapToLong(ClusterStatus.Capacity::usedMemoryBytes)
                                    .sum());
            diskBytes += workers.getFirst().freeDiskBytes();
        }
        return Units.formatBytes(memoryBytes) + " of memory and " + Units.formatBytes(diskBytes)
                + " of disk are free on " + machines.size() + " machines";
    }
}
