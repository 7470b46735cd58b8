package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.Stall;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Gives {@link ReplicaRole#STORAGE} members executors where CPU time and memory are spare, so that two executions remain when the
 * primary or the standby fails. The {@link Planner} plans without these reserves, so they yield to every other executor. See
 * journal/reserves.md.
 */
public final class ReserveRule {
    /**
     * The fraction of a tick for which the other executors of a worker may occupy its cores, if its machine has primaries. On
     * saturated cores, reserves would stay behind and still take a twelfth of the time.
     */
    private static final double MAX_LOAD_BESIDE_PRIMARIES = 0.8;

    /** Running reserves stop at this multiple of the load at which they may start, because a restart replays the log. */
    private static final double HYSTERESIS_FACTOR = 1.3;

    /** The remainder is for captures, and for the executors of migrations and of other runs. */
    private static final double MAX_MEMORY_FRACTION = 0.75;

    private final ClusterView view;
    private final Placement previous;
    private final Occupancy occupancy;
    private final long tickNanos;
    private final Set<String> primaryMachines = new HashSet<>();

    /** The machines whose spare resources other runs or local replays may need. */
    private final Set<String> excludedMachines;

    /**
     * What decides, beside the view, whether CPU time is spare.
     *
     * @param tickNanos the time of an undisturbed tick, or 0 if no tick has completed in this epoch
     * @param sharedMachines the machines that other runs use
     */
    public record Usage(long tickNanos, Set<String> sharedMachines) {}

    private ReserveRule(ClusterView view, Placement previous, Placement planned, Usage usage) {
        this.view = view;
        this.previous = previous;
        occupancy = new Occupancy(view, planned);
        tickNanos = view.load().speeds().isEmpty() || LayoutRule.isWarmingUp(view) ? 0 : usage.tickNanos();
        excludedMachines = new HashSet<>(usage.sharedMachines());
        BitSet accompaniedShards = view.findShardsWithSecondExecutor(planned);
        for (ShardAssignment assignment : planned.shards()) {
            assignment.findPrimary().map(view::getWorker).ifPresent(primary -> {
                primaryMachines.add(primary.machine());
                if (!accompaniedShards.get(assignment.shard())) {
                    excludedMachines.add(primary.machine());
                }
            });
        }
    }

    /** Returns the plan that follows {@code previous}, with the reserves that fit. */
    public static Planner.Plan planWithReserves(
            ClusterView view, Placement previous, Planner.Options options, Usage usage) {
        var withoutReserves = new Placement(previous.shards().stream()
                .map(assignment -> assignment.withReserves(_ -> false))
                .toList());
        Planner.Plan plan = Planner.planPlacement(view, withoutReserves, options);
        if (!view.requirements().policy().allowsDeferral()
                || view.requirements().suspension() != Lifecycle.Suspension.NONE
                || plan.shortages().containsKey(Stall.Resource.MEMORY)
                || plan.shortages().containsKey(Stall.Resource.HEAP)) {
            return plan;
        }
        var rule = new ReserveRule(view, previous, plan.placement(), usage);
        view.getWorkers().forEach(rule::addReserves);
        return plan.withPlacement(rule.occupancy.toPlacement());
    }

    private void addReserves(WorkerState worker) {
        int[] shards = occupancy.getMemberShards(worker).stream()
                .mapToInt(Integer::intValue)
                .filter(shard -> getRole(worker, shard) != ReplicaRole.SUBSTITUTE)
                .sorted()
                .toArray();
        IntPredicate isEligible;
        if (!worker.health().isAvailable()) {
            isEligible = shard -> wasReserve(worker, shard)
                    && !worker.health().isAbsentFor(view.getRepairDelayNanos(shard), view.nowNanos());
        } else if (isSuitable(worker) && hasSpareResources(worker, shards)) {
            isEligible = shard -> canExecute(worker, shard) && occupancy.hasSpareMemory(worker, shard);
        } else {
            return;
        }
        for (int shard : shards) {
            if (getRole(worker, shard) == ReplicaRole.STORAGE && isEligible.test(shard)) {
                occupancy.setAssignment(occupancy
                        .getAssignment(shard)
                        .withReserves(member -> member.role() == ReplicaRole.RESERVE
                                || member.workerName().equals(worker.name())));
            }
        }
    }

    private boolean isSuitable(WorkerState worker) {
        return worker.health().impairments().isEmpty()
                && worker.resources().isWritable()
                && FollowerRule.acceptsOptionalExecutors(worker)
                && !view.load().isTooSlowForStandbys(worker.name())
                && !excludedMachines.contains(worker.machine());
    }

    /** Returns whether {@code worker} has idle time, and the memory for all of {@code shards}. */
    private boolean hasSpareResources(WorkerState worker, int[] shards) {
        double busyNanos = 0;
        long memoryBytes = 0;
        boolean hasReserves = false;
        boolean isDense = false;
        for (int shard : shards) {
            busyNanos += getRole(worker, shard).hasExecutor() ? view.load().shardNanos()[shard] : 0;
            memoryBytes += view.getSize(shard).memoryBytes();
            hasReserves |= wasReserve(worker, shard);
            isDense |= view.getSize(shard).isDense();
        }
        double maxLoad = (hasReserves ? HYSTERESIS_FACTOR : 1) * MAX_LOAD_BESIDE_PRIMARIES;
        WorkerState.Resources resources = worker.resources();
        double coreNanos = busyNanos * view.load().getSpeed(worker.name()).slowness() / resources.coreCount();
        // The transfers of a dense model take the CPU time that its executors leave.
        boolean fitsBesidePrimaries = !isDense && (tickNanos == 0 || coreNanos <= maxLoad * (double) tickNanos);
        return (fitsBesidePrimaries || !primaryMachines.contains(worker.machine()))
                && (double) memoryBytes
                        <= MAX_MEMORY_FRACTION
                                * (double) Math.min(resources.memoryBytes(), resources.machineMemoryBytes());
    }

    /** Without measurements of compiled code, as after a start or a failover, running executors continue and no other starts. */
    private boolean canExecute(WorkerState worker, int shard) {
        boolean isOnPrimaryMachine = occupancy
                .getAssignment(shard)
                .findPrimary()
                .filter(primary -> view.getWorker(primary).machine().equals(worker.machine()))
                .isPresent();
        return !isOnPrimaryMachine
                && (wasReserve(worker, shard)
                        || worker.getReplica(shard).hasExecutor()
                        || (tickNanos > 0 && view.holdsState(worker, shard)));
    }

    private boolean wasReserve(WorkerState worker, int shard) {
        return previous.shards()
                .get(shard)
                .findMemberOn(worker.name())
                .filter(member -> member.role() == ReplicaRole.RESERVE)
                .isPresent();
    }

    private ReplicaRole getRole(WorkerState worker, int shard) {
        return occupancy
                .getAssignment(shard)
                .findMemberOn(worker.name())
                .orElseThrow()
                .role();
    }
}
