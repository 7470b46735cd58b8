package io.tickgraph.server.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis configuration of a member. journal/commit-log.md has the measurements behind the timeouts. */
final class RatisProperties {
    static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(75);
    static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(200);
    static final Duration MAX_ELECTION_TIMEOUT = Duration.ofMillis(400);
    static final int MAX_ENTRY_BYTES = 16 << 20;

    private RatisProperties() {}

    static RaftProperties createProperties(Path directory, int snapshotIntervalEntries, Duration maxElectionTimeout) {
        var properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RatisRpcType());
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, convertDuration(MIN_ELECTION_TIMEOUT));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, convertDuration(maxElectionTimeout));
        // A former leader may have the only log that can win, so it must not abstain for the default of 10 s.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, convertDuration(Duration.ofMillis(600)));
        // By default, Ratis closes a server whose process was paused for a minute.
        RaftServerConfigKeys.setCloseThreshold(properties, convertDuration(Duration.ofDays(3650)));
        RaftServerConfigKeys.setStagingTimeout(properties, convertDuration(maxElectionTimeout.plusSeconds(2)));
        RaftServerConfigKeys.setStagingCatchupGap(properties, 64);
        // Commands are idempotent, so no request is ever looked up in the retry cache.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, convertDuration(Duration.ofSeconds(5)));

        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 8L));
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(2048L * snapshotIntervalEntries));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        // Member serializes appends.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        // Entries that record the commit index would double the fsyncs. Ratis uses them to ignore the votes of empty
        // logs, and Membership never starts a known member id on an empty log.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);

        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotIntervalEntries);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        // An entry may have megabytes, and a follower that lags further gets a snapshot of a similar size.
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, 16);
        return properties;
    }

    private static TimeDuration convertDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
