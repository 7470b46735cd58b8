package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.NodeIdentity;
import java.util.List;

/**
 * The configuration of one coordinator process.
 *
 * @param coordinatorAddresses may include its own
 * @param voterCount how many of those coordinators vote in the commit log
 * @param residentHistoryBytes the tick summaries of a run leave the commit log when they exceed this size
 * @param residentRunCount the finished runs beyond this number leave the commit log
 * @param residentValueBytes a larger scenario leaves the commit log, as do a run's snapshots beyond a quarter of this
 */
public record CoordinatorSettings(
        NodeIdentity identity,
        List<String> coordinatorAddresses,
        int voterCount,
        long residentHistoryBytes,
        int residentRunCount,
        long residentValueBytes) {
    /** The property lets the system tests migrate the small values of their fixtures. */
    public static final long DEFAULT_RESIDENT_VALUE_BYTES = Long.getLong("tickgraph.residentValueBytes", 64 << 10);

    public static final int DEFAULT_RESIDENT_RUN_COUNT = 256;
    private static final long DEFAULT_RESIDENT_HISTORY_BYTES = 1 << 20;

    public CoordinatorSettings(NodeIdentity identity, List<String> coordinatorAddresses, int voterCount) {
        this(
                identity,
                coordinatorAddresses,
                voterCount,
                DEFAULT_RESIDENT_HISTORY_BYTES,
                DEFAULT_RESIDENT_RUN_COUNT,
                DEFAULT_RESIDENT_VALUE_BYTES);
    }
}
