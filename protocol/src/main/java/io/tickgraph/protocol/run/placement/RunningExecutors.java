package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the followers that can take a shard over with the least replay, since the barrier waits for that replay. */
final class RunningExecutors {
    /** Covers the different ages of the workers' statuses. */
    private static final double MAX_EXTRA_REPLAY_NANOS = 30.0 * MILLISECOND_NANOS;

    private final ClusterView view;
    private final Placement placement;
    private final WorkerScore score;

    /** By source, and then by follower, the number of the source's shards of which that follower is current. */
    private final Map<String, Map<String, Long>> shardCountsBySource = new HashMap<>();

    /** {@code placement} is the one before any takeover of this plan. */
    RunningExecutors(ClusterView view, Placement placement, WorkerScore score) {
        this.view = view;
        this.placement = placement;
        this.score = score;
    }

    /**
     * Returns those current followers of {@code shard} that are current for the most shards of the same source. A worker whose
     * reserves are only partly current would otherwise take some of them, and the barrier would wait for one more machine.
     */
    Stream<WorkerState> streamBestMembers(int shard) {
        ShardAssignment assignment = placement.shards().get(shard);
        List<WorkerState> followers = listCurrentFollowers(assignment);
        if (followers.size() < 2) {
            return followers.stream();
        }
        Map<String, Long> shardCounts = shardCountsBySource.computeIfAbsent(assignment.sourceName(), this::countShards);
        Function<WorkerState, Long> getCount = worker -> shardCounts.getOrDefault(worker.name(), 0L);
        long maxCount = followers.stream().map(getCount).reduce(0L, Math::max);
        return followers.stream().filter(worker -> getCount.apply(worker) == maxCount);
    }

    private Map<String, Long> countShards(String sourceName) {
        return placement.shards().stream()
                .filter(assignment -> assignment.sourceName().equals(sourceName))
                .flatMap(assignment -> listCurrentFollowers(assignment).stream())
                .collect(Collectors.groupingBy(WorkerState::name, Collectors.counting()));
    }

    /** Returns the responsive members whose executors need about as little replay as the best one. */
    private List<WorkerState> listCurrentFollowers(ShardAssignment assignment) {
        int shard = assignment.shard();
        List<WorkerState> followers = assignment.members().stream()
                .map(view::getWorker)
                .filter(worker -> worker.health().isHealthy()
                        && !worker.health().isSuspect()
                        && view.holdsState(worker, shard)
                        && worker.getReplica(shard).hasExecutor())
                .toList();
        double minNanos = followers.stream()
                .mapToDouble(worker -> score.estimateReplayNanos(worker, shard))
                .min()
                .orElse(0);
        return followers.stream()
                .filter(worker -> score.estimateReplayNanos(worker, shard) <= minNanos + MAX_EXTRA_REPLAY_NANOS)
                .toList();
    }
}
