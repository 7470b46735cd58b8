package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Optional;

/** Under disk pressure, drops the snapshots of finished runs that are cheap to recompute. */
final class SnapshotEviction {
    private static final long MIN_SNAPSHOT_BYTES = 16L << 20;

    /** Snapshots that would add less than this fraction to the free space are not the cause of the pressure. */
    private static final double MIN_GAIN_FRACTION = 0.1;

    private SnapshotEviction() {}

    static Optional<Command> planEviction(ClusterState state, ClusterCapacity capacity, RunTimers timers) {
        long freeBytes =
                capacity.machines.stream().mapToLong(Machine::freeDiskBytes).sum();
        // The unfinished runs should be able to double their files, and the largest waiting one to start.
        long requiredBytes = capacity.diskBytes
                - freeBytes
                + state.runs().stream()
                        .filter(run -> QueueOrder.isWaiting(run)
                                && capacity.describeExcess(run).isEmpty())
                        .mapToLong(run -> run.getSpec().estimateDiskBytes() * capacity.getCopyCount(run))
                        .max()
                        .orElse(0);
        var drops = new ArrayList<Command>();
        long droppedBytes = 0;
        for (RunRecord run : state.runs()) {
            if (freeBytes + droppedBytes < requiredBytes && isEvictable(state, run) && !timers.retainsSnapshots(run)) {
                for (Archive.Snapshot snapshot : run.archive().snapshots()) {
                    long sizeBytes = snapshot.shards().stream()
                            .mapToLong(BlobRef::sizeBytes)
                            .sum();
                    if (sizeBytes >= MIN_SNAPSHOT_BYTES
                            && snapshot.getTick() == run.getSpec().finalTick()) {
                        drops.add(new Command.DropSnapshot(run.id(), snapshot.getTick()));
                        droppedBytes += sizeBytes * capacity.getCopyCount(run);
                    }
                }
            }
        }
        return droppedBytes > MIN_GAIN_FRACTION * freeBytes ? Optional.of(new Command.Batch(drops)) : Optional.empty();
    }

    /** A run without a traffic estimate may be from release 0.1.0, whose rules this one cannot always repeat. */
    private static boolean isEvictable(ClusterState state, RunRecord run) {
        return run.getSpec().maxTrafficBytes() > 0 && Preemption.isCheapToRecompute(run) && state.isSettled(run);
    }
}
