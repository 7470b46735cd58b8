package io.tickgraph.protocol.transfer;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

/** How much of the budget a transfer may use. Its traffic delays every tick, so one that can wait gets less. */
public sealed interface TransferPriority {
    TransferPriority URGENT = new Urgent();

    TransferPriority BLOCKING = new Blocking();

    /** A transfer that a commit waits for. It gets the whole budget, and all others yield to it. */
    record Blocking() implements TransferPriority {}

    /** The whole budget, unless a {@link Blocking} transfer is in progress. */
    record Urgent() implements TransferPriority {}

    /** A third copy, of which {@code sizeBytes} may take {@code durationNanos}; see journal/repair-throttle.md. */
    record Repair(long sizeBytes, long durationNanos) implements TransferPriority {
        /** The most by which pacing a file prolongs a repair. */
        private static final long FILE_DURATION_NANOS = 10 * SECOND_NANOS;

        /** 10 MB/s, which takes about a tenth of a core at either end. */
        private static final long LIGHT_FILE_NANOS_PER_BYTE = 100;

        /** For the graph file of a light shard, which the next failure may need within seconds. */
        public static Repair createForLightFile(long sizeBytes) {
            return new Repair(sizeBytes, Math.min(FILE_DURATION_NANOS, LIGHT_FILE_NANOS_PER_BYTE * sizeBytes));
        }

        public static Repair createForFile(long sizeBytes) {
            return new Repair(sizeBytes, FILE_DURATION_NANOS);
        }
    }

    /** A checkpoint that only shortens a log, which is at {@code logFraction} of its limit; see journal/heavy-state.md. */
    record Refresh(double logFraction) implements TransferPriority {}
}
