package io.tickgraph.protocol.state;

/**
 * What the scheduler remembers about a run.
 *
 * @param overtakenRunId the waiting run ahead of which this one was backfilled, and which may pre-empt it; otherwise 0
 * @param minDiskBytes the least reservation for one copy, once the run has exceeded its estimate
 */
public record Admission(long overtakenRunId, long minDiskBytes) {
    public static final Admission NONE = new Admission(0, 0);
}
