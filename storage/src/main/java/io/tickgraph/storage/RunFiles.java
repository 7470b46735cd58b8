package io.tickgraph.storage;

import io.tickgraph.api.Hashing;

/** The names and the identity of a run's files in a worker's data directory. */
public final class RunFiles {
    public static final String RUNS_DIRECTORY = "runs";
    public static final String SEGMENT_PREFIX = "log-";
    public static final String CHECKPOINT_PREFIX = "checkpoint-";
    public static final String TEMPORARY_PREFIX = "temporary-";

    private RunFiles() {}

    public static String getDirectory(long runId) {
        return RUNS_DIRECTORY + "/" + runId;
    }

    public static String getCheckpointPath(long runId, int shard) {
        return getDirectory(runId) + "/" + CHECKPOINT_PREFIX + shard;
    }

    /** Returns the value that identifies the cluster and the run in every record and checkpoint. It is never 0. */
    public static long computeRunKey(long clusterId, long runId) {
        return Hashing.mix64(clusterId + runId * Hashing.GAMMA) | 1;
    }
}
