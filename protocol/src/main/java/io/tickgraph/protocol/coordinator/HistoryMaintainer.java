package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.ThrottledLogger;
import io.tickgraph.protocol.blob.BlobMessage;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.HistoryFile;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.storage.BlobRef;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Keeps the commit log small. The leader moves the histories of the oldest finished runs to blobs, and restores one when
 * a fork or recomputation needs it. Every coordinator keeps a copy of these blobs, as it does of the commit log.
 */
final class HistoryMaintainer {

    /** A larger history stays resident, because its restoration would exceed the size limit of a command. */
    private static final long MAX_FILE_BYTES = 12 << 20;

    private static final int MIN_COORDINATOR_COPY_COUNT = 3;

    /** No replication job waits for these copies; the next round finds them in the inventories. */
    private static final long NO_JOB_ID = -1;

    private final RunServices services;
    private final LocalBlobs blobs;
    private final ThrottledLogger logger;
    private final long maxResidentBytes;
    private final int requiredCopyCount;
    private Set<BlobRef> requiredBlobs = Set.of();
    private boolean isStoring;
    private boolean isRestoring;

    HistoryMaintainer(RunServices services, LocalBlobs blobs, CoordinatorSettings settings) {
        this.services = services;
        this.blobs = blobs;
        logger =
                new ThrottledLogger(LoggerFactory.getLogger(HistoryMaintainer.class), services.environment()::getNanos);
        maxResidentBytes = settings.residentHistoryBytes();
        requiredCopyCount = Math.min(
                MIN_COORDINATOR_COPY_COUNT, settings.coordinatorAddresses().size());
    }

    void maintainHistories(boolean isLeader) {
        ClusterState state = services.commitLog().getLocalState();
        Set<BlobRef> historyBlobs = Set.copyOf(state.getHistoryBlobs());
        if (!historyBlobs.equals(requiredBlobs)) {
            requiredBlobs = historyBlobs;
            blobs.requireBlobs("histories", historyBlobs, () -> {});
        }
        if (isLeader && !isRestoring) {
            restoreRequiredHistory(state);
        }
        if (isLeader && !isStoring) {
            storeOldestHistory(state);
        }
    }

    private void restoreRequiredHistory(ClusterState state) {
        state.runs().stream()
                .filter(run -> run.progress()
                        .history()
                        .findLastSegment()
                        .filter(segment -> blobs.containsBlob(segment.blob()))
                        .isPresent())
                .filter(state::needsResidentHistory)
                .findFirst()
                .ifPresent(this::restoreHistory);
    }

    /** Does nothing while the histories that could be stored are within {@code maxResidentBytes}. */
    private void storeOldestHistory(ClusterState state) {
        List<RunRecord> candidates = state.runs().stream()
                .filter(run -> run.estimateHistoryBytes() > 0 && run.estimateHistoryBytes() <= MAX_FILE_BYTES)
                .filter(run -> !run.isInternal() && !state.needsResidentHistory(run))
                .toList();
        if (candidates.stream().mapToLong(RunRecord::estimateHistoryBytes).sum() > maxResidentBytes) {
            storeHistory(candidates.getFirst(), state.sequence());
        }
    }

    private void storeHistory(RunRecord run, long readSequence) {
        isStoring = true;
        TickHistory history = run.progress().history();
        blobs.storeBlob(
                output -> output.write(new HistoryFile(history, run.activity().events()).encode()),
                blob -> services.blobs().replicateBlobs(List.of(blob), isReplicated -> {
                    if (!isReplicated || !ensureCoordinatorCopies(blob)) {
                        isStoring = false;
                        return;
                    }
                    var command = new Command.StoreHistory(
                            history.storedSegments(), new TickHistory.Segment(run.id(), blob, history.getLastTick()));
                    services.commitLog()
                            .propose(
                                    new Command.Fenced(readSequence, command, List.of(FenceKey.HISTORY_FILES)),
                                    _ -> isStoring = false);
                }),
                failure -> {
                    logger.logWarning("Cannot store the history of runId={}: {}", run.id(), failure.toString());
                    isStoring = false;
                });
    }

    /** Requests the missing copies. Returns whether the coordinators hold {@code blob} as widely as a committed entry. */
    private boolean ensureCoordinatorCopies(BlobRef blob) {
        List<String> holderNames = services.blobs().getHolderNames(blob);
        var sourceAddresses = new ArrayList<String>();
        var targetAddresses = new ArrayList<String>();
        for (ClusterMessage.CoordinatorHeartbeat heartbeat :
                services.directory().getCoordinatorHeartbeats()) {
            NodeIdentity coordinator = heartbeat.coordinator();
            (holderNames.contains(coordinator.name()) ? sourceAddresses : targetAddresses).add(coordinator.address());
        }
        var request = new BlobMessage.Retain(NO_JOB_ID, blob, sourceAddresses, false);
        targetAddresses.forEach(address -> services.environment().send(address, request));
        return targetAddresses.isEmpty() && sourceAddresses.size() >= requiredCopyCount;
    }

    private void restoreHistory(RunRecord run) {
        isRestoring = true;
        TickHistory.Segment segment = run.progress().history().findLastSegment().orElseThrow();
        Consumer<Throwable> onFailure = failure -> {
            logger.logWarning("Cannot read the history of runId={}: {}", run.id(), failure.toString());
            isRestoring = false;
        };
        blobs.invalidateVerification(segment.blob());
        blobs.mapBlob(
                segment.blob(),
                mapping -> services.environment()
                        .submit(
                                Environment.Lane.DISK,
                                () -> {
                                    try (mapping) {
                                        return HistoryFile.decode(
                                                mapping.getSegment().toArray(ValueLayout.JAVA_BYTE));
                                    }
                                },
                                content -> services.commitLog()
                                        .propose(
                                                new Command.RestoreHistory(run.id(), segment, content),
                                                _ -> isRestoring = false),
                                onFailure),
                onFailure);
    }
}
