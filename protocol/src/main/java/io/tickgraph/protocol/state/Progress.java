package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Optional;

/**
 * The committed ticks of a run.
 *
 * @param frontier absent before tick 0, after retirement, and in a fork whose snapshot is not yet recomputed
 * @param discards the uncommitted tails that were discarded; their count is the run's generation
 * @param verifiedTickCount the number of ticks from tick 0 on that were executed twice, as far as a fork has inherited
 *     them or its coordinators have reported them; see {@link RunRecord#getVerifiedTick}
 * @param verifiedRanges the ticks that two machines have executed before their commit; see {@link VerifiedTicks}
 * @param firstFormatVersion the format version under which tick 0 is executed; possibly 0 for a version up to 4
 * @param deferredTickCount the number of last committed ticks that await their second execution
 */
public record Progress(
        TickHistory history,
        Optional<Frontier> frontier,
        List<Discard> discards,
        int verifiedTickCount,
        List<VerifiedTicks.Range> verifiedRanges,
        int firstFormatVersion,
        int deferredTickCount) {
    static final Progress NONE = new Progress(TickHistory.EMPTY, Optional.empty(), List.of(), 0);

    public Progress(TickHistory history, Optional<Frontier> frontier, List<Discard> discards, int verifiedTickCount) {
        this(history, frontier, discards, verifiedTickCount, List.of(), 0, 0);
    }

    /**
     * Log records of the ended generation are valid only up to {@code committedTick}.
     *
     * @param faultTick equals {@code committedTick} after corrupt memory, and is negative after a pre-emption or an upgrade
     * @param faultShard that of an unconfirmed fault; otherwise, and before format version 4, 0
     * @param machines as in {@link RunChange.DiscardTicks} or {@link RunChange.ReportFault}
     */
    public record Discard(int committedTick, int faultTick, int faultShard, List<String> machines) {
        /** Unlike -1, which earlier format versions stored, it equals no committed tick. */
        static final int PREEMPTION_TICK = -2;

        /** Also discards all logs and checkpoints of committed ticks. */
        static final int ALL_REPLICAS_TICK = -3;

        public Discard(int committedTick, int faultTick) {
            this(committedTick, faultTick, 0, List.of());
        }

        /** Returns the earliest generation whose logs and checkpoints are valid after {@code discards}. */
        public static int findFirstValidGeneration(List<Discard> discards) {
            return discards.stream().map(Discard::faultTick).toList().lastIndexOf(ALL_REPLICAS_TICK) + 1;
        }

        /** Returns false if the cause was corrupt memory, which has no tick that must succeed in the next attempt. */
        public boolean hasUnconfirmedFault() {
            return faultTick > committedTick;
        }
    }

    Progress withFrontier(Optional<Frontier> newFrontier) {
        return new Progress(
                history,
                newFrontier,
                discards,
                verifiedTickCount,
                verifiedRanges,
                firstFormatVersion,
                deferredTickCount);
    }

    Progress withHistory(TickHistory newHistory) {
        return new Progress(
                newHistory,
                frontier,
                discards,
                verifiedTickCount,
                verifiedRanges,
                firstFormatVersion,
                deferredTickCount);
    }

    Progress withDiscards(List<Discard> newDiscards) {
        return new Progress(
                history,
                frontier,
                newDiscards,
                verifiedTickCount,
                verifiedRanges,
                firstFormatVersion,
                deferredTickCount);
    }

    Progress withFirstFormatVersion(int version) {
        return new Progress(history, frontier, discards, verifiedTickCount, verifiedRanges, version, deferredTickCount);
    }

    Progress appendCommit(RunChange.Commit commit) {
        // Before format version 5, a commit also reported its verified ticks.
        boolean extendsVerifiedTicks = !commit.awaitsVerification() && verifiedTickCount == history.getLastTick() + 1;
        return new Progress(
                history.appendTicks(commit.ticks()),
                Optional.of(commit.frontier()),
                discards,
                verifiedTickCount + (extendsVerifiedTicks ? commit.agreedTickCount() : 0),
                VerifiedTicks.appendCommit(verifiedRanges, commit),
                firstFormatVersion,
                deferredTickCount
                        + (commit.awaitsVerification() ? commit.ticks().size() : 0));
    }

    /** Returns the last committed tick that awaits no second execution, because it has had one or never gets one; or -1. */
    public int getSettledTick() {
        return history.getLastTick() - deferredTickCount;
    }

    /** Marks the deferred ticks up to {@code lastTick} as executed twice. */
    Progress verifyTicks(int lastTick) {
        int tickCount = Math.clamp((long) lastTick - getSettledTick(), 0, deferredTickCount);
        boolean hasGap = verifiedTickCount <= getSettledTick();
        return new Progress(
                history,
                frontier,
                discards,
                verifiedTickCount + (hasGap ? 0 : tickCount),
                verifiedRanges,
                firstFormatVersion,
                deferredTickCount - tickCount);
    }
}
