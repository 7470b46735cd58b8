package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Optional;

/**
 * The committed ticks of a run.
 *
 * @param frontier absent before tick 0, after retirement, and in a fork whose snapshot is not yet recomputed
 * @param discards the uncommitted tails that were discarded; their count is the run's generation
 */
public record Progress(TickHistory history, Optional<Frontier> frontier, List<Discard> discards) {
    static final Progress NONE = new Progress(TickHistory.EMPTY, Optional.empty(), List.of());

    /** Log records of the ended generation are valid only up to {@code committedTick}. */
    public record Discard(int committedTick, int faultTick) {
        /** Returns false if the cause was corrupt memory, which has no tick that must succeed in the next attempt. */
        public boolean hasUnconfirmedFault() {
            return faultTick > committedTick;
        }
    }

    Progress withFrontier(Optional<Frontier> newFrontier) {
        return new Progress(history, newFrontier, discards);
    }
}
