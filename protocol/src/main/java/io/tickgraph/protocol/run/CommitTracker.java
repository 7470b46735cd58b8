package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.TickTimings;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Decides which ticks may be committed: those whose reported positions are durable on all in-sync replicas of every
 * shard, and on at least the required number of machines. A replica that holds up a commit for a whole failure timeout
 * is passed over, and thereby leaves the in-sync set until it has caught up.
 */
final class CommitTracker {
    private static final long MIN_INTERVAL_NANOS = 70 * MILLISECOND_NANOS;
    private static final long MAX_INTERVAL_NANOS = 250 * MILLISECOND_NANOS;

    /** Every commit carries a frontier to every coordinator, so all runs together commit about 125 times a second. */
    private static final long INTERVAL_PER_RUN_NANOS = 8 * MILLISECOND_NANOS;

    private final Planning planning;
    private final RunLedger ledger;
    private final TickWindow window;

    /** A tick that is durable on the required machines but not on all in-sync replicas, and since when. */
    private int delayedTick = -1;

    private long delayedSinceNanos;
    private long proposalNanos;
    private int proposedTickCount;
    private long commitNanos;
    private long executorNanos;
    private long intervalNanos = MIN_INTERVAL_NANOS;

    CommitTracker(Planning planning) {
        this.planning = planning;
        ledger = planning.ledger();
        window = planning.window();
    }

    /** Returns the least time between two commits of a run whose window is not filling up. */
    long getIntervalNanos() {
        return intervalNanos;
    }

    /** Returns whether so many runs share the commit log that other changes should wait for the next commit. */
    boolean isRateLimited() {
        return intervalNanos > MIN_INTERVAL_NANOS;
    }

    void recordStatus(Report.Status status) {
        status.replicas()
                .forEach(replica -> replica.executor().ifPresent(executor -> executorNanos += executor.busyNanos()));
    }

    /** Called when no update is in flight. */
    void handleApplied() {
        commitNanos += proposedTickCount * (ledger.getNanos() - proposalNanos);
        proposedTickCount = 0;
        window.setCommittedTick(ledger.run.getCommittedTick());
    }

    /** Adds a commit to the next update if any tick is ready. Returns whether it did. */
    boolean addCommit() {
        int tick = findCommittableTick();
        if (tick <= window.getCommitted().tick()) {
            return false;
        }
        List<TickWindow.CompletedTick> ticks = window.markProposed(tick);
        proposalNanos = ledger.getNanos();
        proposedTickCount = ticks.size();
        intervalNanos = Math.clamp(
                INTERVAL_PER_RUN_NANOS * ledger.cluster.getLiveRuns().size(), MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
        long logNanos = ticks.stream()
                .mapToLong(completed -> proposalNanos - completed.completionNanos())
                .sum();
        TickTimings timings = ticks.stream()
                .map(TickWindow.CompletedTick::timings)
                .reduce(new TickTimings(0, 0, 0, 0, 0, logNanos, commitNanos, executorNanos), TickTimings::addTimings);
        commitNanos = 0;
        executorNanos = 0;
        ledger.addChange(new RunChange.Commit(
                ticks.stream().map(TickWindow.CompletedTick::summary).toList(),
                ticks.getLast().after(),
                timings));
        return true;
    }

    private int findCommittableTick() {
        int copyCount = ledger.run.submission().getRequiredCopyCount();
        int quorumTick = window.getCompleted().tick();
        int unanimousTick = quorumTick;
        for (Assignments.Shard shard : planning.assignments().shards) {
            if (quorumTick == window.getCommitted().tick()) {
                return quorumTick;
            }
            int durableTick = findTickOnMachines(shard, copyCount, member -> member.getVerifiedDurableTick(window));
            if (ledger.spec.verifiesAll()) {
                durableTick = findTickOnMachines(
                        shard, 2, member -> Math.min(member.getVerifiedDurableTick(window), member.getExecutorTick()));
            }
            if (durableTick == Integer.MIN_VALUE) {
                // Even a sleeping shard must be recoverable from the required number of machines.
                return window.getCommitted().tick();
            }
            quorumTick = window.getLastCoveredTick(shard.index, durableTick, quorumTick);
            for (Member member : shard.members) {
                int memberTick = member.getVerifiedDurableTick(window);
                if (memberTick != Integer.MIN_VALUE && !member.link.hasBadDisk) {
                    unanimousTick = window.getLastCoveredTick(shard.index, memberTick, unanimousTick);
                }
            }
        }
        long nowNanos = ledger.getNanos();
        if (unanimousTick >= delayedTick) {
            delayedTick = quorumTick;
            delayedSinceNanos = nowNanos;
        }
        return nowNanos - delayedSinceNanos > planning.links().getTimeoutNanos()
                ? quorumTick
                : Math.min(quorumTick, unanimousTick);
    }

    /** Returns the highest tick that members on {@code machineCount} (1 or 2) distinct machines have reached. */
    private static int findTickOnMachines(
            Assignments.Shard shard, int machineCount, ToIntFunction<Member> tickOfMember) {
        int highestTick = Integer.MIN_VALUE;
        int secondTick = Integer.MIN_VALUE;
        String highestMachine = "";
        for (Member member : shard.members) {
            int tick = tickOfMember.applyAsInt(member);
            if (!member.link.getMachine().equals(highestMachine)) {
                secondTick = Math.max(secondTick, Math.min(tick, highestTick));
            }
            if (tick > highestTick) {
                highestTick = tick;
                highestMachine = member.link.getMachine();
            }
        }
        return machineCount == 1 ? highestTick : secondTick;
    }
}
