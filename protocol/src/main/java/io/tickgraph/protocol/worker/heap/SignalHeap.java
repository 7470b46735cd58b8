package io.tickgraph.protocol.worker.heap;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.ExecutorLimits;
import io.tickgraph.protocol.worker.replica.RunDirectory;
import io.tickgraph.protocol.worker.replica.TemporaryFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the signals and unsealed output rows of one run within its share of the {@link HeapBudget}. From three quarters of
 * the share, it evicts durable records and spills batches or rows. Above the share, {@link TaskAdmission} starts no tick.
 * Above one and a half times the share, arriving frames and records are dropped, and fetched again later. Freeing memory
 * needs only the disk, and never a commit, a seal or another run, so the run cannot deadlock.
 *
 * <p>Only allocations are reported. As in a tracing collector, a scan of the holders finds what is still in use.
 */
public final class SignalHeap {
    private static final long MAX_SPILL_FILE_BYTES = 32L << 20;

    /** The disk stays reserved for a peak of spilled bytes for one to two of these intervals. */
    private static final long SPILL_PEAK_INTERVAL_NANOS = 60 * SECOND_NANOS;

    /** After a failed spill, the worker takes no optional standby for this long. */
    private static final long STANDBY_REFUSAL_NANOS = 60 * SECOND_NANOS;

    private static final long MIN_SEND_QUEUE_BYTES = 1L << 20;
    private static final long MAX_SEND_QUEUE_BYTES = 32L << 20;

    private final Environment environment;
    private final HeapBudget budget;
    private final long runId;
    private final RunDirectory directory;
    private final Holders holders;
    private final TaskAdmission admission = new TaskAdmission();
    private final RefusedSignals refusedSignals = new RefusedSignals();
    private final List<TemporaryFile> spillFiles = new ArrayList<>();
    private long scanNumber;
    private long scannedBytes;
    private long allocatedBytesSinceScan;
    private long shareBytes;
    private boolean isScanScheduled;
    private boolean isSpilling;
    private long standbyRefusalEndNanos;

    /** The components of a run that hold signals or rows. */
    public interface Holders {
        /** Visits every buffer in use at least once, those that are needed soonest first. */
        void visitBuffers(Consumer<SpillableBytes> visitor);

        /** Visits those of them that standbys hold. */
        void visitStandbyBuffers(Consumer<SpillableBytes> visitor);

        long countRecordBytes();

        void evictDurableRecords();

        /** Returns the size of the send queues to the run's peers. */
        long countQueuedBytes();
    }

    public SignalHeap(Environment environment, HeapBudget budget, long runId, RunDirectory directory, Holders holders) {
        this.environment = environment;
        this.budget = budget;
        this.runId = runId;
        this.directory = directory;
        this.holders = holders;
        standbyRefusalEndNanos = environment.getNanos();
        updateShare();
        environment.scheduleRepeatedly(
                environment.getSettings().worker().resendIntervalNanos() / 4, this::refreshUsage);
        environment.scheduleRepeatedly(SPILL_PEAK_INTERVAL_NANOS, () -> budget.expireSpillPeak(runId));
    }

    public TaskAdmission getAdmission() {
        return admission;
    }

    public RefusedSignals getRefusedSignals() {
        return refusedSignals;
    }

    /** Schedules a scan after every eighth of the share. */
    public void recordAllocation(long sizeBytes) {
        allocatedBytesSinceScan += sizeBytes;
        updateShare();
        if (!isScanScheduled
                && (allocatedBytesSinceScan > shareBytes / 8 || (!isSpilling && getUsedBytes() > shareBytes))) {
            isScanScheduled = true;
            environment.schedule(0, () -> {
                isScanScheduled = false;
                scanHolders();
            });
        }
    }

    /** Throws {@link SignalLimitError} for an inbox or outbox so large that its copies in transit could fill the heap. Thread-safe. */
    public void checkShardBytes(long sizeBytes) {
        long limitBytes = HeapBudget.computeMaxShardBytes(budget.getHeapBytes());
        if (sizeBytes > limitBytes) {
            throw new SignalLimitError(sizeBytes, limitBytes);
        }
    }

    /** Like {@link #checkShardBytes}, for the term of a setup round, which is copied several times. Thread-safe. */
    public void checkSetupTermBytes(long sizeBytes) {
        long limitBytes = HeapBudget.computeMaxShardBytes(budget.getHeapBytes());
        if (sizeBytes > limitBytes) {
            throw new ExecutorLostException(
                    "The samples and censuses need " + sizeBytes + " bytes per shard, but the limit on this worker is "
                            + limitBytes + ", an eighth of its heap. Declare fewer, or raise the heap.",
                    ExecutorLostException.Kind.LOCAL);
        }
    }

    /** Returns an empty reservation for one executor. Thread-safe. */
    public PinnedHeap.Reservation createPinnedReservation() {
        return budget.getPinnedHeap().createReservation(runId);
    }

    /** See {@link PinnedHeap#tryClaim}. */
    public boolean tryClaimPinnedHeap(PinnedHeap.Request request) {
        return budget.getPinnedHeap().tryClaim(runId, request);
    }

    /** See {@link PinnedHeap#tryHoldReplayBytes}. */
    public boolean tryHoldReplayHeap(long memberBytes, long replayBytes) {
        return budget.getPinnedHeap().tryHoldReplayBytes(runId, memberBytes, replayBytes);
    }

    /** See {@link PinnedHeap#updateClaim}. */
    public void updatePinnedClaim(long neededBytes) {
        budget.getPinnedHeap().updateClaim(runId, neededBytes);
    }

    /** See {@link PinnedHeap#computeLimits}. */
    public ExecutorLimits computeExecutorLimits(PinnedHeap.ExecutorSize size) {
        return budget.getPinnedHeap().computeLimits(runId, size).withLackOfSpillSpace(lacksSpillSpace());
    }

    /** Returns how many bytes the run may queue for each of its peers. Queued frames cannot be spilled, so their sum follows the share. */
    public long getSendQueueLimitBytes(int peerCount) {
        return Math.clamp(shareBytes / 2 / Math.max(1, peerCount), MIN_SEND_QUEUE_BYTES, MAX_SEND_QUEUE_BYTES);
    }

    public boolean isOverflowing() {
        return getUsedBytes() > shareBytes + shareBytes / 2;
    }

    public boolean hasSpillFiles() {
        return !spillFiles.isEmpty();
    }

    /** Returns whether a spill has failed recently, so that standbys must leave the disk to the buffers of primaries. */
    private boolean lacksSpillSpace() {
        return environment.getNanos() - standbyRefusalEndNanos < 0;
    }

    /** Runs periodically, because memory is freed and other runs take their shares without notice. */
    private void refreshUsage() {
        updateShare();
        if (getUsedBytes() > shareBytes / 4 || !spillFiles.isEmpty()) {
            scanHolders();
        }
        admission.resumeTasks();
    }

    private long getUsedBytes() {
        return scannedBytes + allocatedBytesSinceScan;
    }

    private void updateShare() {
        shareBytes = budget.updateUsage(runId, getUsedBytes());
        admission.setFreeBytes(shareBytes - getUsedBytes());
    }

    private void scanHolders() {
        scanNumber++;
        var resident = new ArrayList<SpillableBytes>();
        var spilled = new ArrayList<SpillableBytes>();
        var usedFiles = new HashSet<TemporaryFile>();
        holders.visitBuffers(buffer -> {
            if (buffer.scanNumber != scanNumber) {
                buffer.scanNumber = scanNumber;
                SpillableBytes.Location location = buffer.findLocation();
                if (location != null) {
                    spilled.add(buffer);
                    usedFiles.add(location.owner());
                } else if (buffer.getSizeBytes() > 0) {
                    resident.add(buffer);
                }
            }
        });
        spillFiles.stream().filter(file -> !usedFiles.contains(file)).forEach(TemporaryFile::discardFile);
        spillFiles.retainAll(usedFiles);
        budget.recordSpilledBytes(runId, countBytes(spilled));

        long spilledBytes = countBytes(selectBuffers(spilled, false));
        long bufferBytes = countBytes(resident);
        // A queued frame shares the array of its outbox until the run spills, so only then does it add memory.
        // The rest of the queues belongs to other runs.
        long batchBytes = bufferBytes + (spilledBytes == 0 ? 0 : Math.min(spilledBytes, holders.countQueuedBytes()));
        long spillThresholdBytes = shareBytes - shareBytes / 4;
        scannedBytes = batchBytes + holders.countRecordBytes();
        if (scannedBytes > spillThresholdBytes) {
            holders.evictDurableRecords();
            scannedBytes = batchBytes + holders.countRecordBytes();
        }
        // If records fill the share, the disk is behind, and spilling the last batches would only delay it further.
        if (scannedBytes > spillThresholdBytes && bufferBytes > shareBytes / 4 && !isSpilling) {
            spillBuffers(
                    selectLargestGroup(resident).reversed(),
                    Math.min(MAX_SPILL_FILE_BYTES, bufferBytes - shareBytes / 8));
        }
        allocatedBytesSinceScan = 0;
        updateShare();
        admission.resumeTasks();
    }

    /**
     * Groups the buffers by their lifetime, since a file stays until all of its buffers are obsolete. Rows outlive signals,
     * and a standby may be removed at any time.
     */
    private List<SpillableBytes> selectLargestGroup(List<SpillableBytes> buffers) {
        Set<SpillableBytes> standbyBuffers = collectStandbyBuffers();
        return buffers.stream().collect(Collectors.partitioningBy(standbyBuffers::contains)).values().stream()
                .flatMap(group -> Stream.of(selectBuffers(group, false), selectBuffers(group, true)))
                .max(Comparator.comparingLong(SignalHeap::countBytes))
                .orElseThrow();
    }

    private Set<SpillableBytes> collectStandbyBuffers() {
        var buffers = new HashSet<SpillableBytes>();
        holders.visitStandbyBuffers(buffers::add);
        return buffers;
    }

    /** A write error would move primaries to other disks, so it is reported only once the standbys could have yielded. */
    private void handleSpillFailure(Throwable failure) {
        if (lacksSpillSpace() || collectStandbyBuffers().isEmpty()) {
            directory.recordWriteError(failure);
        }
        standbyRefusalEndNanos = environment.getNanos() + STANDBY_REFUSAL_NANOS;
    }

    private static long countBytes(List<SpillableBytes> buffers) {
        return buffers.stream().mapToLong(SpillableBytes::getSizeBytes).sum();
    }

    private static List<SpillableBytes> selectBuffers(List<SpillableBytes> buffers, boolean holdsRows) {
        return buffers.stream()
                .filter(buffer -> buffer.holdsRows() == holdsRows)
                .toList();
    }

    private void spillBuffers(List<SpillableBytes> candidates, long targetBytes) {
        var buffers = new ArrayList<SpillableBytes>();
        for (long sizeBytes = 0;
                sizeBytes < targetBytes && buffers.size() < candidates.size();
                sizeBytes += buffers.getLast().getSizeBytes()) {
            buffers.add(candidates.get(buffers.size()));
        }
        TemporaryFile file = directory.createTemporaryFile();
        isSpilling = true;
        environment.submit(
                Environment.Lane.DISK,
                () -> {
                    var locations = new ArrayList<SpillableBytes.Location>();
                    for (SpillableBytes buffer : buffers) {
                        locations.add(buffer.appendToFile(file));
                    }
                    return locations;
                },
                locations -> {
                    for (int index = 0; index < buffers.size(); index++) {
                        buffers.get(index).releaseArray(locations.get(index));
                    }
                    spillFiles.add(file);
                    isSpilling = false;
                    scanHolders();
                },
                failure -> {
                    file.discardFile();
                    handleSpillFailure(failure);
                    environment.schedule(
                            environment.getSettings().worker().failureBackoffNanos(), () -> isSpilling = false);
                });
    }
}
