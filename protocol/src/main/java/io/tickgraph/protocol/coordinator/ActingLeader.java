package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.ClusterMessage.CoordinatorHeartbeat;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the coordinator that schedules runs and maintains blobs: the commit log's leader, unless that is cut off from
 * most workers. Like the leader's name this is a hint, and two coordinators may act at once.
 */
final class ActingLeader {
    /** A starting worker connects to every coordinator within this time. */
    private static final long ISOLATION_TIMEOUT_NANOS = 3 * SECOND_NANOS;

    private long lastConnectedNanos;
    private String isolatedLeaderName = "";
    private String deputyName = "";

    ActingLeader(long nowNanos) {
        lastConnectedNanos = nowNanos;
    }

    /** Called periodically, with the heartbeats of the live coordinators. */
    void observeHeartbeats(Optional<String> leaderName, List<CoordinatorHeartbeat> heartbeats, long nowNanos) {
        int maxWorkerCount = heartbeats.stream()
                .mapToInt(CoordinatorHeartbeat::liveWorkerCount)
                .max()
                .orElse(0);
        boolean isIsolated = heartbeats.stream()
                .anyMatch(heartbeat ->
                        leaderName.equals(Optional.of(heartbeat.coordinator().name()))
                                && 2 * heartbeat.liveWorkerCount() < maxWorkerCount);
        if (!isIsolated) {
            lastConnectedNanos = nowNanos;
        }
        isolatedLeaderName = nowNanos - lastConnectedNanos > ISOLATION_TIMEOUT_NANOS ? leaderName.orElse("") : "";
        deputyName = heartbeats.stream()
                .filter(heartbeat -> heartbeat.liveWorkerCount() >= maxWorkerCount - maxWorkerCount / 20)
                .map(heartbeat -> heartbeat.coordinator().name())
                .min(Comparator.naturalOrder())
                .orElse("");
    }

    Optional<String> selectName(Optional<String> leaderName) {
        return leaderName.map(name -> name.equals(isolatedLeaderName) ? deputyName : name);
    }
}
