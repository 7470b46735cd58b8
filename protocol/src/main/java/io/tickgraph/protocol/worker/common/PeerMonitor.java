package io.tickgraph.protocol.worker.common;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.WorkerTiming;
import io.tickgraph.protocol.message.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the peers that leave requests unanswered, which reveals partitions that the coordinator cannot see. */
public final class PeerMonitor {
    private final long answerTimeoutNanos;

    /** A peer that has not been asked for this long is no longer needed. */
    private final long expiryNanos;

    private final Environment environment;
    private final Map<String, Unanswered> unansweredByAddress = new TreeMap<>();

    private record Unanswered(long firstNanos, long lastNanos) {}

    public PeerMonitor(Environment environment) {
        this.environment = environment;
        WorkerTiming timing = environment.getSettings().worker();
        answerTimeoutNanos = timing.getPeerTimeoutNanos();
        expiryNanos = answerTimeoutNanos + 2 * timing.resendIntervalNanos();
    }

    public void sendRequest(String address, PeerMessage request) {
        long nowNanos = environment.getNanos();
        Unanswered previous = unansweredByAddress.get(address);
        boolean isContinuation = previous != null && nowNanos - previous.lastNanos() < expiryNanos;
        unansweredByAddress.put(
                address,
                new Unanswered(previous != null && isContinuation ? previous.firstNanos() : nowNanos, nowNanos));
        environment.send(address, request);
    }

    public void handleAcknowledgement(String address) {
        unansweredByAddress.remove(address);
    }

    public List<String> getUnreachableAddresses() {
        unansweredByAddress.values().removeIf(requests -> environment.getNanos() - requests.lastNanos() > expiryNanos);
        return unansweredByAddress.entrySet().stream()
                .filter(entry -> entry.getValue().lastNanos() - entry.getValue().firstNanos() >= answerTimeoutNanos)
                .map(Map.Entry::getKey)
                .toList();
    }
}
