package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Rotates one fetch through the holders of its blob. */
final class SourceSelector {
    private static final long MIN_BUSY_RETRY_NANOS = MILLISECONDS.toNanos(25);
    private static final long MAX_BUSY_RETRY_NANOS = MILLISECONDS.toNanos(2000);
    private static final long MISSING_RETRY_NANOS = MILLISECONDS.toNanos(500);

    private final Map<String, Long> retryAtNanos = new HashMap<>();
    private List<String> addresses = List.of();
    private long busyRetryNanos = MIN_BUSY_RETRY_NANOS;
    private int firstIndex;
    private boolean isOutdated = true;

    void setAddresses(List<String> newAddresses) {
        if (!newAddresses.isEmpty()) {
            addresses = newAddresses;
            isOutdated = false;
        }
    }

    List<String> getAddresses() {
        return addresses;
    }

    /** Returns whether an attempt has failed since the addresses were set, so that other holders should be located. */
    boolean isOutdated() {
        return isOutdated;
    }

    /** Returns the first {@code available} source that has not recently refused. */
    Optional<String> selectSource(long nowNanos, Predicate<String> available) {
        for (int offset = 0; offset < addresses.size(); offset++) {
            String address = addresses.get(Math.floorMod(firstIndex + offset, addresses.size()));
            if (nowNanos - retryAtNanos.getOrDefault(address, nowNanos) >= 0 && available.test(address)) {
                return Optional.of(address);
            }
        }
        isOutdated = true;
        return Optional.empty();
    }

    void recordRefusal(String address, boolean isBusy, long nowNanos) {
        retryAtNanos.put(address, nowNanos + (isBusy ? busyRetryNanos : MISSING_RETRY_NANOS));
        if (isBusy) {
            // At a fixed interval, hundreds of waiting readers would occupy a source with refusals.
            busyRetryNanos = Math.min(MAX_BUSY_RETRY_NANOS, busyRetryNanos + busyRetryNanos / 8);
        }
        isOutdated = true;
    }

    void rotateSources() {
        firstIndex++;
        isOutdated = true;
    }
}
