package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the peers that leave requests unanswered, which reveals partitions that the coordinator cannot see. */
final class PeerMonitor {
    private static final long ANSWER_TIMEOUT_NANOS = 500 * MILLISECOND_NANOS;

    /** A peer that has not been asked for this long is no longer needed. */
    private static final long EXPIRY_NANOS = 700 * MILLISECOND_NANOS;

    private final Environment environment;
    private final Map<String, Unanswered> unansweredByAddress = new TreeMap<>();

    private record Unanswered(long firstNanos, long lastNanos) {}

    PeerMonitor(Environment environment) {
        this.environment = environment;
    }

    void sendRequest(String address, PeerMessage request) {
        long nowNanos = environment.getNanos();
        Unanswered previous = unansweredByAddress.get(address);
        boolean isContinuation = previous != null && nowNanos - previous.lastNanos() < EXPIRY_NANOS;
        unansweredByAddress.put(
                address,
                new Unanswered(previous != null && isContinuation ? previous.firstNanos() : nowNanos, nowNanos));
        environment.send(address, request);
    }

    void handleAcknowledgement(String address) {
        unansweredByAddress.remove(address);
    }

    List<String> getUnreachableAddresses() {
        unansweredByAddress.values().removeIf(requests -> environment.getNanos() - requests.lastNanos() > EXPIRY_NANOS);
        return unansweredByAddress.entrySet().stream()
                .filter(entry -> entry.getValue().lastNanos() - entry.getValue().firstNanos() >= ANSWER_TIMEOUT_NANOS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
