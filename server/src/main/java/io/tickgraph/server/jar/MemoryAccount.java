package io.tickgraph.server.jar;

import java.util.concurrent.atomic.AtomicLong;

/** What a program and the supervisor of its successive processes tell each other about memory. Thread-safe. */
final class MemoryAccount {
    private static final int UNKNOWN_RANK = Integer.MAX_VALUE;

    /** Whether the program is that of a run's second execution. */
    final boolean isSecond;

    final AtomicLong peakBytes = new AtomicLong();

    /**
     * The processes of the lowest ranks keep their memory. The machine's runs that have no process on this worker take the
     * first ranks.
     */
    volatile int rank = UNKNOWN_RANK;

    MemoryAccount(boolean isSecond) {
        this.isSecond = isSecond;
    }

    boolean hasPrecedingRun() {
        int currentRank = rank;
        return currentRank > 0 && currentRank != UNKNOWN_RANK;
    }
}
