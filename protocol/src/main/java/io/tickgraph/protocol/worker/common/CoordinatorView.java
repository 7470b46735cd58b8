package io.tickgraph.protocol.worker.common;

import io.tickgraph.protocol.message.Report;

/** A read-only view of what a run's coordinator last said, and the way to answer it. */
public interface CoordinatorView {
    LocalPlacement getPlacement();

    int getCommittedTick();

    /** Returns the last committed tick of {@code shard} that awaits no second execution. No checkpoint may be later. */
    int getVerifiedTick(int shard);

    /** Returns whether a committed tick of {@code shard} awaits its second execution. */
    boolean hasDeferredTicks(int shard);

    /** Returns the tick up to which heavy shards must be verified now, or -1. */
    int getDueTick();

    /** Returns the time until {@link #getDueTick} advances, unless standbys verify the deferred ticks first. */
    long getRebuildDelayNanos();

    /** Returns the tick up to which output rows may be dropped. */
    int getSealedTick();

    /** Returns the mean duration of the ticks of the last commit. */
    long getTickNanos();

    /** Returns whether copying a replica of {@code shard} would slow a run that commits without it. */
    boolean canDeferRepair(int shard);

    /** Returns whether the primary's worker must reproduce the ticks of {@code shard} with its second program. */
    boolean needsLocalReplay(int shard);

    /** Returns whether a local replay of {@code shard} also requires that one JVM executes each tick twice. */
    boolean needsRepetition(int shard);

    /** Returns whether this worker is the primary of {@code shard}, and must verify its graph copy after its ticks. */
    boolean needsGraphCheck(int shard);

    /** Returns whether no tick will be released before the next commit. */
    boolean isBarrierAwaitingCommit();

    Report.Sender getSender();

    void sendReport(Report report);

    /** Reports damage that this worker repairs by itself. */
    void reportCorruption(int shard, int tick, String detail);

    /** Reports a replay that has differed from its record, and that this worker repeats. */
    void reportDifference(int shard, int tick, String detail);

    /** Repeats {@code fault} in every later status of the run, also in later generations, unless one of an earlier tick is retained. */
    void retainFault(Report.Fault fault);
}
