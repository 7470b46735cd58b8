package io.tickgraph.protocol.run.placement;

/**
 * A worker's assignment to keep a replica of one shard.
 *
 * @param firstVersion the first placement with this member. An earlier status may predate an order to delete the replica.
 */
public record ShardMember(String workerName, ReplicaRole role, long roleSinceNanos, int firstVersion) {}
