package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of several owners and priorities on a cluster with memory for three, while priorities change and faults occur. */
class QueueSimulationTest {
    private static final int MACHINE_COUNT = 4;
    private static final int RUN_COUNT = 8;
    private static final int MAX_ACTIVE_RUN_COUNT = 3;
    private static final List<Integer> SIX_SHARD_VARIANTS = List.of(5, 12, 19, 26);

    /** With slow workers, seed 3 executes three groups of runs in turn, each 390 ticks of about 0.6 s. */
    private static final long SLOW_RUNS_TIMEOUT_NANOS = 1000 * SECOND_NANOS;

    /** Distinguishes a stalled queue from slow runs. */
    private static final long MAX_COMMIT_GAP_NANOS = 20 * SECOND_NANOS;

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void completesPreemptedRunsUnderFaults(int seed) {
        try (EnsembleSimulation ensemble = createEnsemble(seed)) {
            World world = ensemble.cluster.world;
            for (int index = 1; index < RUN_COUNT; index++) {
                world.queue.schedule(world.drawNanos(10, 5000), () -> submitRun(ensemble, drawPriority(world)));
                world.queue.schedule(world.drawNanos(500, 10_000), () -> applyRandomCommand(ensemble));
            }
            ensemble.injectFaults(12 * SECOND_NANOS);
            ensemble.finishRuns();
            for (RunRecord run : ensemble.getState().runs()) {
                assertTrue(
                        run.id() == 2 || run.lifecycle().phase() == RunState.COMPLETED,
                        "runId=" + run.id() + " is " + run.lifecycle());
            }
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {2, 3, 5})
    void highPriorityRunPreemptsWithoutOvercommitting(int seed) {
        try (EnsembleSimulation ensemble = createEnsemble(seed)) {
            ensemble.cluster.workers.forEach(worker -> worker.computeSlowness = 10);
            IntStream.range(1, RUN_COUNT).forEach(_ -> submitRun(ensemble, Priority.NORMAL));
            ensemble.runUntil("a commit of run 3", state -> getRun(state, 3).getCommittedTick() >= 0);
            long startNanos = ensemble.cluster.world.queue.getNanos();
            long highId = submitRun(ensemble, Priority.HIGH);
            ensemble.runUntil("its first commit", state -> getRun(state, highId).getCommittedTick() >= 0);
            assertTrue(ensemble.cluster.world.queue.getNanos() - startNanos < 5 * SECOND_NANOS);
            assertEquals(
                    RunState.QUEUED, getRun(ensemble.getState(), 3).lifecycle().getState());
            var lastCommit = new Object() {
                long tickSum;
                long nanos;
            };
            ensemble.runUntil("the end of all runs", SLOW_RUNS_TIMEOUT_NANOS, state -> {
                long nowNanos = ensemble.cluster.world.queue.getNanos();
                long tickSum = state.runs().stream()
                        .mapToLong(RunRecord::getCommittedTick)
                        .sum();
                if (tickSum != lastCommit.tickSum) {
                    lastCommit.tickSum = tickSum;
                    lastCommit.nanos = nowNanos;
                }
                assertTrue(nowNanos - lastCommit.nanos < MAX_COMMIT_GAP_NANOS, "No run has committed a tick");
                assertTrue(state.runs().stream()
                                .filter(run -> run.lifecycle().isActive())
                                .count()
                        <= MAX_ACTIVE_RUN_COUNT);
                return state.runs().stream().allMatch(run -> run.lifecycle().isRetired());
            });
            assertEquals(highId + 1, ensemble.getState().nextRunId(), "A pre-empted run was recomputed");
            new SimulatedClient(ensemble.cluster, -1, -1).checkOutputs();
        }
    }

    /** The estimates of all runs fit, but each worker holds the process of only one. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3})
    void runsWhoseProcessesDoNotFitTogetherTakeTurnsByPriority(int seed) {
        try (var script =
                new ScriptedRun(seed, Workload.getVariant(12, true), 3, SimulatedCluster.AMPLE_MEMORY_BYTES)) {
            script.cluster.engine.processBytes = 700L << 20;
            script.cluster.engine.processLimitBytes = 1024L << 20;
            script.cluster.workers.forEach(worker -> worker.computeSlowness = 3);
            long lowId = submitRun(script.cluster, Priority.LOW);
            long highId = submitRun(script.cluster, Priority.HIGH);

            script.runUntil(
                    "the release of the other runs' processes",
                    () -> script.getRun(1).lifecycle().isSuspended()
                            && script.getRun(lowId).lifecycle().isSuspended()
                            && script.cluster.engine.startedPrograms.cardinality() <= 2 * 3);
            assertEquals(RunState.RUNNING, script.getRun(highId).lifecycle().getState());
            script.runUntil(
                    "the end of run 1", () -> script.getRun(1).lifecycle().isRetired());
            assertTrue(script.getRun(highId).lifecycle().isRetired());
            assertTrue(script.getRun(lowId).getCommittedTick() < script.cluster.workload.spec.finalTick());
            script.finishRuns();

            for (RunRecord run : script.cluster.commitLog.getState().runs()) {
                assertEquals(RunState.COMPLETED, run.lifecycle().phase());
                assertEquals(
                        run.id() == highId ? 0 : 1,
                        run.activity().events().stream()
                                .filter(event -> event.type() == RunEvent.Type.PREEMPTION)
                                .count());
            }
        }
    }

    /** Once faults stop, every run that fits the idle cluster finishes, whatever else was submitted. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateUnplaceableSeeds")
    void completesEveryFittingRunBesideUnplaceableRuns(int seed) {
        Workload workload = Workload.getVariant(SIX_SHARD_VARIANTS.get(seed % SIX_SHARD_VARIANTS.size()));
        long machineBytes = workload.spec.getRequiredMemoryBytes();
        try (var ensemble = new EnsembleSimulation(seed, workload, MACHINE_COUNT, machineBytes)) {
            World world = ensemble.cluster.world;
            var unplaceableIds = new HashSet<Long>();
            for (Priority priority : List.of(Priority.HIGH, drawPriority(world))) {
                unplaceableIds.add(
                        submitRun(ensemble.cluster, createUnplaceableSpec(workload.spec, machineBytes), priority));
            }
            for (int index = 0; index < MAX_ACTIVE_RUN_COUNT; index++) {
                world.queue.schedule(world.drawNanos(10, 3000), () -> submitRun(ensemble, drawPriority(world)));
            }
            ensemble.injectFaults(4 * SECOND_NANOS);
            ensemble.runUntil(
                    "the end of the runs that fit",
                    state -> state.runs().stream()
                            .allMatch(run -> unplaceableIds.contains(run.id())
                                    || run.lifecycle().phase() == RunState.COMPLETED));
            unplaceableIds.forEach(
                    id -> assertEquals(-1, getRun(ensemble.getState(), id).getCommittedTick()));
        }
    }

    /** The first run has the priority and the memory estimate that deprioritize the others. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateDeprioritizedSeeds")
    void completesDeprioritizedRunsUnderFaults(int seed) {
        Workload workload = Workload.getVariant(SIX_SHARD_VARIANTS.get(seed % SIX_SHARD_VARIANTS.size()));
        try (var ensemble = new EnsembleSimulation(seed, workload, MACHINE_COUNT, 4L << 30)) {
            var memoryBytes = new long[workload.spec.getShardCount()];
            Arrays.fill(memoryBytes, 256L << 20);
            submitRun(ensemble.cluster, replaceMemoryBytes(workload.spec, memoryBytes), Priority.HIGH);
            submitRun(ensemble, Priority.NORMAL);
            ensemble.runUntil(
                    "a deprioritized task",
                    _ -> ensemble.cluster.world.pathCounts.containsKey("observed: deprioritized task"));
            ensemble.injectFaults(12 * SECOND_NANOS);
            ensemble.finishRuns();
            ensemble.getState()
                    .runs()
                    .forEach(run ->
                            assertEquals(RunState.COMPLETED, run.lifecycle().phase()));
        }
    }

    /** The sums that admission compares fit, but five shards need more than half of a machine each, and there are four. */
    private static RunSpec createUnplaceableSpec(RunSpec spec, long machineBytes) {
        var memoryBytes = new long[spec.getShardCount()];
        Arrays.setAll(memoryBytes, shard -> shard <= MACHINE_COUNT ? machineBytes * 11 / 20 : 1);
        return replaceMemoryBytes(spec, memoryBytes);
    }

    private static RunSpec replaceMemoryBytes(RunSpec spec, long[] memoryBytes) {
        return new RunSpec(
                spec.graphId(),
                spec.scenarioJson(),
                spec.modelJar(),
                spec.globalPlan(),
                spec.finalTick(),
                spec.snapshotTicks(),
                VerificationPolicy.SAMPLED,
                spec.stateBytes(),
                memoryBytes,
                spec.origin(),
                spec.tickLogBytes(),
                spec.resultSchema());
    }

    static IntStream generateUnplaceableSeeds() {
        return IntStream.range(0, Integer.getInteger("unplaceableSeedCount", 3));
    }

    static IntStream generateDeprioritizedSeeds() {
        return IntStream.range(0, Integer.getInteger("deprioritizedSeedCount", 4));
    }

    static IntStream generateSeeds() {
        return IntStream.range(Integer.getInteger("firstQueueSeed", 0), Integer.getInteger("queueSeedCount", 24));
    }

    private static EnsembleSimulation createEnsemble(int seed) {
        Workload workload = Workload.getVariant(seed % Workload.VARIANT_COUNT);
        return new EnsembleSimulation(seed, workload, MACHINE_COUNT, workload.spec.getRequiredMemoryBytes());
    }

    private static long submitRun(EnsembleSimulation ensemble, Priority priority) {
        return submitRun(ensemble.cluster, priority);
    }

    private static long submitRun(SimulatedCluster cluster, Priority priority) {
        return submitRun(cluster, cluster.workload.spec, priority);
    }

    private static long submitRun(SimulatedCluster cluster, RunSpec spec, Priority priority) {
        long runId = cluster.commitLog.getState().nextRunId();
        cluster.commitLog.applyDirectly(new Command.SubmitRun(
                "queue-" + runId,
                0,
                spec,
                MACHINE_COUNT,
                Optional.empty(),
                new RunLabels("", "owner-" + runId % 3, priority)));
        return runId;
    }

    /** The simulated files are too small to fill a disk, so the loss of replicas is commanded here. */
    private static void applyRandomCommand(EnsembleSimulation ensemble) {
        World world = ensemble.cluster.world;
        RunRecord run = world.drawElement(ensemble.getState().runs());
        var event = new RunEvent(0, RunEvent.Type.PREEMPTION, -1, 0, 0, "", "");
        ensemble.cluster.commitLog.applyDirectly(
                switch (world.random.nextInt(6)) {
                    case 0 ->
                        ensemble.getState()
                                        .findRun(2)
                                        .filter(RunRecord::isInternal)
                                        .isPresent()
                                ? new Command.Batch(List.of())
                                : new Command.CancelRun(2);
                    case 1, 2 ->
                        new Command.SetSuspension(
                                run.id(), run.ownership().epoch(), Lifecycle.Suspension.REPLICAS, event);
                    default -> new Command.SetPriority(run.id(), drawPriority(world));
                });
    }

    private static Priority drawPriority(World world) {
        return world.drawElement(List.of(Priority.values()));
    }

    private static RunRecord getRun(ClusterState state, long runId) {
        return state.findRun(runId).orElseThrow();
    }
}
