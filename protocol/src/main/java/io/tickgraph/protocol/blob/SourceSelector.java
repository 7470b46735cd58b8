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
    private List<String> preferredAddresses = List.of();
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

    void setPreferredAddresses(List<String> newAddresses) {
        preferredAddresses = newAddresses;
    }

    /**
     * Returns the first source that is responsive, has capacity and has not recently refused. While a preferred source lacks
     * only the capacity, no other is taken.
     */
    Optional<String> selectSource(long nowNanos, Predicate<String> isResponsive, Predicate<String> hasCapacity) {
        Predicate<String> isUsable =
                address -> nowNanos - retryAtNanos.getOrDefault(address, nowNanos) >= 0 && isResponsive.test(address);
        // After a timeout or a corrupt copy, all sources take turns.
        List<String> preferred = firstIndex > 0
                ? List.of()
                : addresses.stream()
                        .filter(preferredAddresses::contains)
                        .filter(isUsable)
                        .toList();
        if (!preferred.isEmpty()) {
            return preferred.stream().filter(hasCapacity).findFirst();
        }
        for (int offset = 0; offset < addresses.size(); offset++) {
            String address = addresses.get(Math.floorMod(firstIndex + offset, addresses.size()));
            if (isUsable.test(address) && hasCapacity.test(address)) {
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
