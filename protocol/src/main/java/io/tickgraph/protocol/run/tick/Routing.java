package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The available workers that have primaries.
 *
 * @param relayVersion as in {@code Order.Placement}
 */
public record Routing(int relayVersion, List<Target> targets) {
    public static final Routing EMPTY = new Routing(Order.Release.NO_RELAY, List.of());

    /** A worker, and the shards of which it is the primary, in ascending order. */
    public record Target(NodeIdentity worker, List<Integer> shards) {
        List<Integer> selectShards(IntPredicate isSelected) {
            return shards.stream().filter(isSelected::test).toList();
        }
    }
}
