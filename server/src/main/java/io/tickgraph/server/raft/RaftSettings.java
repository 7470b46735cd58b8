package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import io.tickgraph.server.security.ClusterCredentials;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/**
 * The configuration of one coordinator's {@link RatisCommitLog}.
 *
 * @param name the process name; a coordinator whose name is not a key of {@code voterAddresses} does not vote
 * @param voterAddresses the Raft endpoint of each voter, by process name
 * @param configRevision grows with each change of {@code voterAddresses}
 * @param directory the parent of this process's member directories
 * @param snapshotIntervalEntries the number of log entries between two snapshots
 */
public record RaftSettings(
        String name,
        String bindHost,
        Map<String, HostAndPort> voterAddresses,
        int configRevision,
        Path directory,
        ClusterCredentials credentials,
        int snapshotIntervalEntries) {
    public static final int DEFAULT_SNAPSHOT_INTERVAL_ENTRIES = 2048;

    public RaftSettings {
        voterAddresses = Map.copyOf(voterAddresses);
    }

    Optional<HostAndPort> findOwnAddress() {
        return Optional.ofNullable(voterAddresses.get(name));
    }
}
