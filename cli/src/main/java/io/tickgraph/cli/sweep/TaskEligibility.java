package io.tickgraph.cli.sweep;

import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.sweep.TaskMemory;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.Sweep;
import io.tickgraph.server.api.ClusterStatus;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Decides whether the members of a sweep become tasks or runs. */
final class TaskEligibility {
    /** A failure costs a task all of its progress, which this limits to about half an hour of one core. */
    private static final double MAX_PERSON_TICK_COUNT = 1e11;

    /** A task that becomes a run brings the counters of all its ticks into the commit log at once. */
    private static final long MAX_COUNTER_VALUE_COUNT = 4_000_000;

    /** The values of a tick's summary beside its counters. */
    private static final int SUMMARY_VALUE_COUNT = 6;

    private static final long BASE_HEAP_BYTES = 64L << 20;

    private TaskEligibility() {}

    /** Returns the memory of one task on {@code graph}, the cluster's copy, or empty if the members must be runs. */
    static OptionalLong estimateTaskBytes(Sweep sweep, SweepModels models, GraphManifest graph, ClusterStatus cluster) {
        List<Scenario> scenarios = sweep.groups().stream()
                .flatMap(group -> Stream.concat(
                        Stream.of(group.parent()), group.variants().stream().map(Sweep.Variant::scenario)))
                .toList();
        long tickCount = 1L + scenarios.getFirst().getFinalTick();
        List<ClusterStatus.Worker> workers = Stream.concat(
                        cluster.workers().stream(), cluster.unreachableWorkers().stream())
                .filter(worker -> !worker.drained())
                .toList();
        long machineCount = countMachines(workers.stream());
        if (scenarios.stream()
                        .anyMatch(scenario -> scenario.getModelJarSha256().isPresent()
                                || (scenario.verifiesAll() && machineCount < 2))
                || !hasEligibleAncestors(sweep)
                || (double) graph.vertexCount() * tickCount > MAX_PERSON_TICK_COUNT
                || tickCount * (SUMMARY_VALUE_COUNT + models.getCounterNames().size()) > MAX_COUNTER_VALUE_COUNT
                // Two executions of so few tasks would leave machines idle that runs can use.
                || (graph.shardCount() > 1 && 2L * sweep.countRuns() < machineCount)) {
            return OptionalLong.empty();
        }
        long taskBytes = models.getModels().stream()
                .mapToLong(model -> BASE_HEAP_BYTES
                        + MemberMemory.estimateStateBytes(new ShardedEngine()::createProgram, model, graph)
                        + (model.rowTables().isEmpty() ? 0 : MemberMemory.estimateTableBytes(graph)))
                .max()
                .orElseThrow();
        long requiredBytes = TaskMemory.computeSharedBytes(graph.computeSizeBytes()) + taskBytes;
        long fittingCount = countMachines(
                workers.stream().filter(worker -> worker.capacity().memoryLimitBytes() >= requiredBytes));
        return fittingCount >= Math.clamp(machineCount, 1, 2) && 2 * fittingCount >= machineCount
                ? OptionalLong.of(taskBytes)
                : OptionalLong.empty();
    }

    /** A task lists the scenarios of all its ancestors, and has no jar. */
    private static boolean hasEligibleAncestors(Sweep sweep) {
        return sweep.groups().stream()
                .flatMap(group -> group.variants().stream())
                .flatMap(variant -> variant.earlierRuns().stream())
                .map(run -> run.lineage().values())
                .allMatch(ancestors -> Lineages.isListed(ancestors.size())
                        && ancestors.stream()
                                .allMatch(
                                        ancestor -> ancestor.getModelJarSha256().isEmpty()));
    }

    private static long countMachines(Stream<ClusterStatus.Worker> workers) {
        return workers.map(ClusterStatus.Worker::machine).distinct().count();
    }
}
