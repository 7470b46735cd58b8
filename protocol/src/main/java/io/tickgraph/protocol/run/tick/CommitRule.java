package io.tickgraph.protocol.run.tick;

import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.LogPosition;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/**
 * Decides which ticks may be committed: those whose reported positions are durable on all in-sync replicas of every
 * shard, and on at least the required number of machines. A replica that holds up a commit for a whole failure timeout
 * is passed over, and thereby leaves the in-sync set until it has caught up.
 */
public final class CommitRule {
    public static final int NO_TICK = Integer.MIN_VALUE;

    private final TickWindow window;
    private final VerificationPolicy policy;

    private BitSet repeatedShards = new BitSet();
    private Set<String> untrustedMachines = Set.of();

    /** A tick that is durable on the required machines but not on all in-sync replicas, and since when. */
    private int delayedTick = -1;

    private long delayedSinceNanos;

    /**
     * What the current process of a member has reported since it learned of its membership.
     *
     * @param executorTick {@link Integer#MIN_VALUE} without an executor
     * @param reproducedTick the last tick that this member has verified by itself, or -1
     * @param graphVerifiedTick the last tick that it had executed before its graph copy was found intact, or -1
     * @param isAwaited false if the replica's disk is known to be slow
     */
    public record Confirmation(
            String machine,
            LogPosition durable,
            int executorTick,
            int reproducedTick,
            int graphVerifiedTick,
            boolean isAwaited) {
        private int getExecutedTick() {
            return Math.min(durable.tick(), executorTick);
        }
    }

    /**
     * {@code policy} may require that executors on two machines, or two JVMs of one member, have
     * reached a tick. An executor starts from a committed tick, so it has executed all that it has reached.
     */
    public CommitRule(TickWindow window, VerificationPolicy policy) {
        this.window = window;
        this.policy = policy;
    }

    /** Sets the shards whose standby does not suffice, because one JVM must execute each of their ticks twice. */
    public void setRepeatedShards(BitSet shards) {
        repeatedShards = shards;
    }

    /** Sets the machines whose execution of a tick does not suffice for its commit. */
    public void setUntrustedMachines(Set<String> machines) {
        untrustedMachines = machines;
    }

    /** Returns the last tick that may be committed, which is at least the committed one. */
    public int findCommittableTick(
            IntFunction<List<Confirmation>> confirmationsOfShard, int copyCount, long timeoutNanos, long nowNanos) {
        int committedTick = window.getCommitted().tick();
        int quorumTick = window.getCompleted().tick();
        int unanimousTick = quorumTick;
        for (int shard = 0; shard < window.getCommitted().shards().size(); shard++) {
            List<Confirmation> confirmations = selectVerified(shard, confirmationsOfShard.apply(shard));
            int durableTick = policy.requiresTwoMachines()
                    ? findTickOnMachines(confirmations, 2, Confirmation::getExecutedTick)
                    : findTickOnMachines(
                            confirmations,
                            copyCount,
                            replica -> replica.durable().tick());
            int positionTick = policy.checksDeterminism()
                    ? Math.min(durableTick, findReproducedTick(shard, confirmations))
                    : durableTick;
            if (!untrustedMachines.isEmpty()) {
                positionTick = Math.min(positionTick, findTrustedTick(shard, confirmations));
            }
            quorumTick = window.getLastCoveredTick(shard, positionTick, quorumTick);
            if (quorumTick == committedTick) {
                return committedTick;
            }
            for (Confirmation replica : confirmations) {
                if (replica.isAwaited()) {
                    unanimousTick =
                            window.getLastCoveredTick(shard, replica.durable().tick(), unanimousTick);
                }
            }
        }
        if (unanimousTick >= delayedTick) {
            delayedTick = quorumTick;
            delayedSinceNanos = nowNanos;
        }
        return nowNanos - delayedSinceNanos > timeoutNanos ? quorumTick : Math.min(quorumTick, unanimousTick);
    }

    /**
     * Returns the last tick of {@code shard} that is committed, or that two machines or a trusted one have executed. Roles
     * do not matter, since a log may hold the results of a former primary.
     */
    private int findTrustedTick(int shard, List<Confirmation> confirmations) {
        int tick = Math.max(
                window.getCommitted().getPosition(shard).tick(),
                findTickOnMachines(confirmations, 2, Confirmation::getExecutedTick));
        for (Confirmation replica : confirmations) {
            if (!untrustedMachines.contains(replica.machine())) {
                tick = Math.max(tick, replica.getExecutedTick());
            }
        }
        return tick;
    }

    /** Returns the last tick of {@code shard} that two JVMs have executed, which is at least its committed one. */
    private int findReproducedTick(int shard, List<Confirmation> confirmations) {
        int tick = window.getCommitted().getPosition(shard).tick();
        if (!repeatedShards.get(shard)) {
            tick = Math.max(tick, findTickOnMachines(confirmations, 2, Confirmation::getExecutedTick));
        }
        return Math.max(tick, findLocallyReproducedTick(shard, confirmations));
    }

    /** Returns the last tick of {@code shard} that executors on two machines have reached, or {@link #NO_TICK}. */
    public int findTwiceExecutedTick(int shard, List<Confirmation> confirmations) {
        return findTickOnMachines(selectVerified(shard, confirmations), 2, Confirmation::getExecutedTick);
    }

    /** Returns the last tick of {@code shard} that a trusted member has verified by itself, or {@link #NO_TICK}. */
    public int findLocallyReproducedTick(int shard, List<Confirmation> confirmations) {
        int tick = NO_TICK;
        for (Confirmation replica : confirmations) {
            if (replica.reproducedTick() >= 0
                    && !untrustedMachines.contains(replica.machine())
                    && window.contains(shard, replica.durable())) {
                tick = Math.max(tick, Math.min(replica.durable().tick(), replica.reproducedTick()));
            }
        }
        return tick;
    }

    /** Returns the last tick of {@code shard} that a member has executed from an intact graph copy, or {@link #NO_TICK}. */
    public int findGraphVerifiedTick(int shard, List<Confirmation> confirmations) {
        return findTickOnMachines(
                selectVerified(shard, confirmations),
                1,
                replica -> Math.min(replica.durable().tick(), replica.graphVerifiedTick()));
    }

    private List<Confirmation> selectVerified(int shard, List<Confirmation> confirmations) {
        return confirmations.stream()
                .filter(replica -> window.contains(shard, replica.durable()))
                .toList();
    }

    /**
     * Returns the highest tick that replicas on {@code machineCount} (1 or 2) distinct machines have reached. {@link
     * #NO_TICK} covers no position, so even a sleeping shard must be recoverable from that many machines.
     */
    private static int findTickOnMachines(
            List<Confirmation> confirmations, int machineCount, ToIntFunction<Confirmation> tickOfReplica) {
        int highestTick = NO_TICK;
        int secondTick = NO_TICK;
        String highestMachine = "";
        for (Confirmation replica : confirmations) {
            int tick = tickOfReplica.applyAsInt(replica);
            if (!replica.machine().equals(highestMachine)) {
                secondTick = Math.max(secondTick, Math.min(tick, highestTick));
            }
            if (tick > highestTick) {
                highestTick = tick;
                highestMachine = replica.machine();
            }
        }
        return machineCount == 1 ? highestTick : secondTick;
    }
}
