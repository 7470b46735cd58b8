package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Under disk pressure, drops the final snapshots and backups of ended runs that are cheap to recompute, oldest first. */
record SnapshotEviction(ClusterState state, ClusterCapacity capacity, RunTimers timers) {
    /** Smaller snapshots are dropped only for a run that is already stalled. */
    private static final long MIN_SNAPSHOT_BYTES = 16L << 20;

    /** Snapshots that would add less than this fraction to the free space are not the cause of the pressure. */
    private static final double MIN_GAIN_FRACTION = 0.1;

    /** {@code freedBytes} counts all copies. */
    private record Candidate(Command drop, long freedBytes) {}

    /**
     * The caller must propose the result, because the timers record it.
     *
     * @param stalledRuns the runs that have lacked disk for some time
     */
    Optional<Command> planEviction(List<RunRecord> stalledRuns) {
        if (timers.isEvictionPending()) {
            return Optional.empty();
        }
        long freeBytes =
                capacity.machines.stream().mapToLong(Machine::freeDiskBytes).sum();
        List<Candidate> candidates = state.runs().stream()
                .flatMap(run -> streamCandidates(run, stalledRuns.isEmpty() ? MIN_SNAPSHOT_BYTES : 0))
                .toList();
        long evictableBytes =
                candidates.stream().mapToLong(Candidate::freedBytes).sum();
        long minGainBytes = (long) (MIN_GAIN_FRACTION * freeBytes);
        // The unfinished runs should be able to double their files, and the largest waiting one to start.
        long waitingBytes = state.runs().stream()
                .filter(run -> QueueOrder.isWaiting(run)
                        && capacity.describeExcess(run, evictableBytes).isEmpty())
                .mapToLong(run -> run.getSpec().estimateDiskBytes() * capacity.getCopyCount(run))
                .max()
                .orElse(0);
        long excessBytes = capacity.diskBytes - freeBytes + waitingBytes - freeBytes;
        // A stall shows that the free space does not suffice, whatever the estimates say.
        long stalledBytes = stalledRuns.stream()
                .filter(run -> capacity.describeExcess(run, evictableBytes).isEmpty())
                .mapToLong(run -> Math.max(minGainBytes + 1, computeReplicaBytes(run)))
                .max()
                .orElse(0);
        var drops = new ArrayList<Command>();
        long freedBytes = 0;
        for (Candidate candidate : candidates) {
            if (freedBytes < Math.max(excessBytes, stalledBytes)) {
                drops.add(candidate.drop());
                freedBytes += candidate.freedBytes();
            }
        }
        if (freedBytes <= minGainBytes) {
            return Optional.empty();
        }
        timers.recordEviction();
        return Optional.of(new Command.Batch(drops));
    }

    private long computeReplicaBytes(RunRecord run) {
        return capacity.getCopyCount(run)
                * IntStream.range(0, run.getSpec().getShardCount())
                        .mapToLong(run.getSpec()::getReplicaDiskBytes)
                        .sum();
    }

    private Stream<Candidate> streamCandidates(RunRecord run, long minSizeBytes) {
        RunSpec spec = run.getSpec();
        List<Candidate> candidates = run.archive().snapshots().stream()
                .filter(snapshot -> snapshot.getTick() == spec.finalTick()
                        || (snapshot.isBackup() && snapshot.getTick() != spec.getForkTick()))
                .filter(snapshot -> sumSizeBytes(snapshot) >= minSizeBytes)
                .map(snapshot -> new Candidate(
                        new Command.DropSnapshot(run.id(), snapshot.getTick()),
                        sumSizeBytes(snapshot) * capacity.getCopyCount(run)))
                .toList();
        boolean isEvictable = !candidates.isEmpty()
                && !timers.retainsSnapshots(run)
                && state.isSettled(run)
                && Preemption.isCheapToRecompute(run);
        return isEvictable ? candidates.stream() : Stream.empty();
    }

    private static long sumSizeBytes(Archive.Snapshot snapshot) {
        return snapshot.shards().stream().mapToLong(BlobRef::sizeBytes).sum();
    }
}
