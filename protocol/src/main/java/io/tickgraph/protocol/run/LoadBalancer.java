package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts migrations away from avoided workers, and from those that hold up the barrier. */
final class LoadBalancer {
    static final long INTERVAL_NANOS = SECOND_NANOS;

    /**
     * A migration costs a replay, and measured speeds are noisy. So the share of its source's tick time that a move must
     * gain grows by this much for each shard of the run that has moved recently, and small gains wait.
     */
    private static final double REQUIRED_GAIN_PER_MOVED_FRACTION = 0.6;

    private static final double MIN_REQUIRED_GAIN = 0.03;
    private static final double MAX_REQUIRED_GAIN = 0.3;
    private static final double RECENT_MOVE_DECAY = 0.97;
    private static final int STANDBY_COST_DIVISOR = 10;

    private final Planning planning;
    private final CostModel costs;
    private int lastCompletedTick = -1;
    private double recentMoveCount;

    /** For each worker whose move has been deferred in every recent round, the run time that this has cost. */
    private final Map<String, Double> lostNanosByWorker = new HashMap<>();

    private record Move(int shard, WorkerLink target, double score, long costNanos) {}

    LoadBalancer(Planning planning) {
        this.planning = planning;
        costs = planning.costs();
    }

    void startMigrations() {
        List<WorkerLink> available = planning.links().getAll().stream()
                .filter(link -> link.isAvailable)
                .toList();
        List<WorkerLink> healthy =
                available.stream().filter(WorkerLink::isHealthy).toList();
        for (WorkerLink link : available) {
            if (link.isAvoided()) {
                getMovableShards(link)
                        .forEach(shard -> findTarget(shard, healthy, Double.POSITIVE_INFINITY)
                                .ifPresent(this::startMove));
            }
        }
        int completedTick = planning.window().getCompleted().tick();
        if (completedTick > lastCompletedTick
                && completedTick < planning.ledger().spec.finalTick()) {
            lastCompletedTick = completedTick;
            costs.ageMeasurements();
            recentMoveCount *= RECENT_MOVE_DECAY;
            balance(healthy, healthy.stream().filter(link -> link.isInPool).toList());
        }
    }

    private void balance(List<WorkerLink> workers, List<WorkerLink> targets) {
        double meanTime =
                targets.stream().mapToDouble(costs::estimateTime).average().orElse(0);
        long pendingCount = workers.stream()
                .flatMap(link -> link.members.stream())
                .filter(member -> member.isSuccessor)
                .count();
        long remainingCount = Math.max(4, planning.assignments().shards.size() / 16) - pendingCount;
        var sources = new ArrayList<>(workers);
        Map<String, Double> previousLostNanos = Map.copyOf(lostNanosByWorker);
        lostNanosByWorker.clear();
        while (remainingCount > 0 && !sources.isEmpty()) {
            WorkerLink source = Collections.max(sources, Comparator.comparingDouble(costs::estimateTime));
            double sourceTime = costs.estimateTime(source);
            double timeLimit = sourceTime
                    * (1
                            - (sourceTime > meanTime * (1 + getRequiredGain() / 2)
                                    ? getRequiredGain()
                                    : MAX_REQUIRED_GAIN));
            List<WorkerLink> faster = targets.stream()
                    .filter(link -> costs.estimateTime(link) < timeLimit)
                    .toList();
            if (faster.isEmpty()) {
                return;
            }
            Optional<Move> best = getMovableShards(source).stream()
                    // Moving a sleeping shard gains nothing.
                    .filter(shard -> costs.estimateTimeWithout(source, shard) < 0.997 * sourceTime)
                    .flatMap(shard -> findTarget(shard, faster, timeLimit).stream())
                    .min(Comparator.comparingDouble(move -> estimateTimeAfter(move, source)));
            if (best.isPresent() && !deferMove(best.get(), source, previousLostNanos.getOrDefault(source.name, 0.0))) {
                startMove(best.get());
                remainingCount--;
                recentMoveCount++;
            } else {
                sources.remove(source);
            }
        }
    }

    private double estimateTimeAfter(Move move, WorkerLink source) {
        return Math.max(move.score(), costs.estimateTimeWithout(source, move.shard()));
    }

    /** Returns whether {@code move} waits, which it does until the imbalance has cost as much time as the move will. */
    private boolean deferMove(Move move, WorkerLink source, double previousLostNanos) {
        double lostNanos =
                previousLostNanos + INTERVAL_NANOS * (1 - estimateTimeAfter(move, source) / costs.estimateTime(source));
        if (lostNanos >= move.costNanos()) {
            return false;
        }
        lostNanosByWorker.put(source.name, lostNanos);
        return true;
    }

    /** A state that is copied within one round is free to move, and a hot standby needs no copy. */
    private long estimateCostNanos(int shard, @Nullable Member target) {
        long copyNanos = Math.max(0, planning.getCopyNanos(shard) - INTERVAL_NANOS);
        return target != null && target.role == Role.STANDBY ? copyNanos / STANDBY_COST_DIVISOR : copyNanos;
    }

    private double getRequiredGain() {
        return Math.min(
                MAX_REQUIRED_GAIN,
                MIN_REQUIRED_GAIN
                        + REQUIRED_GAIN_PER_MOVED_FRACTION
                                * recentMoveCount
                                / planning.assignments().shards.size());
    }

    private List<Integer> getMovableShards(WorkerLink link) {
        return link.members.stream()
                .filter(member -> member.role == Role.PRIMARY && costs.isFuturePrimary(member))
                .map(member -> member.shard)
                .toList();
    }

    private Optional<Move> findTarget(int shardIndex, List<WorkerLink> targets, double timeLimit) {
        Assignments.Shard shard = planning.assignments().shards.get(shardIndex);
        return targets.stream()
                .map(target -> {
                    // A move must gain more if the replica has to be copied first.
                    Member replica = shard.findMember(member -> member.link.equals(target));
                    double penalty = replica == null ? 1.05 : 1;
                    return new Move(
                            shardIndex,
                            target,
                            penalty * costs.estimateTimeWith(target, shardIndex),
                            estimateCostNanos(shardIndex, replica));
                })
                .filter(move -> move.score() < timeLimit)
                .sorted(Comparator.comparingLong(Move::costNanos).thenComparingDouble(Move::score))
                .filter(move -> planning.capacity().hasSpareMemory(move.target(), shardIndex)
                        && planning.canHostReplica(move.target(), shard))
                .findFirst();
    }

    private void startMove(Move move) {
        Assignments assignments = planning.assignments();
        assignments.setSuccessor(assignments.ensureMember(assignments.shards.get(move.shard()), move.target()));
    }
}
