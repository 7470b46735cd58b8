package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.state.Submission;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Selects the migrations that shorten the barrier by more than they cost. It is a greedy descent: each step takes the
 * move with the highest net gain. A returned worker thus gets its shards from whichever workers are busiest by then.
 */
final class Balancer {
    /** Beside a shard's members, only this many of the least busy workers are considered for it. */
    private static final int MAX_NEW_TARGET_COUNT = 3;

    /** The policy's costs hold for tick times up to this. A handover repeats ticks, so with longer ones it costs more. */
    private static final double NOMINAL_TICK_NANOS = 20.0 * MILLISECOND_NANOS;

    private static final int MIN_MOVE_LIMIT = 4;
    private static final int SHARDS_PER_MOVE = 10;

    private final ClusterView view;
    private final Occupancy occupancy;
    private final MigrationPolicy policy;
    private final WorkerScore score;
    private final LoadEstimate load;
    private final double costFactor;
    private final Map<String, Term> terms = new LinkedHashMap<>();

    /** One worker's term of the norm, with the terms that adding or removing a shard would give. */
    private record Term(int[] shards, double value, Map<Integer, Double> valuesByChangedShard) {}

    private record Move(int shard, WorkerState source, WorkerState target, double costNanos, double horizonNanos) {}

    /** The balancer tries its moves on an occupancy of its own. */
    Balancer(ClusterView view, Placement placement, MigrationPolicy policy) {
        this.view = view;
        occupancy = new Occupancy(view, placement);
        this.policy = occupancy.getGroups().isLargeRun() ? policy.scaleForLargeRun() : policy;
        score = new WorkerScore(view, occupancy);
        load = occupancy.getGroups().isLargeRun()
                ? occupancy.getGroups().getModel().addLatenessToSpeeds()
                : view.load();
        view.getWorkers().forEach(this::updateTerm);
        double[] tickNanos = view.getWorkers().stream()
                .filter(worker -> getTerm(worker).shards().length > 0)
                .mapToDouble(
                        worker -> load.estimateTickNanos(worker, getTerm(worker).shards(), -1, -1))
                .sorted()
                .toArray();
        costFactor = Math.max(1, tickNanos[(tickNanos.length - 1) / 2] / NOMINAL_TICK_NANOS);
    }

    /** Returns the shards that get a successor. */
    List<ShardAssignment> planMigrations() {
        List<Move> moves = listMoves();
        long pendingCount = IntStream.range(0, view.shards().size())
                .filter(shard -> !isMovable(shard))
                .count();
        long moveLimit = Math.max(MIN_MOVE_LIMIT, view.shards().size() / SHARDS_PER_MOVE) - pendingCount;
        var changed = new ArrayList<ShardAssignment>();
        double totalGainNanos = 0;
        while (changed.size() < moveLimit && !moves.isEmpty()) {
            double sum = sumTerms();
            Move best = moves.getFirst();
            double bestGainNanos = 0;
            for (Move move : moves) {
                double gainNanos = estimateNetGainNanos(move, sum);
                if (gainNanos > bestGainNanos) {
                    best = move;
                    bestGainNanos = gainNanos;
                }
            }
            if (bestGainNanos == 0) {
                break;
            }
            int shard = best.shard();
            String targetName = best.target().name();
            boolean isFeasible =
                    occupancy.hasSpareMemory(best.target(), shard) && occupancy.canStoreReplica(best.target(), shard);
            moves.removeIf(move ->
                    move.shard() == shard && (isFeasible || move.target().name().equals(targetName)));
            if (isFeasible) {
                changed.add(occupancy.getAssignment(shard).withRole(targetName, ReplicaRole.SUCCESSOR, view));
                occupancy.setAssignment(changed.getLast());
                updateTerm(best.source());
                updateTerm(best.target());
                totalGainNanos += bestGainNanos;
            }
        }
        return totalGainNanos > costFactor * policy.handoverCostNanos() ? changed : List.of();
    }

    private List<Move> listMoves() {
        List<WorkerState> leastBusy = view.getWorkers().stream()
                .filter(this::isTarget)
                .sorted(Comparator.<WorkerState>comparingDouble(
                                worker -> getTerm(worker).value())
                        .thenComparingDouble(
                                worker -> load.getSpeed(worker.name()).slowness()))
                .limit(MAX_NEW_TARGET_COUNT)
                .toList();
        var moves = new ArrayList<Move>();
        double sum = sumTerms();
        for (WorkerState source : view.getWorkers()) {
            for (int shard : getTerm(source).shards()) {
                var targets = new ArrayList<>(leastBusy);
                occupancy.getAssignment(shard).members().forEach(member -> targets.add(view.getWorker(member)));
                for (WorkerState target : isMovable(shard) ? targets : List.<WorkerState>of()) {
                    // The difference of the terms bounds the saving.
                    double maxGainNanos =
                            (getTerm(source).value() - getTerm(target).value()) / sum * policy.horizonNanos();
                    if (maxGainNanos > policy.normExponent() * policy.moveCostNanos()
                            && isTarget(target)
                            && getChangedValue(target, shard, true)
                                    < getTerm(source).value()) {
                        moves.add(createMove(shard, source, target));
                    }
                }
            }
        }
        return moves;
    }

    private Move createMove(int shard, WorkerState source, WorkerState target) {
        // A member fetches the state in any case, and a replay on an idle worker delays no tick.
        boolean isMember = occupancy.getMemberShards(target).contains(shard);
        // In a concentrated run, the followers of the target's group need the shard too.
        int copyCount = occupancy.getGroups().isConcentrated() ? Submission.FULL_REPLICA_COUNT : 1;
        double costNanos = costFactor * policy.moveCostNanos() * (isMember ? 1 : 2)
                + new SpareRule(view, occupancy).estimateDisplacementNanos(target, shard)
                + (isMember && view.holdsTopology(target, shard)
                        ? 0
                        : copyCount * score.estimateTransferNanos(target, shard))
                + (getTerm(target).shards().length == 0 && !view.getSize(shard).isHeavy()
                        ? 0
                        : policy.replayCostFraction() * score.estimateReplayNanos(target, shard));
        // With fewer shards than workers, some are always idle, which is no imbalance.
        long imbalancedNanos = Math.max(
                getImbalancedNanos(source), getTerm(source).shards().length > 1 ? getImbalancedNanos(target) : 0);
        return new Move(shard, source, target, costNanos, policy.horizonNanos() + (double) imbalancedNanos);
    }

    private double estimateNetGainNanos(Move move, double sum) {
        double saving = getTerm(move.source()).value()
                + getTerm(move.target()).value()
                - getChangedValue(move.source(), move.shard(), false)
                - getChangedValue(move.target(), move.shard(), true);
        return saving <= 0
                ? 0
                : move.horizonNanos() * (1 - StrictMath.pow(Math.max(0, 1 - saving / sum), 1.0 / policy.normExponent()))
                        - move.costNanos();
    }

    private long getImbalancedNanos(WorkerState worker) {
        return Math.min(
                load.getSpeed(worker.name()).imbalancedNanos(),
                view.nowNanos() - worker.health().availabilityChangeNanos());
    }

    private boolean isMovable(int shard) {
        return occupancy
                .getAssignment(shard)
                .findMember(member ->
                        member.role().isNextPrimary() && view.getHealth(member).isAvailable())
                .isEmpty();
    }

    private boolean isTarget(WorkerState worker) {
        return worker.isInPool()
                && occupancy.getGroups().acceptsPrimaries(worker)
                && worker.health().isHealthy()
                && !worker.health().isSuspect();
    }

    private double sumTerms() {
        return terms.values().stream().mapToDouble(Term::value).sum();
    }

    private Term getTerm(WorkerState worker) {
        return Objects.requireNonNull(terms.get(worker.name()));
    }

    private void updateTerm(WorkerState worker) {
        int[] shards = occupancy.getFutureShards(worker);
        terms.put(worker.name(), new Term(shards, computeValue(worker, shards, -1, -1), new HashMap<>()));
    }

    private double getChangedValue(WorkerState worker, int shard, boolean isAdded) {
        Term term = getTerm(worker);
        return term.valuesByChangedShard()
                .computeIfAbsent(
                        shard, _ -> computeValue(worker, term.shards(), isAdded ? shard : -1, isAdded ? -1 : shard));
    }

    private double computeValue(WorkerState worker, int[] shards, int addedShard, int removedShard) {
        double tickMillis = load.estimateTickNanos(worker, shards, addedShard, removedShard) / MILLISECOND_NANOS;
        double value = 1;
        for (int count = 0; count < policy.normExponent(); count++) {
            value *= tickMillis;
        }
        return value;
    }
}
