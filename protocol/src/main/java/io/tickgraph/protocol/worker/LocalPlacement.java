package io.tickgraph.protocol.worker;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.storage.LogPosition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A placement from the point of view of one worker. Immutable. */
final class LocalPlacement {
    final int version;

    /** The shards of which this worker is a member. */
    final List<Integer> memberShards = new ArrayList<>();

    /** The shards of each primary, by its address. Peers come in an order that differs between workers. */
    final Map<String, int[]> shardsByPrimary = new LinkedHashMap<>();

    final RelayGrid relayGrid;

    private final @Nullable Role[] roles;
    private final List<NodeIdentity> workers;
    private final List<Order.ShardPlacement> shards;
    private final int ownIndex;

    /** Creates the placement in which no shard has a member. */
    LocalPlacement(int shardCount) {
        version = 0;
        roles = new Role[shardCount];
        workers = List.of();
        shards = Collections.nCopies(
                shardCount,
                new Order.ShardPlacement(List.of(), -1, LogPosition.INITIAL, false, false, Optional.empty()));
        ownIndex = 0;
        relayGrid = new RelayGrid(List.of(), "");
    }

    LocalPlacement(Order.Placement placement, int ownIndex) {
        version = placement.version();
        workers = placement.workers();
        shards = placement.shards();
        roles = new Role[shards.size()];
        this.ownIndex = ownIndex;
        var shardsByDistance = new TreeMap<Integer, BitSet>();
        for (int shard = 0; shard < roles.length; shard++) {
            for (Order.Member member : shards.get(shard).members()) {
                if (member.workerIndex() == ownIndex) {
                    roles[shard] = member.role();
                    memberShards.add(shard);
                }
                if (member.role() == Role.PRIMARY) {
                    int distance = Math.floorMod(member.workerIndex() - ownIndex - 1, workers.size());
                    shardsByDistance
                            .computeIfAbsent(distance, _ -> new BitSet())
                            .set(shard);
                }
            }
        }
        shardsByDistance.forEach((distance, primaryShards) -> shardsByPrimary.put(
                workers.get((ownIndex + 1 + distance) % workers.size()).address(),
                primaryShards.stream().toArray()));
        relayGrid = new RelayGrid(
                workers.stream()
                        .map(NodeIdentity::address)
                        .filter(shardsByPrimary::containsKey)
                        .distinct()
                        .toList(),
                workers.get(ownIndex).address());
    }

    Order.ShardPlacement getShard(int shard) {
        return shards.get(shard);
    }

    boolean isMember(int shard) {
        return roles[shard] != null;
    }

    boolean hasRole(int shard, Role role) {
        return roles[shard] == role;
    }

    boolean needsExecutor(int shard) {
        Role role = roles[shard];
        return role != null && role.hasExecutor();
    }

    boolean needsTopology(int shard) {
        return needsExecutor(shard) || !shards.get(shard).defersTopology();
    }

    boolean isSource(int shard) {
        return shards.get(shard).sourceIndex() == ownIndex;
    }

    /** Returns the address of the shard's source, unless it has none or this worker is the source. */
    @Nullable
    String findRemoteSource(int shard) {
        int sourceIndex = shards.get(shard).sourceIndex();
        return sourceIndex < 0 || sourceIndex == ownIndex
                ? null
                : workers.get(sourceIndex).address();
    }

    boolean hasMemberAt(int shard, String address) {
        return shards.get(shard).members().stream()
                .anyMatch(member -> workers.get(member.workerIndex()).address().equals(address));
    }
}
