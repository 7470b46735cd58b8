package io.tickgraph.server.jar;

import java.util.concurrent.atomic.AtomicLong;

/** What a program and the supervisor of its successive processes tell each other about memory. Thread-safe. */
final class MemoryAccount {
    /** Whether the program is that of a run's second execution. */
    final boolean isSecond;

    final AtomicLong peakBytes = new AtomicLong();

    /** The processes of the lowest ranks keep their memory. */
    volatile int rank = Integer.MAX_VALUE;

    MemoryAccount(boolean isSecond) {
        this.isSecond = isSecond;
    }
}
