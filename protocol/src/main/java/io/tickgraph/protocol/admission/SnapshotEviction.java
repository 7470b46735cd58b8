package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.SnapshotThinning;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the automatic snapshots within their share of the disks. Under disk pressure, drops them and then the final snapshots
 * of ended runs that are cheap to recompute, oldest first.
 */
record SnapshotEviction(ClusterState state, ClusterCapacity capacity, RunTimers timers) {
    /** Smaller snapshots are dropped only for a run that is already stalled. */
    private static final long MIN_SNAPSHOT_BYTES = 16L << 20;

    /** Snapshots that would add less than this fraction to the free space are not the cause of the pressure. */
    private static final double MIN_GAIN_FRACTION = 0.1;

    /** Automatic snapshots have no reservation, and get this fraction of the space that nothing else uses. */
    private static final double MAX_AUTOMATIC_FRACTION = 0.2;

    /** {@code freedBytes} counts all copies. */
    private record Candidate(Command drop, long freedBytes) {}

    /**
     * The caller must propose the result, because the timers record it.
     *
     * @param runsWithoutDisk the runs that have lacked disk for some time
     */
    Optional<Command> planEviction(List<RunRecord> runsWithoutDisk) {
        if (timers.isEvictionPending()) {
            return Optional.empty();
        }
        // Free space does not help a run that has too few working disks.
        long workingDiskCount =
                capacity.machines.stream().filter(Machine::hasWorkingDisk).count();
        List<RunRecord> stalledRuns = runsWithoutDisk.stream()
                .filter(run -> run.submission().getRequiredCopyCount() <= workingDiskCount)
                .toList();
        long freeBytes =
                capacity.machines.stream().mapToLong(Machine::freeDiskBytes).sum();
        List<Candidate> finalCandidates = state.runs().stream()
                .flatMap(run -> findFinalCandidate(run, stalledRuns.isEmpty() ? MIN_SNAPSHOT_BYTES : 0).stream())
                .toList();
        long automaticBytes =
                state.runs().stream().mapToLong(this::sumAutomaticBytes).sum();
        long evictableBytes = automaticBytes
                + finalCandidates.stream().mapToLong(Candidate::freedBytes).sum();
        long minGainBytes = (long) (MIN_GAIN_FRACTION * freeBytes);
        // The unfinished runs should be able to double their files, and the largest waiting one to start.
        long waitingBytes = state.runs().stream()
                .filter(run -> QueueOrder.isWaiting(run)
                        && capacity.describeExcess(run, evictableBytes).isEmpty())
                .mapToLong(run -> capacity.getDiskDemand(run) * capacity.getCopyCount(run))
                .max()
                .orElse(0);
        long excessBytes = capacity.diskBytes - freeBytes + waitingBytes - freeBytes;
        // A stall shows that the free space does not suffice, whatever the estimates say.
        long stalledBytes = stalledRuns.stream()
                .filter(run -> capacity.describeExcess(run, evictableBytes).isEmpty())
                .mapToLong(run -> Math.max(minGainBytes + 1, computeReplicaBytes(run)))
                .max()
                .orElse(0);
        long pressureBytes = Math.max(excessBytes, stalledBytes);
        long overBudgetBytes = automaticBytes - (long) (MAX_AUTOMATIC_FRACTION * (freeBytes + automaticBytes));
        if (pressureBytes <= 0 && overBudgetBytes <= 0) {
            return Optional.empty();
        }
        List<Candidate> candidates = Stream.concat(streamAutomaticCandidates(), finalCandidates.stream())
                .toList();
        List<Candidate> selected = selectPrefix(candidates, Math.max(pressureBytes, overBudgetBytes));
        if (selected.stream().mapToLong(Candidate::freedBytes).sum() <= minGainBytes) {
            selected = selectPrefix(candidates, overBudgetBytes);
        }
        if (selected.isEmpty()) {
            return Optional.empty();
        }
        timers.recordEviction();
        return Optional.of(
                new Command.Batch(selected.stream().map(Candidate::drop).toList()));
    }

    private static List<Candidate> selectPrefix(List<Candidate> candidates, long requiredBytes) {
        int count = 0;
        for (long freedBytes = 0; freedBytes < requiredBytes && count < candidates.size(); count++) {
            freedBytes += candidates.get(count).freedBytes();
        }
        return candidates.subList(0, count);
    }

    private long computeReplicaBytes(RunRecord run) {
        return capacity.getCopyCount(run)
                * IntStream.range(0, run.getSpec().getShardCount())
                        .mapToLong(run.getSpec()::getReplicaDiskBytes)
                        .sum();
    }

    private Optional<Candidate> findFinalCandidate(RunRecord run, long minSizeBytes) {
        return run.artifacts()
                .findSnapshot(run.getSpec().finalTick())
                .filter(snapshot -> snapshot.sumSizeBytes() >= minSizeBytes
                        && !run.getSpec().snapshotTicks().contains(snapshot.getTick())
                        && !timers.retainsSnapshots(run)
                        && state.isSettled(run)
                        && Preemption.isCheapToRecompute(run))
                .map(snapshot -> createCandidate(run, snapshot, capacity.getCopyCount(run)));
    }

    /** Ended runs come first, and older runs before newer ones. */
    private Stream<Candidate> streamAutomaticCandidates() {
        return state.runs().stream()
                .sorted(Comparator.comparing(run -> !run.lifecycle().isRetired()))
                .flatMap(run -> SnapshotThinning.listRemovals(
                                run.listAutomaticSnapshots(), listRetainedBackups(run), run.getSpec(), Long.MAX_VALUE)
                        .stream()
                        .map(snapshot -> createCandidate(run, snapshot, estimateReachableCopyCount(run))));
    }

    private long sumAutomaticBytes(RunRecord run) {
        List<Artifacts.Snapshot> retained = listRetainedBackups(run);
        return run.listAutomaticSnapshots().stream()
                .filter(snapshot -> !retained.contains(snapshot))
                .mapToLong(snapshot -> createCandidate(run, snapshot, estimateReachableCopyCount(run))
                        .freedBytes())
                .sum();
    }

    /** While most machines are absent, as after a restart, the free space of the others must not be set against all copies. */
    private double estimateReachableCopyCount(RunRecord run) {
        double poolSize =
                Math.max(capacity.machines.size(), run.activity().workerNames().size());
        return run.submission().replicaCount() * (capacity.machines.size() / poolSize);
    }

    private static List<Artifacts.Snapshot> listRetainedBackups(RunRecord run) {
        return run.lifecycle().isRetired() ? List.of() : run.artifacts().listBackups();
    }

    private static Candidate createCandidate(RunRecord run, Artifacts.Snapshot snapshot, double copyCount) {
        return new Candidate(
                new Command.DropSnapshot(run.id(), snapshot.getTick()), (long) (snapshot.sumSizeBytes() * copyCount));
    }
}
