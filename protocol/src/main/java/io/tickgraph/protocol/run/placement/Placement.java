package io.tickgraph.protocol.run.placement;

import java.util.List;
import java.util.stream.IntStream;

/** The members and roles of every shard. */
public record Placement(List<ShardAssignment> shards) {
    public static Placement createEmpty(int shardCount) {
        return new Placement(IntStream.range(0, shardCount)
                .mapToObj(ShardAssignment::createEmpty)
                .toList());
    }

    /** Returns the name of the shard's primary, or an empty string. */
    public String getPrimaryName(int shard) {
        return shards.get(shard).findPrimary().map(ShardMember::workerName).orElse("");
    }
}
