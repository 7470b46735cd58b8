package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the slow workers among those without a primary, which send no tick reports for {@link LoadMonitor}. It measures the
 * rate of a standby while that has a backlog, so it also finds a slow link.
 */
public final class StandbyMonitor {
    private static final long MIN_SAMPLE_NANOS = 2 * SECOND_NANOS;

    /** A worker without executors cannot be measured, so it counts as slow for this long. */
    private static final long EXPIRY_NANOS = 60 * SECOND_NANOS;

    /** A longer interval between two calls is a pause of the coordinator, after which the statuses are outdated. */
    private static final long MAX_ELAPSED_NANOS = SECOND_NANOS;

    private final Map<String, Long> detectionNanosByWorker = new HashMap<>();
    private Map<Standby, Sample> samples = Map.of();
    private long lastCallNanos;

    private record Standby(int shard, String workerName) {}

    /** {@code elapsedNanos} ago, the executor was at {@code startTick} and another follower had {@code backlogTick}. */
    private record Sample(int startTick, int backlogTick, long elapsedNanos) {}

    public Set<String> getSlowWorkerNames() {
        return Set.copyOf(detectionNanosByWorker.keySet());
    }

    /** Discards the measurement of a worker's previous process. */
    public void forgetSpeed(String workerName) {
        detectionNanosByWorker.remove(workerName);
    }

    /** {@code tickNanos} is the mean time from release to barrier of the uncommitted ticks. */
    public void recordPlacement(ClusterView view, Placement placement, double tickNanos) {
        long elapsedNanos = Math.clamp(view.nowNanos() - lastCallNanos, 0, MAX_ELAPSED_NANOS);
        lastCallNanos = view.nowNanos();
        detectionNanosByWorker.values().removeIf(nanos -> view.nowNanos() - nanos > EXPIRY_NANOS);
        Set<String> primaryNames = placement.findPrimaryNames();
        Map<Standby, Sample> previousSamples = samples;
        samples = new HashMap<>();
        for (ShardAssignment assignment : placement.shards()) {
            for (ShardMember member : assignment.members()) {
                WorkerState.ReplicaState replica = view.getWorker(member).getReplica(assignment.shard());
                if (member.role() != ReplicaRole.STANDBY
                        || primaryNames.contains(member.workerName())
                        || !view.getHealth(member).isAvailable()
                        || !replica.hasExecutor()) {
                    continue;
                }
                var standby = new Standby(assignment.shard(), member.workerName());
                Sample sample = previousSamples.get(standby);
                int tick = replica.executorTick();
                if (sample != null && tick >= sample.startTick() && tick < sample.backlogTick()) {
                    long sampleNanos = sample.elapsedNanos() + elapsedNanos;
                    double maxTickNanos = LoadEstimate.MAX_STANDBY_SLOWNESS * tickNanos;
                    if ((double) sampleNanos < MIN_SAMPLE_NANOS + 2 * maxTickNanos) {
                        samples.put(standby, new Sample(sample.startTick(), sample.backlogTick(), sampleNanos));
                        continue;
                    }
                    int startedTickCount = tick - sample.startTick() + 1;
                    if (tickNanos > 0 && (double) sampleNanos > startedTickCount * maxTickNanos) {
                        detectionNanosByWorker.put(member.workerName(), view.nowNanos());
                    }
                }
                samples.put(standby, new Sample(tick, findBacklogTick(view, assignment, member), 0));
            }
        }
    }

    /** A record that no other follower has received may be delayed by the primary, which is no fault of the standby. */
    private static int findBacklogTick(ClusterView view, ShardAssignment assignment, ShardMember standby) {
        return assignment.members().stream()
                .filter(member -> member.role() != ReplicaRole.PRIMARY && !member.equals(standby))
                .mapToInt(member ->
                        view.getWorker(member).getReplica(assignment.shard()).durableTick())
                .max()
                .orElse(WorkerState.ReplicaState.NO_TICK);
    }
}
