package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Builds the best layout of the primaries on a given number of workers, starting from what the workers hold. */
final class LayoutBuilder {
    /** The run time that a change of one shard's primary costs. */
    private static final double MOVE_NANOS = 40.0 * MILLISECOND_NANOS;

    /** A new member as the primary usually needs other followers too. */
    private static final double STATE_COPY_COUNT = 3;

    /** The part of one worker's additional compute time by which the slowest of all gets slower. */
    private static final double COMPUTE_WEIGHT = 0.3;

    /** A worker may exceed its share by this factor before shards leave it. */
    private static final double MAX_BALANCED_LOAD = 1.06;

    private final ClusterView view;
    private final TickModel model;
    private final List<WorkerState> workers;
    private final double horizonNanos;
    private final double[] workNanos;
    private final double totalWorkNanos;

    /** By shard, the cost on a worker that holds nothing of it. */
    private final double[] copyCostNanos;

    /** By worker, the shards that cost less there, cheapest first. */
    private final Map<String, List<Holding>> holdingsByWorker = new HashMap<>();

    private record Holding(int shard, WorkerState worker, double costNanos) {}

    /**
     * The primary of each shard.
     *
     * @param costNanos the run time that the moves cost. The workers make theirs concurrently.
     */
    record Layout(List<WorkerState> primaries, double tickNanos, double costNanos) {}

    /** {@code horizonNanos} is the time for which a layout is assumed to last. */
    LayoutBuilder(ClusterView view, Placement placement, List<WorkerState> workers, double horizonNanos) {
        this.view = view;
        this.workers = workers;
        this.horizonNanos = horizonNanos;
        model = new PrimaryGroups(view, placement).getModel();
        // The load of single shards changes sooner than a layout, and a sleeping shard wakes up.
        double meanNanos = Arrays.stream(view.load().shardNanos()).average().orElseThrow();
        workNanos = Arrays.stream(view.load().shardNanos())
                .map(nanos -> (nanos + meanNanos) / 2 + 1)
                .toArray();
        totalWorkNanos = Arrays.stream(workNanos).sum();
        copyCostNanos = IntStream.range(0, workNanos.length)
                .mapToDouble(shard -> estimateMoveNanos(shard, false, false))
                .toArray();
        workers.forEach(worker -> holdingsByWorker.put(worker.name(), new ArrayList<>()));
        placement.shards().forEach(this::addHoldings);
        holdingsByWorker.values().forEach(holdings -> holdings.sort(Comparator.comparingDouble(Holding::costNanos)));
    }

    Layout buildLayout(int workerCount) {
        return assignShards(workerCount < workers.size() ? selectWorkers(workerCount) : workers);
    }

    double estimateTickNanos(List<WorkerState> primaries) {
        var workNanosByWorker = new HashMap<String, Double>();
        for (int shard = 0; shard < workNanos.length; shard++) {
            workNanosByWorker.merge(primaries.get(shard).name(), workNanos[shard], Double::sum);
        }
        return model.estimateTickNanos(workNanosByWorker);
    }

    private void addHoldings(ShardAssignment assignment) {
        int shard = assignment.shard();
        var names = new ArrayList<>(view.blobs().topologyHolders().get(shard));
        assignment.members().forEach(member -> names.add(member.workerName()));
        names.stream().distinct().filter(holdingsByWorker::containsKey).forEach(name -> {
            WorkerState worker = view.getWorker(name);
            double costNanos = name.equals(assignment.sourceName())
                    ? 0
                    : estimateMoveNanos(shard, view.holdsState(worker, shard), view.holdsTopology(worker, shard));
            getHoldings(worker).add(new Holding(shard, worker, costNanos));
        });
    }

    private double estimateMoveNanos(int shard, boolean holdsState, boolean holdsTopology) {
        ShardSize size = view.getSize(shard);
        return MOVE_NANOS
                + (holdsState ? 0 : STATE_COPY_COUNT * (double) size.estimateCopyNanos())
                + (holdsTopology ? 0 : (double) size.topologyBytes() * ShardSize.TRANSFER_NANOS_PER_BYTE);
    }

    /** A greedy cover. Each step takes the worker that serves an equal share of the remaining work at the least cost. */
    private List<WorkerState> selectWorkers(int workerCount) {
        double shareNanos = totalWorkNanos / workerCount;
        double baseLatenessNanos = workers.stream()
                .mapToDouble(model::getLatenessNanos)
                .sorted()
                .limit(workerCount)
                .sum();
        double barrierNanos = TickModel.estimateBarrierNanos(workerCount, baseLatenessNanos);
        double tickNanos = barrierNanos + model.estimateComputeNanos(workers.getFirst(), shareNanos);
        double copyCostPerWorkNano = Arrays.stream(copyCostNanos).sum() / totalWorkNanos;
        double[] remainingNanos = workNanos.clone();
        var unselected = new ArrayList<>(workers);
        var selected = new ArrayList<WorkerState>();
        while (selected.size() < workerCount) {
            double[] scores = unselected.stream()
                    .mapToDouble(worker -> TickModel.estimateBarrierNanos(
                                    workerCount, baseLatenessNanos + model.getLatenessNanos(worker))
                            + COMPUTE_WEIGHT * model.estimateComputeNanos(worker, shareNanos)
                            + estimateShareCost(worker, shareNanos, remainingNanos, copyCostPerWorkNano)
                                    * tickNanos
                                    / horizonNanos)
                    .toArray();
            int bestIndex = IntStream.range(0, scores.length)
                    .reduce((best, index) -> scores[index] < scores[best] ? index : best)
                    .orElseThrow();
            selected.add(unselected.remove(bestIndex));
            deductShare(selected.getLast(), shareNanos, remainingNanos);
        }
        return selected;
    }

    private double estimateShareCost(
            WorkerState worker, double shareNanos, double[] remainingNanos, double copyCostPerWorkNano) {
        double missingNanos = shareNanos;
        double costNanos = 0;
        for (Holding holding : getHoldings(worker)) {
            double takenNanos = Math.min(missingNanos, remainingNanos[holding.shard()]);
            missingNanos -= takenNanos;
            costNanos += holding.costNanos() * takenNanos / workNanos[holding.shard()];
        }
        return costNanos + missingNanos * copyCostPerWorkNano;
    }

    /** Takes the worker's own primaries, then equal fractions of its other holdings: which it gets depends on later choices. */
    private void deductShare(WorkerState worker, double shareNanos, double[] remainingNanos) {
        double missingNanos = shareNanos;
        for (boolean isOwn : new boolean[] {true, false}) {
            int[] shards = getHoldings(worker).stream()
                    .filter(holding -> (holding.costNanos() == 0) == isOwn)
                    .mapToInt(Holding::shard)
                    .toArray();
            double heldNanos = Arrays.stream(shards)
                    .mapToDouble(shard -> remainingNanos[shard])
                    .sum();
            double fraction = heldNanos <= missingNanos ? 1 : missingNanos / heldNanos;
            Arrays.stream(shards).forEach(shard -> remainingNanos[shard] *= 1 - fraction);
            missingNanos = Math.max(0, missingNanos - heldNanos);
        }
    }

    /** The shards whose second choice is dearest go first, each to its cheapest worker that is not overloaded. */
    private Layout assignShards(List<WorkerState> selected) {
        List<List<Holding>> choices = IntStream.range(0, workNanos.length)
                .<List<Holding>>mapToObj(_ -> new ArrayList<>())
                .toList();
        selected.forEach(worker -> getHoldings(worker)
                .forEach(holding -> choices.get(holding.shard()).add(holding)));
        double shareNanos = totalWorkNanos
                / selected.stream()
                        .mapToDouble(worker -> 1 / model.estimateComputeNanos(worker, 1))
                        .sum();
        // Relative to the share.
        var loads = new HashMap<String, Double>();
        var costs = new HashMap<String, Double>();
        var primaries = new WorkerState[workNanos.length];
        double[] regrets = IntStream.range(0, workNanos.length)
                .mapToDouble(shard -> computeRegret(shard, choices.get(shard)))
                .toArray();
        List<Integer> order = IntStream.range(0, workNanos.length)
                .boxed()
                .sorted(Comparator.comparingDouble(shard -> -regrets[shard]))
                .toList();
        for (int shard : order) {
            WorkerState idlest = selected.stream()
                    .min(Comparator.comparingDouble(worker -> loads.getOrDefault(worker.name(), 0.0)))
                    .orElseThrow();
            choices.get(shard).add(new Holding(shard, idlest, copyCostNanos[shard]));
            Holding best = choices.get(shard).stream()
                    .min(Comparator.comparingDouble(holding -> {
                        double load = loads.getOrDefault(holding.worker().name(), 0.0)
                                + model.estimateComputeNanos(holding.worker(), workNanos[shard]) / shareNanos / 2;
                        return holding.costNanos() + estimateOverloadNanos(load) + load; // The last term breaks ties.
                    }))
                    .orElseThrow();
            primaries[shard] = best.worker();
            loads.merge(
                    best.worker().name(),
                    model.estimateComputeNanos(best.worker(), workNanos[shard]) / shareNanos,
                    Double::sum);
            costs.merge(best.worker().name(), best.costNanos(), Double::sum);
        }
        return new Layout(
                List.of(primaries),
                estimateTickNanos(List.of(primaries)),
                costs.values().stream().reduce(0.0, Math::max));
    }

    /** Returns the run time that one more shard costs at {@code load}, by the derivative of the norm of the workers' times. */
    private double estimateOverloadNanos(double load) {
        int exponent = MigrationPolicy.DEFAULT.normExponent() - 1;
        return horizonNanos
                / workNanos.length
                * Math.max(0, StrictMath.pow(load, exponent) - StrictMath.pow(MAX_BALANCED_LOAD, exponent));
    }

    /** Returns by how much the second cheapest worker for {@code shard} exceeds the cheapest. */
    private double computeRegret(int shard, List<Holding> holdings) {
        double[] costs =
                holdings.stream().mapToDouble(Holding::costNanos).sorted().toArray();
        return costs.length == 0 ? -1 : (costs.length == 1 ? copyCostNanos[shard] : costs[1]) - costs[0];
    }

    private List<Holding> getHoldings(WorkerState worker) {
        return holdingsByWorker.getOrDefault(worker.name(), List.of());
    }
}
