package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.NodeIdentity;
import java.util.List;

/**
 * The configuration of one coordinator process.
 *
 * @param coordinatorAddresses may include its own
 * @param residentHistoryBytes the tick summaries of a run leave the commit log when they exceed this size
 * @param residentRunCount the finished runs beyond this number leave the commit log
 */
public record CoordinatorSettings(
        NodeIdentity identity, List<String> coordinatorAddresses, long residentHistoryBytes, int residentRunCount) {
    public static final int DEFAULT_RESIDENT_RUN_COUNT = 256;
    private static final long DEFAULT_RESIDENT_HISTORY_BYTES = 1 << 20;

    public CoordinatorSettings(NodeIdentity identity, List<String> coordinatorAddresses) {
        this(identity, coordinatorAddresses, DEFAULT_RESIDENT_HISTORY_BYTES);
    }

    public CoordinatorSettings(NodeIdentity identity, List<String> coordinatorAddresses, long residentHistoryBytes) {
        this(identity, coordinatorAddresses, residentHistoryBytes, DEFAULT_RESIDENT_RUN_COUNT);
    }
}
