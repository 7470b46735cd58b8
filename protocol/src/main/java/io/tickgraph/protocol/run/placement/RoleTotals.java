package io.tickgraph.protocol.run.placement;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;

/** The members of one worker and the memory of their shards, by role. A plan asks for these sums several times per shard. */
final class RoleTotals {
    private final Map<ReplicaRole, Total> totalsByRole = new EnumMap<>(ReplicaRole.class);

    record Total(int shardCount, long memoryBytes) {
        static final Total ZERO = new Total(0, 0);

        Total add(Total other) {
            return new Total(shardCount + other.shardCount, memoryBytes + other.memoryBytes);
        }
    }

    void addShard(ReplicaRole role, long memoryBytes) {
        totalsByRole.merge(role, new Total(1, memoryBytes), Total::add);
    }

    void removeShard(ReplicaRole role, long memoryBytes) {
        totalsByRole.merge(role, new Total(-1, -memoryBytes), Total::add);
    }

    Total sumRoles(Predicate<ReplicaRole> isCounted) {
        Total sum = Total.ZERO;
        for (Map.Entry<ReplicaRole, Total> entry : totalsByRole.entrySet()) {
            sum = isCounted.test(entry.getKey()) ? sum.add(entry.getValue()) : sum;
        }
        return sum;
    }
}
