package io.tickgraph.protocol.state;

/**
 * What the scheduler remembers about a run.
 *
 * @param overtakenRunId the waiting run ahead of which this one was backfilled, and which may pre-empt it; otherwise 0
 * @param minDiskBytes the least reservation for one copy, once the run has exceeded its estimate
 * @param minProcessBytes the least reservation for the process of its model jar on each worker, once that has not fitted
 * @param minMachineBytes the least reservation of each of its machines' memory, once the kernel has killed that process
 * @param hasYieldedToRecomputation whether its own export or repair has pre-empted it, so that it resumes first
 */
public record Admission(
        long overtakenRunId,
        long minDiskBytes,
        long minProcessBytes,
        long minMachineBytes,
        boolean hasYieldedToRecomputation) {
    public static final Admission NONE = new Admission(0, 0, 0, 0, false);

    /** The other methods reset this mark. */
    public Admission markYieldedToRecomputation() {
        return new Admission(overtakenRunId, minDiskBytes, minProcessBytes, minMachineBytes, true);
    }

    public Admission withOvertakenRunId(long value) {
        return new Admission(value, minDiskBytes, minProcessBytes, minMachineBytes, false);
    }

    /** Like the other methods that raise a reservation, this resets {@code overtakenRunId}. */
    public Admission raiseDiskBytes(long sizeBytes) {
        return new Admission(0, Math.max(minDiskBytes, sizeBytes), minProcessBytes, minMachineBytes, false);
    }

    public Admission raiseProcessBytes(long sizeBytes) {
        return new Admission(0, minDiskBytes, Math.max(minProcessBytes, sizeBytes), minMachineBytes, false);
    }

    public Admission raiseMachineBytes(long sizeBytes) {
        return new Admission(0, minDiskBytes, minProcessBytes, Math.max(minMachineBytes, sizeBytes), false);
    }
}
