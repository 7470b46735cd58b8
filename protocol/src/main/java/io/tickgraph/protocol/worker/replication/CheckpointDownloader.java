package io.tickgraph.protocol.worker.replication;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.transfer.TransferPriority;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.protocol.worker.replica.TemporaryFile;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

/** Copies the checkpoints that sources offer. Replicas that cannot follow the log go first. */
public final class CheckpointDownloader {
    private static final int CHUNK_BYTES = 512 << 10;
    private static final int THROTTLED_CHUNK_BYTES = 128 << 10;

    /** Later downloads of one repair are not throttled, because the source truncates its log faster than they finish. */
    private static final int MAX_THROTTLED_REPAIR_DOWNLOADS = 2;

    private static final int MAX_CONCURRENT_DOWNLOADS = 4;

    /** Larger downloads run one at a time: they share the budget anyway, and each needs disk for a second copy. */
    private static final long MAX_CONCURRENT_BYTES = 512L << 20;

    private static final int MAX_ATTEMPTS = 7;

    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final TransferScheduler transfers;
    private final IntUnaryOperator executorTicks;
    private final IntPredicate canTakeOver;
    private final Map<Integer, Download> downloads = new LinkedHashMap<>();

    /** Those that have left the queue, of which there are few. It may include ended ones. */
    private final List<Download> startedDownloads = new ArrayList<>();

    /** For each shard, the downloads that have started since its last refresh. */
    private final int[] repairDownloadCounts;

    /** A download alternates between {@link #REQUESTING} and {@link #STORING} until it ends. */
    private enum State {
        QUEUED,
        REQUESTING,
        STORING,
        ENDED
    }

    /** A download waits only for others of its kind. */
    private enum Kind {
        HEAVY_REFRESH,
        /** The copy of a heavy shard to its next primary. */
        HEAVY_SUCCESSION,
        OTHER
    }

    private static final class Download {
        final String address;
        final PeerMessage.CheckpointOffer offer;
        final int shard;
        final TemporaryFile file;
        State state = State.QUEUED;
        long offset;

        Download(String address, PeerMessage.CheckpointOffer offer, TemporaryFile file) {
            this.address = address;
            this.offer = offer;
            this.file = file;
            shard = offer.shard();
        }
    }

    /** {@code executorTicks} yields the tick of a shard's executor, or -1 without one. {@code canTakeOver} tests for the memory of a further primary. */
    public CheckpointDownloader(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            ReplicaStore store,
            TransferScheduler transfers,
            IntUnaryOperator executorTicks,
            IntPredicate canTakeOver) {
        this.canTakeOver = canTakeOver;
        this.environment = environment;
        this.run = run;
        this.coordinator = coordinator;
        this.store = store;
        this.transfers = transfers;
        this.executorTicks = executorTicks;
        repairDownloadCounts = new int[run.spec().getShardCount()];
    }

    public void handleOffer(String address, PeerMessage.CheckpointOffer offer) {
        var download = new Download(address, offer, store.getDirectory().createTemporaryFile());
        Download current = downloads.get(offer.shard());
        if (isUseful(download) && isFromSource(download) && (current == null || isSuperseded(current, offer))) {
            boolean freesSlot = current != null && current.state != State.QUEUED;
            if (current != null) {
                cancelDownload(current);
            }
            downloads.put(offer.shard(), download);
            // A takeover causes an offer for each of its shards, so an offer must not scan the queue.
            if (freesSlot) {
                advanceDownloads();
            } else {
                startIfAllowed(download);
            }
        }
    }

    public void handleChunk(String address, PeerMessage.Chunk chunk) {
        Download download = downloads.get(chunk.shard());
        if (download == null
                || download.state != State.REQUESTING
                || !download.address.equals(address)
                || !download.offer.position().equals(chunk.position())
                || download.offset != chunk.offset()) {
            return;
        }
        download.offset += chunk.data().length;
        download.state = State.STORING;
        boolean isLast = download.offset >= download.offer.layout().sizeBytes();
        environment.submit(
                Environment.Lane.DISK,
                () -> storeChunk(download, chunk.data(), isLast),
                isIntact -> finishChunk(download, isIntact, isLast),
                failure -> {
                    store.getDirectory().recordWriteError(failure);
                    finishChunk(download, false, isLast);
                });
    }

    /** Cancels the downloads that have become useless, and starts queued ones. */
    public void advanceDownloads() {
        downloads.values().stream().filter(download -> !isUseful(download)).forEach(this::cancelDownload);
        downloads.values().removeIf(download -> download.state == State.ENDED);
        Map<Boolean, List<Download>> downloadsByRefresh =
                downloads.values().stream().collect(Collectors.partitioningBy(this::isRefresh));
        List.of(false, true)
                .forEach(isRefresh ->
                        downloadsByRefresh.getOrDefault(isRefresh, List.of()).forEach(this::startIfAllowed));
    }

    private void startIfAllowed(Download download) {
        if (download.state == State.QUEUED && canStart(download)) {
            repairDownloadCounts[download.shard] = isRefresh(download) ? 0 : repairDownloadCounts[download.shard] + 1;
            startedDownloads.add(download);
            scheduleNextChunk(download);
        }
    }

    /** A refresh from a former source continues, or frequent takeovers would let the log grow without bound. */
    private boolean isUseful(Download download) {
        LocalPlacement placement = coordinator.getPlacement();
        int shard = download.shard;
        int tick = download.offer.position().tick();
        boolean checkpointsItself = placement.isStandby(shard) && executorTicks.applyAsInt(shard) >= tick;
        boolean isStartedRefresh = download.offset > 0 && isRefresh(download);
        return placement.isMember(shard)
                && (isFromSource(download) || (isStartedRefresh && placement.hasMemberAt(shard, download.address)))
                && tick > store.getReplica(shard).getCheckpoint().tick()
                && !checkpointsItself;
    }

    private boolean isFromSource(Download download) {
        return download.address.equals(coordinator.getPlacement().findRemoteSource(download.shard));
    }

    /** Returns whether the replica already has the offered position, so that the download only shortens its log. */
    private boolean isRefresh(Download download) {
        return store.getReplica(download.shard).contains(download.offer.position());
    }

    private boolean isHeavyRefresh(Download download) {
        return run.spec().isHeavy(download.shard) && isRefresh(download);
    }

    private boolean isSuperseded(Download download, PeerMessage.CheckpointOffer offer) {
        return download.state == State.QUEUED
                || (isFromSource(download)
                        && download.offer.position().tick() < offer.position().tick());
    }

    private Kind getKind(Download download) {
        if (isHeavyRefresh(download)) {
            return Kind.HEAVY_REFRESH;
        }
        return run.spec().isHeavy(download.shard) && coordinator.getPlacement().hasRole(download.shard, Role.SUCCESSOR)
                ? Kind.HEAVY_SUCCESSION
                : Kind.OTHER;
    }

    /** Refreshes of heavy shards run one at a time. */
    private boolean canStart(Download download) {
        Kind kind = getKind(download);
        startedDownloads.removeIf(other -> other.state == State.ENDED);
        int count = 0;
        long sizeBytes = 0;
        for (Download other : startedDownloads) {
            if (getKind(other) == kind) {
                count++;
                sizeBytes += other.offer.layout().sizeBytes();
            }
        }
        return count < (kind == Kind.HEAVY_REFRESH ? 1 : MAX_CONCURRENT_DOWNLOADS) && sizeBytes < MAX_CONCURRENT_BYTES;
    }

    private TransferPriority selectPriority(Download download) {
        if (isHeavyRefresh(download)) {
            if (downloads.values().stream().filter(this::isHeavyRefresh).anyMatch(this::shortensReplay)) {
                return TransferPriority.URGENT;
            }
            // The longest log decides, since its refresh may be waiting for this one. All logs together count as full
            // at an eighth of the free space.
            double diskFraction = 8.0
                    * (double) store.getLog().getSizeBytes()
                    / (store.getDirectory().getFreeBytes() + 1.0);
            return new TransferPriority.Refresh(downloads.values().stream()
                    .filter(this::isHeavyRefresh)
                    .mapToDouble(other -> store.computeLogFraction(other.shard))
                    .reduce(diskFraction, Math::max));
        }
        if (isBlocking(download)) {
            return TransferPriority.BLOCKING;
        }
        return coordinator.canDeferRepair(download.shard)
                        && repairDownloadCounts[download.shard] <= MAX_THROTTLED_REPAIR_DOWNLOADS
                ? TransferPriority.Repair.createForFile(download.offer.layout().sizeBytes())
                : TransferPriority.URGENT;
    }

    /**
     * Returns whether a takeover would replay from this replica's checkpoint, or the source rebuilds the shard from its own, which
     * it cannot replace during the download.
     */
    private boolean shortensReplay(Download download) {
        return !coordinator.getPlacement().hasExecutingFollower(download.shard)
                && (canTakeOver.test(download.shard)
                        || coordinator.getDueTick() >= download.offer.position().tick());
    }

    /** While commits stop, they wait for the copy to the next primary of a heavy shard, or else for one to a second replica. */
    private boolean isBlocking(Download download) {
        return run.spec().isHeavy(download.shard)
                && !coordinator.canDeferRepair(download.shard)
                && (getKind(download) == Kind.HEAVY_SUCCESSION
                        || startedDownloads.stream()
                                .noneMatch(other ->
                                        other.state != State.ENDED && getKind(other) == Kind.HEAVY_SUCCESSION));
    }

    private void scheduleNextChunk(Download download) {
        download.state = State.REQUESTING;
        TransferPriority priority = selectPriority(download);
        int sizeBytes = (int) Math.min(
                transfers.isThrottled(priority) ? THROTTLED_CHUNK_BYTES : CHUNK_BYTES,
                download.offer.layout().sizeBytes() - download.offset);
        var request = new PeerMessage.ChunkRequest(
                run.generation(), download.shard, download.offer.position(), download.offset, sizeBytes);
        transfers.scheduleChunk(environment, priority, sizeBytes, () -> requestChunk(download, request, 0));
    }

    private void requestChunk(Download download, PeerMessage.ChunkRequest request, int attemptCount) {
        if (download.state != State.REQUESTING || download.offset != request.offset()) {
            return;
        }
        if (attemptCount == MAX_ATTEMPTS) {
            cancelDownload(download);
            advanceDownloads();
        } else {
            environment.send(download.address, request);
            environment.schedule(
                    environment.getSettings().worker().getPeerTimeoutNanos(),
                    () -> requestChunk(download, request, attemptCount + 1));
        }
    }

    /** Returns false if the completed file is not the offered checkpoint. Runs in a task. */
    private boolean storeChunk(Download download, byte[] data, boolean isLast) throws IOException {
        download.file.write(data);
        transfers.recordWrite(data.length);
        if (!isLast) {
            return true;
        }
        DiskFile file = download.file.getFile();
        file.syncContent();
        PeerMessage.CheckpointOffer offer = download.offer;
        try {
            var checkpoint = new StoredCheckpoint(file);
            return checkpoint.getLayout().equals(offer.layout())
                    && checkpoint.verifyBlocks(run.runKey(), offer.shard()).equals(offer.position());
        } catch (IOException _) {
            return false;
        }
    }

    private void finishChunk(Download download, boolean isIntact, boolean isLast) {
        boolean isFailed = download.state == State.ENDED || !isIntact;
        download.state = State.ENDED;
        if (isFailed) {
            download.file.discardFile();
        } else if (isLast) {
            store.installCheckpoint(download.shard, download.file, download.offer.position(), download.offer.layout());
        } else {
            scheduleNextChunk(download);
        }
        advanceDownloads();
    }

    /** A file that a task is storing is discarded when that task ends. */
    private void cancelDownload(Download download) {
        if (download.state == State.REQUESTING) {
            download.file.discardFile();
        }
        download.state = State.ENDED;
    }
}
