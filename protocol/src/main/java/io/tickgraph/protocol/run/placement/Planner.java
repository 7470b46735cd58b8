package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.state.Stall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Derives the next placement from a view of the cluster. It has no state and no effects. */
public final class Planner {
    private Planner() {}

    /** A request that a member replays its log. */
    public record Audit(int shard, String workerName) {}

    /**
     * The extent of a plan.
     *
     * @param isExhaustive whether every shard is examined, or only those that {@link ShardFilter} selects
     * @param isMaintenanceDue whether surplus members are removed and avoided workers evacuated
     * @param migrationPolicy present if the load is also balanced
     */
    public record Options(
            Optional<Audit> audit,
            boolean isExhaustive,
            boolean isMaintenanceDue,
            Optional<MigrationPolicy> migrationPolicy) {}

    /**
     * The result.
     *
     * @param shortages the shards that lack each resource
     * @param isOperational whether every shard has an available primary and enough replicas to commit
     * @param isUnderReplicated whether a shard lacks a further machine
     * @param migratedShards those whose primary has changed by a handover instead of a takeover
     */
    public record Plan(
            Placement placement,
            Map<Stall.Resource, List<Integer>> shortages,
            boolean isOperational,
            boolean isUnderReplicated,
            BitSet migratedShards) {
        Plan withPlacement(Placement changed) {
            return new Plan(changed, shortages, isOperational, isUnderReplicated, migratedShards);
        }
    }

    /** Returns the placement with which an epoch starts: what the workers hold, and the primaries that are still running. */
    public static Placement adoptReplicas(ClusterView view, IntFunction<String> previousPrimaryOfShard) {
        var shards = new ArrayList<>(Placement.createEmpty(view.shards().size()).shards());
        for (WorkerState worker : view.getWorkers()) {
            worker.replicas().forEach((shard, replica) -> {
                boolean wasPrimary =
                        view.holdsState(worker, shard) && worker.name().equals(previousPrimaryOfShard.apply(shard));
                ReplicaRole executorRole = wasPrimary ? ReplicaRole.PRIMARY : ReplicaRole.STANDBY;
                ReplicaRole storageRole = replica.hasInputs() ? ReplicaRole.STORAGE : ReplicaRole.SUBSTITUTE;
                shards.set(
                        shard,
                        shards.get(shard)
                                .withRole(worker.name(), replica.hasExecutor() ? executorRole : storageRole, view));
            });
        }
        return new Placement(List.copyOf(shards));
    }

    public static Plan planPlacement(ClusterView view, Placement previous, Options options) {
        return switch (view.requirements().suspension()) {
            case NONE -> planWithinDisks(view, previous, options);
            case EXECUTORS -> planStorage(view, new Occupancy(view, previous));
            case REPLICAS ->
                createSuspendedPlan(
                        new Placement(previous.shards().stream()
                                .map(assignment -> ShardAssignment.createEmpty(assignment.shard())
                                        .withFullReplication(true))
                                .toList()),
                        false);
        };
    }

    /**
     * The third replicas of the first shards may leave the last shards too few. The first plan then has only the replicas
     * that a commit needs, and later plans add those that fit.
     */
    private static Plan planWithinDisks(ClusterView view, Placement previous, Options options) {
        var occupancy = new Occupancy(view, LayoutRule.placeFirstMembers(view, previous));
        Plan plan = planExecution(view, previous, occupancy, options, Integer.MAX_VALUE);
        if (!plan.shortages().containsKey(Stall.Resource.DISK)
                || previous.shards().stream()
                        .anyMatch(assignment -> !assignment.members().isEmpty())) {
            return plan;
        }
        Plan minimalPlan = planExecution(
                view,
                previous,
                new Occupancy(view, previous),
                options,
                view.requirements().copyCount());
        return minimalPlan.isOperational() ? minimalPlan : plan;
    }

    private static Plan planExecution(
            ClusterView view, Placement previous, Occupancy occupancy, Options options, int maxMemberCount) {
        int[] examinedShards = ShardFilter.selectShards(view, occupancy, options);
        var shortages = new TreeMap<Integer, Stall.Resource>();
        var replicas = new ReplicaRule(view, occupancy);
        var primaries = new PrimaryRule(view, occupancy);
        boolean isUnderReplicated = false;
        for (int shard : examinedShards) {
            occupancy.setAssignment(replicas.addMissingMembers(occupancy.getAssignment(shard), maxMemberCount));
            isUnderReplicated |= replicas.isUnderReplicated(occupancy.getAssignment(shard));
            Outcome outcome = primaries.ensurePrimary(occupancy.getAssignment(shard));
            occupancy.setAssignment(replicas.releaseOrphanedReplicas(outcome.assignment()));
            outcome.shortage()
                    .or(() -> replicas.findShortage(outcome.assignment()))
                    .ifPresent(resource -> shortages.put(outcome.assignment().shard(), resource));
        }

        new ReplayBalancer(view, occupancy).balanceReplays();
        var successions = new SuccessionRule(view, occupancy, examinedShards);
        var followers = new FollowerRule(view, occupancy, options.audit());
        var migratedShards = new BitSet();
        boolean hasAllPrimaries = true;
        for (int shard : examinedShards) {
            ShardAssignment assignment = occupancy.getAssignment(shard);
            WorkerState primary = assignment.findPrimary().map(view::getWorker).orElse(null);
            if (primary == null || !primary.health().isAvailable()) {
                hasAllPrimaries = false;
                continue;
            }
            assignment = successions.advanceSuccession(assignment, primary);
            // A handover from a primary that this plan has promoted is part of the takeover.
            migratedShards.set(
                    shard,
                    primary.name().equals(previous.getPrimaryName(shard))
                            && !assignment.sourceName().equals(primary.name()));
            Outcome outcome = followers.assignFollowers(
                    assignment, view.getWorker(assignment.findPrimary().orElseThrow()));
            outcome.shortage()
                    .ifPresent(resource ->
                            shortages.putIfAbsent(outcome.assignment().shard(), resource));
            assignment = new DrainedExecutors(view, occupancy).retainStandbys(assignment, outcome.assignment());
            occupancy.setAssignment(options.isMaintenanceDue() ? replicas.removeSurplusMember(assignment) : assignment);
        }

        boolean isOperational = hasAllPrimaries && shortages.isEmpty();
        if (isOperational && options.isMaintenanceDue()) {
            evacuateAvoidedWorkers(view, occupancy);
            new SpareRule(view, occupancy).addSpares();
            options.migrationPolicy()
                    .filter(_ -> !successions.isHandoverDeferred())
                    .ifPresent(policy -> planMigrations(view, occupancy, policy, options.isExhaustive()));
        }
        if (shortages.containsValue(Stall.Resource.MEMORY)
                && HeapShortage.describeShortage(view).isPresent()) {
            shortages.replaceAll((_, resource) -> resource == Stall.Resource.MEMORY ? Stall.Resource.HEAP : resource);
        }
        var shardsByResource = new EnumMap<Stall.Resource, List<Integer>>(Stall.Resource.class);
        shortages.forEach((shard, resource) -> shardsByResource
                .computeIfAbsent(resource, _ -> new ArrayList<>())
                .add(shard));
        Placement placement = RepackingRule.repackExecutors(view, occupancy.toPlacement(), shortages);
        return new Plan(placement, shardsByResource, isOperational, isUnderReplicated, migratedShards);
    }

    /** In a concentrated run, single shards move only where no exchange of whole workers pays. */
    private static void planMigrations(
            ClusterView view, Occupancy occupancy, MigrationPolicy policy, boolean isExhaustive) {
        if (LayoutRule.isWarmingUp(view)) {
            return;
        }
        new RegroupingRule(view, occupancy).regroupFollowers();
        Placement placement = occupancy.toPlacement();
        if (!isExhaustive && occupancy.getGroups().isConcentrated()) {
            return;
        }
        Optional<Placement> changed = LayoutRule.planLayoutChange(view, placement);
        if (changed.isPresent()) {
            changed.get().shards().forEach(occupancy::setAssignment);
        } else {
            new Balancer(view, placement, policy).planMigrations().forEach(occupancy::setAssignment);
        }
    }

    private static void evacuateAvoidedWorkers(ClusterView view, Occupancy occupancy) {
        var score = new WorkerScore(view, occupancy);
        for (WorkerState source : view.getWorkers()) {
            for (int shard : source.health().isAvoided() ? occupancy.getFutureShards(source) : new int[0]) {
                ShardAssignment assignment = occupancy.getAssignment(shard);
                score.selectWorker(
                                view.getWorkers().stream()
                                        .filter(worker -> worker.health().isHealthy()
                                                && !worker.name().equals(assignment.sourceName())),
                                shard,
                                ReplicaRole.SUCCESSOR,
                                worker -> occupancy.hasMemoryForEvacuation(worker, shard)
                                        && occupancy.canStoreReplica(worker, shard))
                        .ifPresent(target -> {
                            occupancy.setAssignment(assignment.withRole(target.name(), ReplicaRole.SUCCESSOR, view));
                            FollowerRule.yieldMemoryToShard(view, occupancy, target, shard);
                        });
            }
        }
    }

    /** Keeps and repairs the replicas of a run that has given up its executors. */
    private static Plan planStorage(ClusterView view, Occupancy occupancy) {
        var replicas = new ReplicaRule(view, occupancy);
        var primaries = new PrimaryRule(view, occupancy);
        boolean isUnderReplicated = false;
        for (int shard = 0; shard < view.shards().size(); shard++) {
            ShardAssignment assignment = occupancy.getAssignment(shard);
            for (ShardMember member : assignment.members()) {
                assignment = member.role().hasExecutor()
                        ? assignment.withRole(member.workerName(), ReplicaRole.STORAGE, view)
                        : assignment;
            }
            if (view.getRequiredTick(shard) >= 0) {
                assignment = replicas.addMissingMembers(primaries.ensureSource(assignment));
                isUnderReplicated |= assignment.sourceName().isEmpty()
                        ? !view.blobs().snapshots().containsKey(shard)
                        : replicas.isUnderReplicated(assignment);
            } else if (assignment
                    .findMember(member -> view.getHealth(member).isAvoided())
                    .isPresent()) {
                assignment = ShardAssignment.createEmpty(shard); // The shard has no state to move.
            }
            occupancy.setAssignment(replicas.removeSurplusMember(replicas.releaseOrphanedReplicas(assignment)));
        }
        return createSuspendedPlan(occupancy.toPlacement(), isUnderReplicated);
    }

    private static Plan createSuspendedPlan(Placement placement, boolean isUnderReplicated) {
        return new Plan(placement, Map.of(), false, isUnderReplicated, new BitSet());
    }
}
