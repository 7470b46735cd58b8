package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Submission;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;

/** Many runs that are submitted at once to a cluster with two workers per machine. */
final class EnsembleSimulation implements AutoCloseable {
    private static final long TIMEOUT_NANOS = 600 * SECOND_NANOS;

    final SimulatedCluster cluster;
    private final World world;
    private final SimulatedClient client;

    /** Returns once the graph is registered and the first run is submitted. */
    EnsembleSimulation(long seed, Workload workload, int machineCount, long machineMemoryBytes) {
        world = new World(seed);
        cluster = new SimulatedCluster(world, workload);
        for (int index = 0; index < 2 * machineCount; index++) {
            cluster.addWorker("machine-" + index / 2, machineMemoryBytes);
        }
        client = new SimulatedClient(cluster, -1, -1);
        cluster.getHosts().forEach(Host::start);
        client.start();
        runUntil("the first submission", state -> !state.runs().isEmpty());
    }

    /** Takes the number of machines and of runs, and prints the CPU time that all processes together need. */
    public static void main(String[] arguments) {
        try (var ensemble = new EnsembleSimulation(
                1, Workload.getVariant(6), Integer.parseInt(arguments[0]), SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            long startNanos = System.nanoTime();
            long simulatedStartNanos = ensemble.world.queue.getNanos();
            ensemble.submitRuns(Integer.parseInt(arguments[1]) - 1);
            ensemble.finishRuns();
            System.out.printf(
                    Locale.ROOT,
                    "simulated_s=%.1f wall_s=%.1f used_worker_count=%d%n",
                    (ensemble.world.queue.getNanos() - simulatedStartNanos) / 1e9,
                    (System.nanoTime() - startNanos) / 1e9,
                    ensemble.getState().runs().stream()
                            .flatMap(run -> run.activity().workerNames().stream())
                            .distinct()
                            .count());
        }
    }

    ClusterState getState() {
        return cluster.commitLog.getState();
    }

    void submitRuns(int runCount) {
        for (int index = 0; index < runCount; index++) {
            cluster.commitLog.applyDirectly(new Command.SubmitRun(
                    "ensemble-" + getState().nextRunId(),
                    0,
                    cluster.workload.spec,
                    Submission.FULL_REPLICA_COUNT,
                    Optional.empty()));
        }
    }

    void injectFaults(long durationNanos) {
        var faults = new FaultInjector(cluster, client);
        faults.start();
        world.queue.runUntil(() -> false, durationNanos);
        faults.stop();
    }

    void finishRuns() {
        runUntil(
                "the end of all runs",
                state -> state.runs().stream().allMatch(run -> run.lifecycle().isRetired()));
    }

    void runUntil(String description, Predicate<ClusterState> condition) {
        runUntil(description, TIMEOUT_NANOS, condition);
    }

    /** Tests {@code condition} after every simulated event, for at most {@code timeoutNanos} of simulated time. */
    void runUntil(String description, long timeoutNanos, Predicate<ClusterState> condition) {
        world.checkInvariant(
                world.queue.runUntil(() -> condition.test(getState()), timeoutNanos),
                () -> "Liveness: timeout before " + description + "; " + Simulation.describeRuns(getState()));
    }

    @Override
    public void close() {
        cluster.close();
    }
}
