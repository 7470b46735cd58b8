package io.tickgraph.protocol.run.tick;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.VerifiedTicks;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Limits the commits of a run with {@code verify = "standby"} to the ticks that its standbys have reproduced. A shard
 * without a standby, or whose {@link StandbyWait} has timed out, commits after one execution. See journal/default-standbys.md.
 */
public final class StandbyRule {
    private static final long MIN_TIMEOUT_NANOS = 10 * SECOND_NANOS;

    /** A standby starts a tick when its primary has finished it, and shares its cores with other executors. */
    private static final int TICK_TIME_FACTOR = 4;

    /** A longer interval between two calls is a pause of the run or of the coordinator, and no delay by a standby. */
    private static final long MAX_ELAPSED_NANOS = SECOND_NANOS;

    private final TickWindow window;
    private final CommitRule commitRule;
    private final Consumer<String> recordEvent;
    private final Map<Integer, StandbyWait> waitsByShard = new HashMap<>();

    /** The shards whose last committed position was executed once, or may have been under an earlier coordinator. */
    private final BitSet unverifiedShards = new BitSet();

    private BitSet awaitedShards = new BitSet();
    private long lastCallNanos;

    /** A commit may end at {@code lastTick}. Two machines have executed its first {@code verifiedTickCount} ticks. */
    public record Limit(int lastTick, int verifiedTickCount) {}

    /**
     * {@code recordEvent} takes a description whenever commits begin or cease to include ticks that were executed once. The
     * last such event among {@code earlierEvents} tells which held under the previous coordinator.
     */
    public StandbyRule(
            TickWindow window,
            CommitRule commitRule,
            List<RunEvent> earlierEvents,
            Consumer<String> recordEvent,
            long nowNanos) {
        this.window = window;
        this.commitRule = commitRule;
        this.recordEvent = recordEvent;
        lastCallNanos = nowNanos;
        unverifiedShards.set(0, window.getCommitted().shards().size(), VerifiedTicks.endsUnverified(earlierEvents));
    }

    /** Sets the shards that have an executor on a second machine. */
    public void setAwaitedShards(BitSet shards) {
        awaitedShards = shards;
    }

    /** Returns the limit of a commit that {@link CommitRule} allows up to {@code durableTick}. The caller must propose it. */
    public Limit limitCommit(
            int durableTick, IntFunction<List<CommitRule.Confirmation>> confirmationsOfShard, long nowNanos) {
        long elapsedNanos = Math.min(nowNanos - lastCallNanos, MAX_ELAPSED_NANOS);
        lastCallNanos = nowNanos;
        long timeoutNanos = MIN_TIMEOUT_NANOS + TICK_TIME_FACTOR * findMaxComputeNanos();
        var secondTicks = new int[window.getCommitted().shards().size()];
        int lastTick = durableTick;
        int verifiedTick = durableTick;
        for (int shard = 0; shard < secondTicks.length; shard++) {
            int committedTick = window.getCommitted().getPosition(shard).tick();
            secondTicks[shard] = commitRule.findTwiceExecutedTick(shard, confirmationsOfShard.apply(shard));
            verifiedTick = window.getLastCoveredTick(shard, Math.max(committedTick, secondTicks[shard]), verifiedTick);
            if (awaitedShards.get(shard) && isInCommit(shard, durableTick)) {
                int limitTick = waitsByShard
                        .computeIfAbsent(shard, _ -> new StandbyWait())
                        .findLimitTick(committedTick, secondTicks[shard], elapsedNanos, timeoutNanos);
                lastTick = window.getLastCoveredTick(shard, limitTick, lastTick);
            } else if (secondTicks[shard] >= committedTick) {
                waitsByShard.remove(shard);
            }
        }
        if (lastTick > window.getCommitted().tick()) {
            recordUnverifiedShards(lastTick, secondTicks);
        }
        return new Limit(
                lastTick,
                Math.min(lastTick, verifiedTick) - window.getCommitted().tick());
    }

    /** Returns whether the shard has executed an uncommitted tick up to {@code lastTick}. */
    private boolean isInCommit(int shard, int lastTick) {
        return window.getFrontierAt(lastTick).getPosition(shard).tick()
                > window.getCommitted().getPosition(shard).tick();
    }

    private long findMaxComputeNanos() {
        return window.getTicks().stream()
                .mapToLong(tick -> tick.timings().computeNanos())
                .max()
                .orElse(0);
    }

    private void recordUnverifiedShards(int lastTick, int[] secondTicks) {
        boolean wasVerified = unverifiedShards.isEmpty();
        for (int shard = 0; shard < secondTicks.length; shard++) {
            int positionTick = window.getFrontierAt(lastTick).getPosition(shard).tick();
            if (awaitedShards.get(shard) && secondTicks[shard] >= positionTick) {
                unverifiedShards.clear(shard);
            } else if (isInCommit(shard, lastTick) && secondTicks[shard] < positionTick) {
                unverifiedShards.set(shard);
            }
        }
        if (wasVerified && !unverifiedShards.isEmpty()) {
            int shard = unverifiedShards.nextSetBit(0);
            recordEvent.accept(VerifiedTicks.UNVERIFIED_PREFIX + ", because shard " + shard
                    + (awaitedShards.get(shard)
                            ? " has a standby that has not caught up"
                            : " has no standby; one needs spare memory on a second machine"));
        } else if (!wasVerified && unverifiedShards.isEmpty()) {
            recordEvent.accept("Standbys execute every tick before its commit again");
        }
    }
}
