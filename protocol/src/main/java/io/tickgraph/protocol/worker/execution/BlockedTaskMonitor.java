package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lets the ticks before a blocked one commit. A task that does not return holds an executor whose last ticks are
 * unverified, and a thread for which the tasks of other shards wait. See journal/blocked-tasks.md.
 */
public final class BlockedTaskMonitor {
    private static final int CHECKS_PER_TIMEOUT = 6;

    /** Keeps a run whose ticks are always long from counting as blocked. */
    private static final int TICK_TIME_FACTOR = 4;

    private final Supplier<List<ShardRunner>> primaries;

    /** The standbys and local replays that a commit waits for. */
    private final Supplier<List<ShardRunner>> replays;

    private final long timeoutNanos;
    private long lastFinishedTaskCount;
    private long blockedNanos;

    /** One second executor at a time bounds the memory. */
    private boolean isVerifying;

    public BlockedTaskMonitor(
            Environment environment, Supplier<List<ShardRunner>> primaries, Supplier<List<ShardRunner>> replays) {
        this.primaries = primaries;
        this.replays = replays;
        timeoutNanos = environment.getSettings().worker().blockedTaskTimeoutNanos();
    }

    public long getCheckIntervalNanos() {
        return timeoutNanos / CHECKS_PER_TIMEOUT;
    }

    /** Called once per check interval. Counting calls excludes the time for which this process was paused. */
    public void checkPrimaries() {
        List<ShardRunner> runners = primaries.get();
        long finishedTaskCount = 0;
        long tickNanos = 0;
        int maxTick = -1;
        for (ShardRunner runner : runners) {
            finishedTaskCount += runner.getFinishedTaskCount();
            LoadedShard loaded = runner.findLoaded();
            if (loaded != null) {
                tickNanos += loaded.getLastTickNanos();
                maxTick = Math.max(maxTick, loaded.getPosition().tick());
            }
        }
        blockedNanos = finishedTaskCount == lastFinishedTaskCount ? blockedNanos + getCheckIntervalNanos() : 0;
        lastFinishedTaskCount = finishedTaskCount;
        if (blockedNanos >= timeoutNanos + TICK_TIME_FACTOR * tickNanos) {
            replays.get().forEach(runner -> runner.moveQueuedTask(-1));
            for (ShardRunner runner : runners) {
                if (!runner.moveQueuedTask(maxTick) && !isVerifying) {
                    isVerifying = runner.startSecondExecution(isVerified -> {
                        isVerifying = false;
                        blockedNanos = isVerified ? blockedNanos : 0;
                    });
                }
            }
        }
    }
}
