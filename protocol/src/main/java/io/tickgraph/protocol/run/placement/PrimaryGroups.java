package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.state.Submission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The shards of one placement, grouped by the worker of their primary. A run is <em>concentrated</em> if those workers are
 * only a part of its pool. Each group then has its two followers among the others, so that a takeover moves it as a whole.
 */
final class PrimaryGroups {
    /** The barrier of a smaller pool is too short to pay for the cores that concentration withholds from primaries. */
    private static final int MIN_POOL_SIZE = 16;

    private static final int MIN_SHARDS_PER_WORKER = 2;
    private static final int FOLLOWER_COUNT = Submission.FULL_REPLICA_COUNT - 1;

    /** A worker that has this fraction of a group's graph files has followed the group before. */
    private static final double MIN_FOLLOWER_AFFINITY = 0.5;

    /** The fraction of their replay time that moving a group's standbys must save. */
    private static final double STANDBY_HYSTERESIS = 0.35;

    private final ClusterView view;
    private final TickModel model;
    private final Map<String, List<ShardAssignment>> shardsByPrimary = new TreeMap<>();
    private final boolean isLargeRun;
    private final boolean isConcentrated;
    private final LateWorkers lateWorkers;
    private final Map<List<String>, Link> links = new HashMap<>();
    private @Nullable Map<String, List<WorkerState>> followersByPrimary;

    /** The fractions of a group of which {@code worker} is the standby, a member, and a member or a holder of the graph file. */
    private record Link(
            String primaryName, WorkerState worker, double standbyFraction, double membership, double affinity) {}

    PrimaryGroups(ClusterView view, Placement placement) {
        this.view = view;
        for (ShardAssignment assignment : placement.shards()) {
            assignment
                    .findPrimary()
                    .ifPresent(primary -> shardsByPrimary
                            .computeIfAbsent(primary.workerName(), _ -> new ArrayList<>())
                            .add(assignment));
        }
        model = new TickModel(view, shardsByPrimary.keySet());
        isLargeRun = canConcentrate(view);
        isConcentrated = isConcentrated(view, shardsByPrimary.size());
        lateWorkers = isLargeRun && !isConcentrated ? LateWorkers.findInView(view, model) : LateWorkers.NONE;
    }

    /** Heavy shards need the memory of all machines, and take minutes to move. Dense ones need all disks. */
    static boolean canConcentrate(ClusterView view) {
        int poolSize = countPoolWorkers(view);
        return poolSize >= MIN_POOL_SIZE
                && view.shards().size() >= MIN_SHARDS_PER_WORKER * poolSize
                && view.shards().stream()
                        .noneMatch(
                                shard -> shard.size().isHeavy() || shard.size().isDense());
    }

    static boolean isConcentrated(ClusterView view, int primaryWorkerCount) {
        return primaryWorkerCount > 0
                && 3L * primaryWorkerCount <= 2 * countHealthyPoolWorkers(view)
                && canConcentrate(view);
    }

    static int countPoolWorkers(ClusterView view) {
        return (int) view.getWorkers().stream().filter(WorkerState::isInPool).count();
    }

    private static long countHealthyPoolWorkers(ClusterView view) {
        return view.getWorkers().stream()
                .filter(worker -> worker.isInPool() && worker.health().isHealthy())
                .count();
    }

    /** Returns whether the run {@linkplain #canConcentrate can be concentrated}. */
    boolean isLargeRun() {
        return isLargeRun;
    }

    boolean isConcentrated() {
        return isConcentrated;
    }

    /** Returns none for a concentrated run, which needs all other workers as followers. */
    LateWorkers getLateWorkers() {
        return lateWorkers;
    }

    TickModel getModel() {
        return model;
    }

    boolean hasPrimaries(WorkerState worker) {
        return shardsByPrimary.containsKey(worker.name());
    }

    int getGroupCount() {
        return shardsByPrimary.size();
    }

    int getMaxGroupSize() {
        return shardsByPrimary.values().stream().mapToInt(List::size).max().orElse(0);
    }

    /** Returns the mean number of replicas on a worker without primaries. */
    double computeReplicasPerFollower() {
        return (double) FOLLOWER_COUNT
                * view.shards().size()
                / (double) Math.max(1, countHealthyPoolWorkers(view) - getGroupCount());
    }

    /** Returns the fraction of the primary's shards of which {@code worker} is a member. */
    double getMembership(String primaryName, WorkerState worker) {
        return getLink(primaryName, worker).membership();
    }

    /** Returns the fraction of the primary's shards of which {@code worker} is a member or has the graph file. */
    double getAffinity(String primaryName, WorkerState worker) {
        return getLink(primaryName, worker).affinity();
    }

    /** Returns whether single primaries may move to {@code worker}. Only {@link LayoutRule} enlarges a concentrated barrier. */
    boolean acceptsPrimaries(WorkerState worker) {
        return !isConcentrated || hasPrimaries(worker);
    }

    /** Returns up to two workers that should follow all shards of the primary; none unless the run is concentrated. The first should have their standbys. */
    List<WorkerState> getFollowers(String primaryName) {
        if (followersByPrimary == null) {
            followersByPrimary = isConcentrated ? matchFollowers() : Map.of();
        }
        return followersByPrimary.getOrDefault(primaryName, List.of());
    }

    /**
     * Returns 0 if {@code worker} should have the standbys of the shard's group, as may any worker of a run that is not
     * concentrated; 1 for the group's other follower; 2 for another worker without primaries; otherwise 3.
     */
    int rankStandbyWorker(ShardAssignment assignment, WorkerState worker) {
        if (!isConcentrated) {
            return 0;
        }
        int index = getFollowers(assignment.sourceName()).stream()
                .map(WorkerState::name)
                .toList()
                .indexOf(worker.name());
        return index >= 0 ? index : FOLLOWER_COUNT + (hasPrimaries(worker) ? 1 : 0);
    }

    /** Returns whether {@code member} is a follower that should be replaced: a late one, or one outside the shard's group. */
    boolean isMisplaced(ShardAssignment assignment, WorkerState member) {
        if (member.name().equals(assignment.sourceName())) {
            return false;
        }
        return isConcentrated
                ? getFollowers(assignment.sourceName()).stream()
                        .noneMatch(follower -> follower.name().equals(member.name()))
                : lateWorkers.isReplaced(member);
    }

    /** The strongest links win. Regrouping only strengthens those, so the result is stable. */
    private Map<String, List<WorkerState>> matchFollowers() {
        List<WorkerState> workers = view.getWorkers().stream()
                .filter(worker -> worker.isInPool() && worker.health().isHealthy() && !hasPrimaries(worker))
                .sorted(Comparator.comparingDouble(model::getSlowness))
                .toList();
        boolean hasAbsentWorker = view.getWorkers().stream()
                .anyMatch(worker -> worker.isInPool() && !worker.health().isAvailable());
        List<Link> rankedLinks = shardsByPrimary.keySet().stream()
                .flatMap(name -> workers.stream().map(worker -> getLink(name, worker)))
                .sorted(Comparator.comparingDouble(link -> -link.membership() - link.affinity()))
                .toList();
        int maxGroupCount = Math.ceilDiv(FOLLOWER_COUNT * getGroupCount(), Math.max(1, workers.size()));
        var groupCounts = new HashMap<String, Integer>();
        var result = new TreeMap<String, List<WorkerState>>();
        for (Link link : rankedLinks) {
            List<WorkerState> followers = result.computeIfAbsent(link.primaryName(), _ -> new ArrayList<>());
            // The absent worker may be the second follower, and one can stand in for both until it is back.
            boolean awaitsAbsentWorker = hasAbsentWorker
                    && link.affinity() < MIN_FOLLOWER_AFFINITY
                    && !followers.isEmpty()
                    && groupCounts.getOrDefault(followers.getFirst().name(), 0) <= FOLLOWER_COUNT;
            if (followers.size() < FOLLOWER_COUNT
                    && !awaitsAbsentWorker
                    && groupCounts.getOrDefault(link.worker().name(), 0) < maxGroupCount) {
                followers.add(link.worker());
                groupCounts.merge(link.worker().name(), 1, Integer::sum);
            }
        }
        selectStandbyWorkers(result);
        return result;
    }

    /** Puts first, in each list of followers, the one that replays the group soonest beside those that it already has. */
    private void selectStandbyWorkers(Map<String, List<WorkerState>> followersByName) {
        var remainingLinks = new ArrayList<Link>();
        followersByName.forEach(
                (name, followers) -> followers.forEach(worker -> remainingLinks.add(getLink(name, worker))));
        var shardCounts = new HashMap<String, Integer>();
        ToIntFunction<Link> countShards = link -> shardCounts.getOrDefault(
                        link.worker().name(), 0)
                + shardsByPrimary.getOrDefault(link.primaryName(), List.of()).size();
        while (!remainingLinks.isEmpty()) {
            Link best = Collections.min(
                    remainingLinks,
                    Comparator.comparingDouble(
                            link -> model.estimateComputeNanos(link.worker(), countShards.applyAsInt(link))
                                    * (1 - STANDBY_HYSTERESIS * link.standbyFraction())
                                    / (1 + link.affinity())));
            shardCounts.put(best.worker().name(), countShards.applyAsInt(best));
            followersByName
                    .getOrDefault(best.primaryName(), new ArrayList<>())
                    .sort(Comparator.comparing(
                            worker -> !worker.name().equals(best.worker().name())));
            remainingLinks.removeIf(link -> link.primaryName().equals(best.primaryName()));
        }
    }

    private Link getLink(String primaryName, WorkerState worker) {
        return links.computeIfAbsent(List.of(primaryName, worker.name()), _ -> {
            List<ShardAssignment> group = shardsByPrimary.getOrDefault(primaryName, List.of());
            int standbyCount = 0;
            int memberCount = 0;
            int holderCount = 0;
            for (ShardAssignment assignment : group) {
                ShardMember member = assignment.findMemberOn(worker.name()).orElse(null);
                boolean isMember = member != null;
                standbyCount += member != null && member.role() == ReplicaRole.STANDBY ? 1 : 0;
                memberCount += isMember ? 1 : 0;
                holderCount += isMember || view.holdsTopology(worker, assignment.shard()) ? 1 : 0;
            }
            double size = Math.max(1, group.size());
            return new Link(primaryName, worker, standbyCount / size, memberCount / size, holderCount / size);
        });
    }
}
