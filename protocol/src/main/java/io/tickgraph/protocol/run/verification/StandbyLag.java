package io.tickgraph.protocol.run.verification;

/**
 * How far the standbys of a run trail its primaries.
 *
 * @param tickCount the largest lag of a shard that has a standby
 * @param uncoveredShardCount the shards whose standby is absent or stalled, so that their own worker replays them
 */
public record StandbyLag(int tickCount, int uncoveredShardCount) {}
