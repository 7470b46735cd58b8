package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Optional;

/**
 * The committed ticks of a run.
 *
 * @param frontier absent before tick 0, after retirement, and in a fork whose snapshot is not yet recomputed
 * @param discards the uncommitted tails that were discarded; their count is the run's generation
 * @param verifiedTickCount the number of ticks from tick 0 on that were executed twice, as far as a fork has inherited
 *     them or commits have reported them; see {@link RunRecord#getVerifiedTick}
 * @param verifiedRanges the ticks that standbys have reproduced, also after a gap; see {@link VerifiedTicks}
 */
public record Progress(
        TickHistory history,
        Optional<Frontier> frontier,
        List<Discard> discards,
        int verifiedTickCount,
        List<VerifiedTicks.Range> verifiedRanges) {
    static final Progress NONE = new Progress(TickHistory.EMPTY, Optional.empty(), List.of(), 0);

    public Progress(TickHistory history, Optional<Frontier> frontier, List<Discard> discards, int verifiedTickCount) {
        this(history, frontier, discards, verifiedTickCount, List.of());
    }

    /**
     * Log records of the ended generation are valid only up to {@code committedTick}.
     *
     * @param faultTick equals {@code committedTick} after corrupt memory, and is negative after a pre-emption
     * @param faultShard that of an unconfirmed fault; otherwise, and before format version 4, 0
     * @param machines as in {@link RunChange.DiscardTicks} or {@link RunChange.ReportFault}
     */
    public record Discard(int committedTick, int faultTick, int faultShard, List<String> machines) {
        /** Unlike -1, which earlier format versions stored, it equals no committed tick. */
        static final int PREEMPTION_TICK = -2;

        public Discard(int committedTick, int faultTick) {
            this(committedTick, faultTick, 0, List.of());
        }

        /** Returns false if the cause was corrupt memory, which has no tick that must succeed in the next attempt. */
        public boolean hasUnconfirmedFault() {
            return faultTick > committedTick;
        }
    }

    Progress withFrontier(Optional<Frontier> newFrontier) {
        return new Progress(history, newFrontier, discards, verifiedTickCount, verifiedRanges);
    }

    Progress withHistory(TickHistory newHistory) {
        return new Progress(newHistory, frontier, discards, verifiedTickCount, verifiedRanges);
    }

    Progress withDiscards(List<Discard> newDiscards) {
        return new Progress(history, frontier, newDiscards, verifiedTickCount, verifiedRanges);
    }

    Progress appendCommit(RunChange.Commit commit) {
        boolean isFullyVerified = verifiedTickCount == history.getLastTick() + 1;
        return new Progress(
                history.appendTicks(commit.ticks()),
                Optional.of(commit.frontier()),
                discards,
                verifiedTickCount + (isFullyVerified ? commit.verifiedTickCount() : 0),
                VerifiedTicks.appendCommit(verifiedRanges, commit));
    }
}
