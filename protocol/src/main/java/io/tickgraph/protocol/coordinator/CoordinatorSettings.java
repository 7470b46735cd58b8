package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.NodeIdentity;
import java.util.List;

/**
 * The configuration of one coordinator process.
 *
 * @param coordinatorAddresses may include its own
 * @param residentHistoryBytes the tick summaries and events of finished runs beyond this size move to blobs
 */
public record CoordinatorSettings(NodeIdentity identity, List<String> coordinatorAddresses, long residentHistoryBytes) {
    private static final long DEFAULT_RESIDENT_HISTORY_BYTES = 4 << 20;

    public CoordinatorSettings(NodeIdentity identity, List<String> coordinatorAddresses) {
        this(identity, coordinatorAddresses, DEFAULT_RESIDENT_HISTORY_BYTES);
    }
}
