package io.tickgraph.server.api;

import java.util.List;

/** The placement of one shard. {@code worker} is its primary executor, or empty if it has none. */
public record ShardStatus(
        int shard, String worker, List<String> replicas, boolean sleeping, int checkpointTick, int recoveryCount) {}
