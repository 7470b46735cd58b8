package io.tickgraph.cli.cluster;

import io.tickgraph.graph.InputChecks;
import io.tickgraph.server.config.ClusterConfig;
import org.jspecify.annotations.Nullable;

/** The requested shape of a {@link LocalCluster}. A null count selects the default, or keeps an existing cluster's. */
public record LocalClusterOptions(
        @Nullable Integer coordinatorCount,
        @Nullable Integer machineCount,
        @Nullable Integer workersPerMachine,
        WorkerOptions workerOptions) {
    public static final LocalClusterOptions DEFAULTS =
            new LocalClusterOptions(null, null, null, WorkerOptions.DEFAULTS);

    public LocalClusterOptions {
        if (coordinatorCount != null) {
            ClusterConfig.checkVoterCount(coordinatorCount);
        }
        checkPositive("--machines", machineCount);
        checkPositive("--workers-per-machine", workersPerMachine);
    }

    public LocalClusterOptions withCoordinators(int count) {
        return new LocalClusterOptions(count, machineCount, workersPerMachine, workerOptions);
    }

    public LocalClusterOptions withMachines(int count) {
        return new LocalClusterOptions(coordinatorCount, count, workersPerMachine, workerOptions);
    }

    public LocalClusterOptions withWorkerOptions(WorkerOptions options) {
        return new LocalClusterOptions(coordinatorCount, machineCount, workersPerMachine, options);
    }

    private static void checkPositive(String optionName, @Nullable Integer count) {
        if (count != null) {
            InputChecks.checkAtLeast(optionName, count, 1);
        }
    }
}
