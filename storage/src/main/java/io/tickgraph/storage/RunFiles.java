package io.tickgraph.storage;

import io.tickgraph.api.Hashing;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names and the identity of a run's files in a worker's data directory. */
public final class RunFiles {
    public static final String RUNS_DIRECTORY = "runs";
    public static final String SEGMENT_PREFIX = "log-";
    public static final String CHECKPOINT_PREFIX = "checkpoint-";
    public static final String TEMPORARY_PREFIX = "temporary-";

    private static final Pattern NAME_PREFIX = Pattern.compile("(\\d{1,9})-");

    private RunFiles() {}

    public static String getDirectory(long runId) {
        return RUNS_DIRECTORY + "/" + runId;
    }

    /** Returns the start of the names of the files that a run writes while {@code firstValidGeneration} applies. */
    public static String getNamePrefix(int firstValidGeneration) {
        return firstValidGeneration == 0 ? "" : firstValidGeneration + "-";
    }

    /** Returns the argument of {@link #getNamePrefix} for which {@code fileName} was written. */
    public static int parseGeneration(String fileName) {
        Matcher matcher = NAME_PREFIX.matcher(fileName);
        return matcher.lookingAt() ? Integer.parseInt(matcher.group(1)) : 0;
    }

    /** Returns the name of the empty file that assigns the snapshot with {@code layout} to a shard of the run with {@code runKey}. */
    public static String getSnapshotMarkerName(long runKey, int shard, CheckpointLayout layout) {
        long hash = Hashing.mix64(Hashing.mix64(runKey + layout.sizeBytes()) + layout.checksums());
        return "snapshot-" + shard + "-" + HexFormat.of().toHexDigits(hash);
    }

    /** Returns the value that identifies the cluster and the run in every record and checkpoint. It is never 0. */
    public static long computeRunKey(long clusterId, long runId) {
        return Hashing.mix64(clusterId + runId * Hashing.GAMMA) | 1;
    }
}
