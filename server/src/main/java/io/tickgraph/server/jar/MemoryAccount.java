package io.tickgraph.server.jar;

import java.util.concurrent.atomic.AtomicLong;

/** What a program and the supervisor of its successive processes tell each other about memory. Thread-safe. */
final class MemoryAccount {
    private static final int UNKNOWN_RANK = Integer.MAX_VALUE;

    /** Whether the program is that of a run's second execution. */
    final boolean isSecond;

    final AtomicLong peakBytes = new AtomicLong();

    /**
     * The processes of the lowest ranks keep their memory. A run has rank 0 only if no other run uses the memory of its
     * machine.
     */
    volatile int rank = UNKNOWN_RANK;

    MemoryAccount(boolean isSecond) {
        this.isSecond = isSecond;
    }

    boolean isMachineShared() {
        int currentRank = rank;
        return currentRank > 0 && currentRank != UNKNOWN_RANK;
    }
}
