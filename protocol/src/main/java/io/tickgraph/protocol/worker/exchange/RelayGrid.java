package io.tickgraph.protocol.worker.exchange;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Two-hop routes between the workers that have primaries. They form the rows of a square grid; a frame travels along its
 * sender's row to its receiver's column, and then along that column.
 */
final class RelayGrid {
    private final Map<String, String> relaysByDestination = new HashMap<>();
    private final Set<String> relays = new LinkedHashSet<>();
    private final Set<String> feeders = new HashSet<>();

    /** Creates the routes of {@code ownAddress}, which has none unless it is among {@code addresses}. */
    RelayGrid(List<String> addresses, String ownAddress) {
        int workerCount = addresses.size();
        int ownIndex = addresses.indexOf(ownAddress);
        for (int distance = 1; ownIndex >= 0 && distance <= workerCount; distance++) {
            int index = (ownIndex + distance) % workerCount;
            String relay = addresses.get(findRelayIndex(ownIndex, index, workerCount));
            relaysByDestination.put(addresses.get(index), relay);
            relays.add(relay);
            if (findRelayIndex(index, ownIndex, workerCount) == ownIndex) {
                feeders.add(addresses.get(index));
            }
        }
    }

    int getWorkerCount() {
        return relaysByDestination.size();
    }

    String getRelay(String destination) {
        return Objects.requireNonNull(relaysByDestination.get(destination));
    }

    /** Returns the workers through which this one sends, itself included. */
    Set<String> getRelays() {
        return relays;
    }

    /** Returns the workers that send through this one, itself included. */
    Set<String> getFeeders() {
        return feeders;
    }

    private static int findRelayIndex(int sourceIndex, int destinationIndex, int workerCount) {
        int width = (int) Math.ceil(Math.sqrt(workerCount));
        int index = sourceIndex / width * width + destinationIndex % width;
        // The row before an incomplete last row relays for its missing columns.
        return index < workerCount ? index : index - width;
    }
}
