package io.tickgraph.protocol.state;

/**
 * What the scheduler remembers about a run.
 *
 * @param overtakenRunId the waiting run ahead of which this one was backfilled, and which may pre-empt it; otherwise 0
 * @param minDiskBytes the least reservation for one copy, once the run has exceeded its estimate
 * @param minProcessBytes the least reservation for the process of its model jar on each worker, once that has not fitted
 */
public record Admission(long overtakenRunId, long minDiskBytes, long minProcessBytes) {
    public static final Admission NONE = new Admission(0, 0, 0);

    public Admission withOvertakenRunId(long value) {
        return new Admission(value, minDiskBytes, minProcessBytes);
    }
}
