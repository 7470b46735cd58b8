package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Rotates one fetch through the holders of its blob, and computes the timeout of each attempt. */
final class SourceSelector {
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(450);
    private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(8);
    private static final long SUSPICION_NANOS = SECONDS.toNanos(2);
    private static final long BUSY_RETRY_NANOS = MILLISECONDS.toNanos(25);
    private static final long MISSING_RETRY_NANOS = MILLISECONDS.toNanos(500);

    /** The time of each source's latest timeout. Shared, so that a paused source delays only its current readers. */
    private final Map<String, Long> timedOutNanos;

    private final Map<String, Long> retryAtNanos = new HashMap<>();
    private final Map<String, Long> timeoutNanos = new HashMap<>();
    private List<String> addresses = List.of();
    private int firstIndex;
    private boolean outdated = true;

    SourceSelector(Map<String, Long> timedOutNanos) {
        this.timedOutNanos = timedOutNanos;
    }

    void setAddresses(List<String> newAddresses) {
        if (!newAddresses.isEmpty()) {
            addresses = newAddresses;
            outdated = false;
        }
    }

    /** Returns whether an attempt has failed since the addresses were set, so that other holders should be located. */
    boolean isOutdated() {
        return outdated;
    }

    /** Returns the first source that has not recently refused, preferring those without a recent timeout. */
    Optional<String> selectSource(long nowNanos) {
        List<String> candidates = new ArrayList<>(addresses);
        Collections.rotate(candidates, -firstIndex);
        return candidates.stream()
                .filter(address -> nowNanos - retryAtNanos.getOrDefault(address, nowNanos) >= 0)
                .min(Comparator.comparingLong(address -> getRemainingSuspicionNanos(address, nowNanos)));
    }

    long getTimeoutNanos(String address) {
        return Math.clamp(timeoutNanos.getOrDefault(address, 0L), MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    }

    void recordResponse(String address, long roundTripNanos) {
        timedOutNanos.remove(address);
        timeoutNanos.put(address, 2 * roundTripNanos);
    }

    void recordTimeout(String address, long nowNanos) {
        timedOutNanos.put(address, nowNanos);
        rotateSources();
    }

    void recordRefusal(String address, boolean busy, long nowNanos) {
        retryAtNanos.put(address, nowNanos + (busy ? BUSY_RETRY_NANOS : MISSING_RETRY_NANOS));
        outdated = true;
    }

    void rotateSources() {
        firstIndex++;
        outdated = true;
    }

    private long getRemainingSuspicionNanos(String address, long nowNanos) {
        Long sinceNanos = timedOutNanos.get(address);
        return sinceNanos == null ? 0 : Math.max(0, SUSPICION_NANOS - (nowNanos - sinceNanos));
    }
}
