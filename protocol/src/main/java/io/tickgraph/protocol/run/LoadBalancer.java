package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Starts migrations away from avoided workers, and from those that hold up the barrier. Measured speeds are noisy and a
 * migration slows every worker's ticks, so a move waits until its imbalance has cost as much time as the move will.
 */
final class LoadBalancer {
    static final long INTERVAL_NANOS = SECOND_NANOS;

    /** The durations of the first ticks measure the JIT compiler and page faults. */
    private static final int LAST_WARM_UP_TICK = 3;

    private static final double MIN_IMBALANCE = 0.03;

    /** The run time that the replay and the handover of any shard cost. */
    private static final long HANDOVER_COST_NANOS = 120 * MILLISECOND_NANOS;

    private static final int TOPOLOGY_COST_NANOS_PER_BYTE = 10;
    private static final int STANDBY_COST_DIVISOR = 10;

    private final Planning planning;
    private final CostModel costs;
    private final StragglerDetector stragglers;
    private int lastCompletedTick;

    /** For each worker that has been overloaded in every recent round, the run time that this has cost. */
    private final Map<String, Double> lostNanosByWorker = new HashMap<>();

    /** A candidate migration. {@code targetTime} is the target's tick time with the shard. */
    private record Move(int shard, WorkerLink target, double targetTime, long costNanos) {
        /** Quadratic in the imbalance, because a slightly overloaded worker is seldom the last at the barrier. */
        double estimateLostNanosPerRound(double sourceTime) {
            double imbalance = 1 - targetTime / sourceTime;
            return INTERVAL_NANOS * imbalance * imbalance;
        }
    }

    LoadBalancer(Planning planning) {
        this.planning = planning;
        costs = planning.costs();
        stragglers = new StragglerDetector(planning);
        lastCompletedTick = planning.window().getCompleted().tick();
    }

    void startMigrations() {
        List<WorkerLink> available = planning.links().getAll().stream()
                .filter(link -> link.isAvailable)
                .toList();
        List<WorkerLink> healthy =
                available.stream().filter(WorkerLink::isHealthy).toList();
        available.stream()
                .filter(WorkerLink::isAvoided)
                .forEach(link -> getMovableShards(link).forEach(shard -> evacuateShard(shard, healthy)));
        int completedTick = planning.window().getCompleted().tick();
        if (completedTick > Math.max(lastCompletedTick, LAST_WARM_UP_TICK)
                && !planning.window().isLogBound()
                && completedTick < planning.ledger().spec.finalTick()) {
            lastCompletedTick = completedTick;
            costs.ageMeasurements();
            List<WorkerLink> pool =
                    healthy.stream().filter(link -> link.isInPool).toList();
            stragglers.checkWorkers(pool);
            List<WorkerLink> targets =
                    pool.stream().filter(link -> !link.isStraggler).toList();
            pool.stream()
                    .filter(link -> link.isStraggler)
                    .flatMap(link -> getMovableShards(link).stream())
                    .filter(shard -> !planning.ledger().spec.isHeavy(shard))
                    .forEach(shard -> evacuateShard(shard, targets));
            balanceWorkers(healthy, targets);
        }
    }

    private void evacuateShard(int shard, List<WorkerLink> targets) {
        findFirstFeasible(listMoves(shard, targets)
                        .sorted(Comparator.comparingLong(Move::costNanos).thenComparingDouble(Move::targetTime)))
                .ifPresent(this::startMove);
    }

    private void balanceWorkers(List<WorkerLink> workers, List<WorkerLink> targets) {
        long pendingCount = workers.stream()
                .flatMap(link -> link.members.stream())
                .filter(member -> member.isSuccessor)
                .count();
        long remainingCount = Math.max(4, planning.assignments().shards.size() / 16) - pendingCount;
        if (remainingCount <= 0) {
            return;
        }
        double meanTime =
                targets.stream().mapToDouble(costs::estimateTime).average().orElse(0);
        var sources = new ArrayList<>(workers);
        sources.removeIf(link -> costs.estimateTime(link) < meanTime);
        Map<String, Double> previousLostNanos = Map.copyOf(lostNanosByWorker);
        lostNanosByWorker.clear();
        while (remainingCount > 0 && !sources.isEmpty()) {
            WorkerLink source = Collections.max(sources, Comparator.comparingDouble(costs::estimateTime));
            Move move = findBestMove(source, targets).orElse(null);
            if (move != null && payForMove(move, source, previousLostNanos.getOrDefault(source.name, 0.0))) {
                startMove(move);
                remainingCount--;
            } else {
                sources.remove(source);
            }
        }
    }

    /** Adds this round to the time lost to {@code source}, and deducts the move's cost if that time covers it. */
    private boolean payForMove(Move move, WorkerLink source, double previousLostNanos) {
        double lostNanos = lostNanosByWorker.computeIfAbsent(
                source.name, _ -> previousLostNanos + move.estimateLostNanosPerRound(costs.estimateTime(source)));
        if (lostNanos < move.costNanos()) {
            return false;
        }
        lostNanosByWorker.put(source.name, lostNanos - move.costNanos());
        return true;
    }

    /** Returns the move that repays its cost soonest. */
    private Optional<Move> findBestMove(WorkerLink source, List<WorkerLink> targets) {
        double sourceTime = costs.estimateTime(source);
        double timeLimit = sourceTime * (1 - MIN_IMBALANCE);
        List<WorkerLink> faster = targets.stream()
                .filter(link -> costs.estimateTime(link) < timeLimit)
                .toList();
        return findFirstFeasible(getMovableShards(source).stream()
                // Moving a shard that sleeps, or nearly does, gains nothing.
                .filter(shard -> costs.isSignificant(source, shard))
                .flatMap(shard -> listMoves(shard, faster))
                .filter(move -> move.targetTime() < timeLimit)
                .sorted(Comparator.comparingDouble(
                        move -> move.costNanos() / move.estimateLostNanosPerRound(sourceTime))));
    }

    private Stream<Move> listMoves(int shard, List<WorkerLink> targets) {
        return targets.stream()
                .map(target -> new Move(
                        shard, target, costs.estimateTimeWith(target, shard), estimateCostNanos(shard, target)));
    }

    private Optional<Move> findFirstFeasible(Stream<Move> moves) {
        return moves.filter(move -> planning.capacity().hasSpareMemory(move.target(), move.shard())
                        && planning.canHostReplica(
                                move.target(), planning.assignments().shards.get(move.shard())))
                .findFirst();
    }

    /** A state that is copied within one round adds nothing to the cost, and a hot standby needs no copy. */
    private long estimateCostNanos(int shard, WorkerLink target) {
        Member replica = planning.assignments().shards.get(shard).findMemberOn(target);
        long stateNanos = Math.max(0, planning.getCopyNanos(shard) - INTERVAL_NANOS);
        long topologyBytes = planning.capacity().holdsTopology(target, shard)
                ? 0
                : planning.ledger().graph.shards().get(shard).sizeBytes();
        return HANDOVER_COST_NANOS * (replica == null ? 2 : 1)
                + topologyBytes * TOPOLOGY_COST_NANOS_PER_BYTE
                + (replica != null && replica.role == Role.STANDBY ? stateNanos / STANDBY_COST_DIVISOR : stateNanos);
    }

    private List<Integer> getMovableShards(WorkerLink link) {
        return link.members.stream()
                .filter(member -> member.role == Role.PRIMARY && costs.isFuturePrimary(member))
                .map(member -> member.shard)
                .toList();
    }

    private void startMove(Move move) {
        Assignments assignments = planning.assignments();
        assignments.setSuccessor(assignments.ensureMember(assignments.shards.get(move.shard()), move.target()));
    }
}
