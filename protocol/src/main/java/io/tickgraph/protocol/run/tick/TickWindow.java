package io.tickgraph.protocol.run.tick;

import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.storage.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The committed frontier, and the ticks after it that have passed the barrier. */
public final class TickWindow {
    /** Keeps the counters of one commit, at most 10 bytes each, well below the size limit of a command. */
    private static final int MAX_GLOBAL_WORDS = 1 << 19;

    private static final int MAX_TICKS = 8192;

    /** Ticks go on while commits wait for a new standby; a longer window would only lengthen its backlog. See journal/reserves.md. */
    private static final int MAX_SHARD_TICKS = 1 << 17;

    /** Executors keep the records and outboxes of uncommitted ticks on the heap. */
    private static final long MAX_LOG_BYTES_PER_WORKER = 96L << 20;

    private final List<CompletedTick> ticks = new ArrayList<>();

    /** The ticks that had setup rounds, which a new coordinator repeats on executors that have executed them. */
    private final ArrayDeque<Integer> setupTicks = new ArrayDeque<>();

    private Frontier committed;
    private Frontier required;
    private long shardTickCount;
    private long logBytes;
    private long lastTickLogBytes;

    private long committedOutputBytes;

    /**
     * A tick that has passed the barrier.
     *
     * @param before the frontier from which the tick was released, with the globals after any setup rounds
     */
    record CompletedTick(
            Frontier before,
            Frontier after,
            TickSummary summary,
            long logBytes,
            long outputBytes,
            TickTimings timings,
            long completionNanos) {}

    public TickWindow(Frontier committed) {
        this.committed = committed;
        required = committed;
    }

    public Frontier getCommitted() {
        return committed;
    }

    /** Returns the frontier of the commit in flight, or else the committed one. Recovery must be able to reach it. */
    public Frontier getRequired() {
        return required;
    }

    public Frontier getCompleted() {
        return ticks.isEmpty() ? committed : ticks.getLast().after();
    }

    /** Returns the size of the output rows of the ticks committed in this epoch. */
    public long getCommittedOutputBytes() {
        return committedOutputBytes;
    }

    public long getLastTickLogBytes() {
        return lastTickLogBytes;
    }

    /** Returns the mean time from release to barrier of the uncommitted ticks, or 0 if there are none. */
    public double computeMeanTickNanos() {
        return ticks.stream()
                .mapToLong(tick -> tick.timings().sumExecutionNanos())
                .average()
                .orElse(0);
    }

    /** Returns the longest compute time of an uncommitted tick, or 0 if there are none. */
    public long findMaxComputeNanos() {
        return ticks.stream()
                .mapToLong(tick -> tick.timings().computeNanos())
                .max()
                .orElse(0);
    }

    /** Like {@link #findMaxComputeNanos}, for the shortest. It omits the replay that the tick of a takeover includes. */
    public long findMinComputeNanos() {
        return ticks.stream()
                .mapToLong(tick -> tick.timings().computeNanos())
                .min()
                .orElse(0);
    }

    List<CompletedTick> getTicks() {
        return ticks;
    }

    void addTick(CompletedTick tick) {
        if (!Arrays.equals(tick.before().globals(), getCompleted().globals())) {
            setupTicks.add(tick.after().tick());
        }
        ticks.add(tick);
        lastTickLogBytes = tick.logBytes();
        shardTickCount += tick.summary().executedShardCount();
        logBytes += tick.logBytes() + tick.outputBytes();
    }

    /** Returns the share of the window in use; no tick is released at 1 or more. */
    double getFillFraction(int workerCount) {
        int maxTickCount = Math.clamp(MAX_GLOBAL_WORDS / (committed.globals().length + 1L), 1, MAX_TICKS);
        double byteFraction =
                ticks.size() < 2 ? 0 : (double) logBytes / MAX_LOG_BYTES_PER_WORKER / Math.max(1, workerCount);
        double setupFraction = (double) setupTicks.size() / ShardExecutor.MAX_REPEATABLE_SETUP_COUNT;
        return Math.max(
                Math.max((double) ticks.size() / maxTickCount, (double) shardTickCount / MAX_SHARD_TICKS),
                Math.max(byteFraction, setupFraction));
    }

    /** Marks the ticks up to {@code lastTick} as proposed, and returns them. */
    List<CompletedTick> markProposed(int lastTick) {
        required = getFrontierAt(lastTick);
        return List.copyOf(ticks.subList(0, lastTick - committed.tick()));
    }

    /** Called when no commit is in flight. */
    void setCommittedTick(int committedTick) {
        for (CompletedTick tick : markProposed(committedTick)) {
            shardTickCount -= tick.summary().executedShardCount();
            logBytes -= tick.logBytes() + tick.outputBytes();
            committedOutputBytes += tick.outputBytes();
        }
        ticks.subList(0, committedTick - committed.tick()).clear();
        setupTicks.removeIf(tick -> tick <= committedTick);
        committed = required;
    }

    /** Returns the frontier after {@code tick}, clamped to the window. */
    public Frontier getFrontierAt(int tick) {
        int index = Math.min(tick - committed.tick(), ticks.size()) - 1;
        return index < 0 ? committed : ticks.get(index).after();
    }

    /** Returns whether {@code position} is the shard's committed position or a later one that it has reported. */
    public boolean contains(int shard, LogPosition position) {
        return getFrontierAt(position.tick()).getPosition(shard).equals(position);
    }

    /** Returns the last tick up to {@code maxTick}, and at least the committed one, that needs no later position. */
    public int getLastCoveredTick(int shard, int positionTick, int maxTick) {
        int low = committed.tick();
        int high = maxTick;
        for (int probe = high; low < high; probe = (low + high + 1) >> 1) {
            if (getFrontierAt(probe).getPosition(shard).tick() <= positionTick) {
                low = probe;
            } else {
                high = probe - 1;
            }
        }
        return low;
    }
}
