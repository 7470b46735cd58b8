package io.tickgraph.protocol.worker.common;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.storage.LogPosition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A placement from the point of view of one worker. Immutable. */
public final class LocalPlacement {
    public final int relayVersion;
    public final String ownAddress;

    /** The shards of which this worker is a member. */
    public final List<Integer> memberShards;

    /** The shards of each primary, by its address. Peers come in an order that differs between workers. */
    public final Map<String, int[]> shardsByPrimary;

    /** Whether only reserves compete with this worker's standbys, since the coordinator gives a shared machine none. */
    public final boolean prioritizesStandbys;

    private final @Nullable Role[] roles;
    private final @Nullable String[] successorAddresses;
    private final List<NodeIdentity> workers;
    private final List<Order.ShardPlacement> shards;
    private final int ownIndex;

    public LocalPlacement(Order.Placement placement, int ownIndex) {
        relayVersion = placement.relayVersion();
        ownAddress = placement.workers().get(ownIndex).address();
        workers = placement.workers();
        shards = placement.shards();
        roles = new Role[shards.size()];
        successorAddresses = new String[shards.size()];
        this.ownIndex = ownIndex;
        var shardsByDistance = new TreeMap<Integer, BitSet>();
        for (int shard = 0; shard < roles.length; shard++) {
            for (Order.Member member : shards.get(shard).members()) {
                if (member.workerIndex() == ownIndex) {
                    roles[shard] = member.role();
                }
                if (member.role() == Role.SUCCESSOR) {
                    successorAddresses[shard] =
                            workers.get(member.workerIndex()).address();
                } else if (member.role() == Role.PRIMARY) {
                    int distance = Math.floorMod(member.workerIndex() - ownIndex - 1, workers.size());
                    shardsByDistance
                            .computeIfAbsent(distance, _ -> new BitSet())
                            .set(shard);
                }
            }
        }
        memberShards =
                IntStream.range(0, roles.length).filter(this::isMember).boxed().toList();
        prioritizesStandbys = Arrays.asList(roles).contains(Role.RESERVE)
                && !Arrays.asList(roles).contains(Role.PRIMARY);
        var shardsByAddress = new LinkedHashMap<String, int[]>();
        shardsByPrimary = Collections.unmodifiableMap(shardsByAddress);
        shardsByDistance.forEach((distance, primaryShards) -> shardsByAddress.put(
                workers.get((ownIndex + 1 + distance) % workers.size()).address(),
                primaryShards.stream().toArray()));
    }

    /** Creates the placement in which no shard has a member. */
    public static LocalPlacement createEmpty(RunEpoch epoch, int shardCount, NodeIdentity identity) {
        var unplaced = new Order.ShardPlacement(List.of(), -1, LogPosition.INITIAL, false, Optional.empty());
        return new LocalPlacement(
                new Order.Placement(epoch, 0, 0, -1, List.of(identity), Collections.nCopies(shardCount, unplaced)), 0);
    }

    /** Returns the workers that have primaries, in the same order on every worker. */
    public List<String> listPrimaryAddresses() {
        return workers.stream()
                .map(NodeIdentity::address)
                .filter(shardsByPrimary::containsKey)
                .distinct()
                .toList();
    }

    /** Returns the run's workers that have no primary. */
    public List<String> listFollowerAddresses() {
        return workers.stream()
                .map(NodeIdentity::address)
                .filter(address -> !shardsByPrimary.containsKey(address))
                .toList();
    }

    public Order.ShardPlacement getShard(int shard) {
        return shards.get(shard);
    }

    public boolean isMember(int shard) {
        return roles[shard] != null;
    }

    public boolean hasRole(int shard, Role role) {
        return roles[shard] == role;
    }

    public boolean needsExecutor(int shard) {
        Role role = roles[shard];
        return role != null && role.hasExecutor();
    }

    /** Returns whether this worker executes one shard only, not counting audits. */
    public boolean hasSingleExecutor() {
        return memberShards.stream()
                        .filter(shard -> needsExecutor(shard) && !hasRole(shard, Role.AUDITOR))
                        .limit(2)
                        .count()
                == 1;
    }

    public boolean needsTopology(int shard) {
        return roles[shard] != Role.SUBSTITUTE;
    }

    /** Returns whether the executor of {@code shard} follows the log continuously. */
    public boolean isStandby(int shard) {
        return isOptionalStandby(shard) || roles[shard] == Role.SUCCESSOR;
    }

    /** Like {@link #isStandby}, unless the executor is about to become the primary. */
    public boolean isOptionalStandby(int shard) {
        return roles[shard] == Role.STANDBY || roles[shard] == Role.RESERVE;
    }

    /** Returns whether any member beside the primary has an executor of {@code shard}, not counting audits. */
    public boolean hasExecutingFollower(int shard) {
        return shards.get(shard).members().stream()
                .map(Order.Member::role)
                .anyMatch(role -> role.hasExecutor() && role != Role.PRIMARY && role != Role.AUDITOR);
    }

    public boolean isSource(int shard) {
        return shards.get(shard).sourceIndex() == ownIndex;
    }

    /** Returns the address of the shard's source, unless it has none or this worker is the source. */
    @Nullable
    public String findRemoteSource(int shard) {
        int sourceIndex = shards.get(shard).sourceIndex();
        return sourceIndex < 0 || sourceIndex == ownIndex
                ? null
                : workers.get(sourceIndex).address();
    }

    public @Nullable String findSuccessor(int shard) {
        return successorAddresses[shard];
    }

    public boolean hasMemberAt(int shard, String address) {
        return findRole(shard, address) != null;
    }

    public @Nullable Role findRole(int shard, String address) {
        return shards.get(shard).members().stream()
                .filter(member -> workers.get(member.workerIndex()).address().equals(address))
                .findFirst()
                .map(Order.Member::role)
                .orElse(null);
    }
}
