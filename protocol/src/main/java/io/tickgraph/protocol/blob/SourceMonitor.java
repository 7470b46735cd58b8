package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Environment;
import java.util.HashMap;
import java.util.Map;

/**
 * Tracks the responsiveness of sources for all fetches of a node.
 *
 * <p>After a timeout, no fetch starts on that source until it answers a probe. The answer queues behind the chunks that
 * are on their way, so a slow link is never asked for the same chunk twice.
 */
final class SourceMonitor {
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(450);
    private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(15);
    /** Fetches request less while chunks take longer, which keeps queueing at a source below the timeout. */
    private static final long TARGET_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(250);

    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** About 10 s. Probes are counted instead of time, because none is sent while no fetch could start. */
    private static final int MAX_UNANSWERED_PROBE_COUNT = 40;

    private final Environment environment;
    private final Map<String, Long> probeAtNanos = new HashMap<>();
    private final Map<String, Integer> unansweredProbeCounts = new HashMap<>();
    private final Map<String, Long> roundTripNanos = new HashMap<>();

    SourceMonitor(Environment environment) {
        this.environment = environment;
    }

    /** Returns whether a fetch may start on {@code address}. If not, sends a probe when one is due. */
    boolean pollAvailability(String address) {
        Long dueNanos = probeAtNanos.get(address);
        if (dueNanos != null && environment.getNanos() - dueNanos >= 0) {
            probeAtNanos.put(address, environment.getNanos() + PROBE_INTERVAL_NANOS);
            unansweredProbeCounts.merge(address, 1, Integer::sum);
            environment.send(address, new BlobMessage.Probe());
        }
        return dueNanos == null;
    }

    /** Returns whether {@code address} has for long sent neither a chunk nor the answer to a probe. */
    boolean isUnreachable(String address) {
        return unansweredProbeCounts.getOrDefault(address, 0) > MAX_UNANSWERED_PROBE_COUNT;
    }

    /** Returns whether the latest chunk from {@code address} was quick enough for it to serve several fetches. */
    boolean hasSpareCapacity(String address) {
        return roundTripNanos.getOrDefault(address, Long.MAX_VALUE) < TARGET_ROUND_TRIP_NANOS;
    }

    long getTimeoutNanos(String address) {
        return Math.clamp(3 * roundTripNanos.getOrDefault(address, 0L), MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    }

    void recordRoundTrip(String address, long durationNanos) {
        roundTripNanos.put(address, durationNanos);
        unansweredProbeCounts.remove(address);
    }

    void recordTimeout(String address) {
        probeAtNanos.putIfAbsent(address, environment.getNanos());
    }

    void recordProbeReply(String address) {
        probeAtNanos.remove(address);
        unansweredProbeCounts.remove(address);
    }

    void clear() {
        probeAtNanos.clear();
        unansweredProbeCounts.clear();
        roundTripNanos.clear();
    }
}
