package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.simulation.SimulatedCluster.AMPLE_MEMORY_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EnsembleTest {
    /** Has seven shards, so a run uses seven machines. */
    private static final Workload WORKLOAD = Workload.getVariant(6);

    @Test
    void spreadsSimultaneousRunsOverMachinesAndCoordinators() {
        try (var ensemble = new EnsembleSimulation(1, WORKLOAD, 56, AMPLE_MEMORY_BYTES)) {
            ensemble.submitRuns(7);
            ensemble.finishRuns();

            List<RunRecord> runs = ensemble.getState().runs();
            List<String> workerNames = runs.stream()
                    .flatMap(run -> run.activity().workerNames().stream())
                    .toList();
            assertEquals(56, workerNames.size());
            assertEquals(
                    56,
                    ensemble.cluster.workers.stream()
                            .filter(host -> workerNames.contains(host.name))
                            .map(host -> host.machine)
                            .distinct()
                            .count());
            assertEquals(
                    List.of(2L, 2L, 2L, 2L),
                    List.copyOf(runs.stream()
                            .collect(
                                    Collectors.groupingBy(run -> run.ownership().coordinator(), Collectors.counting()))
                            .values()));
        }
    }

    @Test
    void givesFurtherRunsThePoolsOfEarlierOnes() {
        try (var ensemble = new EnsembleSimulation(4, WORKLOAD, 21, AMPLE_MEMORY_BYTES)) {
            ensemble.submitRuns(14);
            ensemble.finishRuns();
            assertEquals(
                    3,
                    ensemble.getState().runs().stream()
                            .map(run -> run.activity().workerNames())
                            .distinct()
                            .count());
        }
    }

    @Test
    void queuesRunsThatExceedTheMemory() {
        // Four runs fill the cluster, of which admission uses 85%.
        try (var ensemble = new EnsembleSimulation(2, WORKLOAD, 4, WORKLOAD.spec.getRequiredMemoryBytes())) {
            ensemble.submitRuns(11);
            var liveRunCounts = new TreeSet<Integer>();
            ensemble.runUntil("the end of the last run", state -> {
                liveRunCounts.add(state.getLiveRuns().size());
                return state.runs().getLast().lifecycle().isRetired();
            });
            assertEquals(3, liveRunCounts.getLast());
        }
    }

    @Test
    void keepsWorkersLiveAtLongerHeartbeatInterval() {
        try (var ensemble = new EnsembleSimulation(3, WORKLOAD, 260, AMPLE_MEMORY_BYTES)) {
            ensemble.cluster.workers.getLast().cutPower();
            ensemble.finishRuns();
            var workerCounts = new ArrayList<Long>();
            ensemble.cluster.world.queue.schedule(
                    5 * SECOND_NANOS,
                    () -> ensemble.cluster.callCoordinator(service -> workerCounts.add(service.getWorkers().stream()
                            .filter(WorkerView::isLive)
                            .count())));
            ensemble.runUntil("the answer of a coordinator", _ -> !workerCounts.isEmpty());
            assertEquals(List.of(519L), workerCounts);
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void completesAllButTheCancelledRunUnderFaults(int seed) {
        Workload workload = Workload.getVariant(seed % Workload.VARIANT_COUNT);
        try (var ensemble = new EnsembleSimulation(seed, workload, 4 + 7 * (seed % 4), AMPLE_MEMORY_BYTES)) {
            ensemble.submitRuns(5);
            ensemble.injectFaults(4 * SECOND_NANOS);
            ensemble.cluster.commitLog.applyDirectly(new Command.CancelRun(2));
            ensemble.injectFaults(8 * SECOND_NANOS);
            ensemble.finishRuns();

            for (RunRecord run : ensemble.getState().runs()) {
                assertTrue(
                        run.id() == 2 || run.lifecycle().phase() == RunState.COMPLETED,
                        "runId=" + run.id() + " is " + run.lifecycle());
            }
        }
    }

    static IntStream generateSeeds() {
        return IntStream.range(0, Integer.getInteger("ensembleSeedCount", 16));
    }
}
