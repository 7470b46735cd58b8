package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.DeltaFile;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the checkpoints that sources offer, within the byte budget. Replicas that cannot follow the log go first. The
 * refresh of a heavy replica is throttled further, because its network traffic slows every tick.
 */
final class CheckpointDownloader {
    private static final int CHUNK_BYTES = 512 << 10;
    private static final int THROTTLED_CHUNK_BYTES = 128 << 10;

    /** The refresh of a heavy shard gets 1/16 of the budget up to the log limit, and all of it at twice that limit. */
    private static final int THROTTLE_EXPONENT = 4;

    /** Well below the lease of {@link CheckpointServer}. */
    private static final long MAX_THROTTLE_NANOS = 500 * MILLISECOND_NANOS;

    /** Later downloads of one repair are not throttled, because the source truncates its log faster than they finish. */
    private static final int MAX_THROTTLED_REPAIR_DOWNLOADS = 2;

    private static final int MAX_CONCURRENT_DOWNLOADS = 4;

    /** Larger downloads run one at a time: they share the budget anyway, and each needs disk for a second copy. */
    private static final long MAX_CONCURRENT_BYTES = 512L << 20;

    private static final long REQUEST_TIMEOUT_NANOS = 700 * MILLISECOND_NANOS;
    private static final int MAX_ATTEMPTS = 5;

    private final RunContext context;
    private final ReplicaStore store;
    private final IntFunction<@Nullable LoadedShard> executors;
    private final Map<Integer, Download> waiting = new LinkedHashMap<>();
    private final Map<Integer, Download> running = new TreeMap<>();

    /** For each shard, the downloads that have started since its last refresh. */
    private final Map<Integer, Integer> repairDownloadCounts = new TreeMap<>();

    private static final class Download {
        final String address;
        final PeerMessage.CheckpointOffer offer;
        final String path;

        @Nullable
        DiskFile file;

        /** Whether the replica has the base, so that the download starts after it. */
        boolean isDelta;

        long offset;
        long unsyncedBytes;
        long chunkStartNanos;
        boolean isInTask;
        boolean isCancelled;

        Download(String address, PeerMessage.CheckpointOffer offer, String path) {
            this.address = address;
            this.offer = offer;
            this.path = path;
        }
    }

    CheckpointDownloader(RunContext context, ReplicaStore store, IntFunction<@Nullable LoadedShard> executors) {
        this.context = context;
        this.store = store;
        this.executors = executors;
    }

    void handleOffer(String address, PeerMessage.CheckpointOffer offer) {
        Download current = running.get(offer.shard());
        var download = new Download(address, offer, store.createTemporaryPath());
        if (!isUseful(download) || !isFromSource(download) || (current != null && !isSuperseded(current, offer))) {
            return;
        }
        if (current != null) {
            cancelDownload(current);
        }
        waiting.put(offer.shard(), download);
        startDownloads();
    }

    void handlePlacement() {
        List.copyOf(running.values()).stream()
                .filter(download -> !isUseful(download))
                .forEach(this::cancelDownload);
        startDownloads();
    }

    boolean hasDownload(int shard) {
        return waiting.containsKey(shard) || running.containsKey(shard);
    }

    List<DiskFile> getOpenFiles() {
        return running.values().stream()
                .map(download -> download.file)
                .filter(Objects::nonNull)
                .toList();
    }

    private boolean isUseful(Download download) {
        int shard = download.offer.shard();
        int tick = download.offer.position().tick();
        LoadedShard executor = executors.apply(shard);
        boolean checkpointsItself =
                context.placement.hasRole(shard, Role.STANDBY) && executor != null && executor.position.tick() >= tick;
        return context.placement.isMember(shard)
                && (isFromSource(download)
                        || (download.file != null
                                && isRefresh(download)
                                && context.placement.hasMemberAt(shard, download.address)))
                && tick > store.getReplica(shard).checkpoint.tick()
                && !checkpointsItself;
    }

    private boolean isFromSource(Download download) {
        return download.address.equals(context.placement.findRemoteSource(download.offer.shard()));
    }

    /** Returns whether the replica already has the offered position, so that the download only shortens its log. */
    private boolean isRefresh(Download download) {
        return store.getReplica(download.offer.shard()).contains(download.offer.position());
    }

    /** A refresh from a former source continues, or frequent takeovers would let the log grow without bound. */
    private boolean isSuperseded(Download download, PeerMessage.CheckpointOffer offer) {
        return isFromSource(download)
                && download.offer.position().tick() < offer.position().tick();
    }

    private void startDownloads() {
        waiting.values().removeIf(download -> !isUseful(download));
        for (Download next : waiting.values().stream()
                .sorted(Comparator.comparing(this::isRefresh))
                .toList()) {
            if (!canStart(next)) {
                continue;
            }
            waiting.remove(next.offer.shard());
            running.put(next.offer.shard(), next);
            if (isRefresh(next)) {
                repairDownloadCounts.remove(next.offer.shard());
            } else {
                repairDownloadCounts.merge(next.offer.shard(), 1, Integer::sum);
            }
            CheckpointLayout.Base base = next.offer.layout().base();
            next.isDelta = next.offer.layout().hasDelta()
                    && store.getReplica(next.offer.shard()).hasBase(base);
            next.offset = next.isDelta ? base.sizeBytes() : 0;
            reserveNextChunk(next);
        }
    }

    /** Refreshes of heavy shards run one at a time, and never delay the others. */
    private boolean canStart(Download download) {
        boolean isHeavyRefresh = isHeavyRefresh(download);
        LongSummaryStatistics sizes = running.values().stream()
                .filter(other -> isHeavyRefresh(other) == isHeavyRefresh)
                .mapToLong(other -> other.offer.layout().sizeBytes())
                .summaryStatistics();
        return sizes.getCount() < (isHeavyRefresh ? 1 : MAX_CONCURRENT_DOWNLOADS)
                && sizes.getSum() < MAX_CONCURRENT_BYTES;
    }

    private boolean isHeavyRefresh(Download download) {
        return context.spec.isHeavy(download.offer.shard()) && isRefresh(download);
    }

    /** Returns the delay between two chunks. The longest log decides, since its refresh may be waiting for this one. */
    private long computeRefreshDelayNanos(Download download) {
        double logFraction = Stream.concat(
                        Stream.of(download), waiting.values().stream().filter(this::isHeavyRefresh))
                .mapToInt(other -> other.offer.shard())
                .mapToDouble(shard -> store.getReplica(shard).logBytes / context.computeLogLimitBytes(shard))
                .reduce(Math.max(1, 2 * store.computeLogFillFraction()), Math::max);
        double slowdown = Math.pow(2 / logFraction, THROTTLE_EXPONENT);
        long chunkNanos = context.worker.checkpointBudget.computeDurationNanos(THROTTLED_CHUNK_BYTES);
        return Math.clamp((long) ((slowdown - 1) * (double) chunkNanos), 0, MAX_THROTTLE_NANOS);
    }

    private long computeChunkDelayNanos(Download download) {
        int shard = download.offer.shard();
        if (isHeavyRefresh(download)) {
            return computeRefreshDelayNanos(download);
        }
        if (repairDownloadCounts.getOrDefault(shard, 0) > MAX_THROTTLED_REPAIR_DOWNLOADS) {
            return 0;
        }
        long delayNanos = RepairThrottle.computeDelayNanos(
                context, shard, THROTTLED_CHUNK_BYTES, download.offer.layout().sizeBytes());
        // Small chunks cannot fill the budget, so a file that needs a quarter of it is not throttled.
        return delayNanos > 4 * context.worker.checkpointBudget.computeDurationNanos(THROTTLED_CHUNK_BYTES)
                ? delayNanos
                : 0;
    }

    private void continueDownload(Download download) {
        long delayNanos = computeChunkDelayNanos(download);
        if (!isHeavyRefresh(download)) {
            delayNanos -= context.scope.getNanos() - download.chunkStartNanos;
        }
        if (delayNanos > 0) {
            context.scope.schedule(delayNanos, () -> reserveNextChunk(download));
        } else {
            reserveNextChunk(download);
        }
    }

    private void reserveNextChunk(Download download) {
        PeerMessage.CheckpointOffer offer = download.offer;
        download.chunkStartNanos = context.scope.getNanos();
        int sizeBytes = (int) Math.min(
                computeChunkDelayNanos(download) > 0 ? THROTTLED_CHUNK_BYTES : CHUNK_BYTES,
                offer.layout().sizeBytes() - download.offset);
        var request = new PeerMessage.ChunkRequest(
                context.generation, offer.shard(), offer.position(), download.offset, sizeBytes);
        long delayNanos = context.worker.checkpointBudget.reserveBytes(sizeBytes, context.scope.getNanos());
        context.scope.schedule(delayNanos, () -> requestChunk(download, request, 0));
    }

    private void requestChunk(Download download, PeerMessage.ChunkRequest request, int attemptCount) {
        if (download.isCancelled || download.offset != request.offset()) {
            return;
        }
        if (attemptCount == MAX_ATTEMPTS) {
            cancelDownload(download);
            startDownloads();
            return;
        }
        context.scope.send(download.address, request);
        context.scope.schedule(REQUEST_TIMEOUT_NANOS, () -> requestChunk(download, request, attemptCount + 1));
    }

    void handleChunk(String address, PeerMessage.Chunk chunk) {
        Download download = running.get(chunk.shard());
        if (download == null
                || download.isInTask
                || !download.address.equals(address)
                || !download.offer.position().equals(chunk.position())
                || download.offset != chunk.offset()) {
            return;
        }
        download.offset += chunk.data().length;
        download.isInTask = true;
        boolean isLast = download.offset >= download.offer.layout().sizeBytes();
        context.scope.submit(
                Environment.Lane.DISK,
                () -> storeChunk(download, chunk, isLast),
                isIntact -> {
                    download.isInTask = false;
                    if (download.isCancelled || !isIntact || (!isLast && !isUseful(download))) {
                        cancelDownload(download);
                    } else if (isLast) {
                        running.remove(chunk.shard());
                        context.worker.closeResources(List.of(Objects.requireNonNull(download.file)), () -> {});
                        store.installCheckpoint(
                                chunk.shard(),
                                download.path,
                                chunk.position(),
                                download.offer.layout(),
                                download.isDelta);
                    } else {
                        continueDownload(download);
                    }
                    startDownloads();
                },
                failure -> {
                    download.isInTask = false;
                    context.reportStorageError(failure);
                    cancelDownload(download);
                    startDownloads();
                });
    }

    /** Returns false if the completed file is not the offered checkpoint. Runs in a task. */
    private boolean storeChunk(Download download, PeerMessage.Chunk chunk, boolean isLast) throws IOException {
        DiskFile file = download.file;
        if (file == null) {
            file = context.worker.disk.createFile(download.path);
            download.file = file;
        }
        file.appendBytes(ByteBuffer.wrap(chunk.data()));
        context.worker.checkpointBudget.recordWrite(chunk.data().length);
        download.unsyncedBytes += chunk.data().length;
        if (isLast || download.unsyncedBytes >= CheckpointOutput.SYNC_INTERVAL_BYTES) {
            file.syncContent();
            download.unsyncedBytes = 0;
        }
        return !isLast || matchesOffer(file, download.offer, download.isDelta);
    }

    private boolean matchesOffer(DiskFile file, PeerMessage.CheckpointOffer offer, boolean isDelta) {
        try {
            if (isDelta) {
                DeltaFile delta = DeltaFile.openSeparate(file);
                return delta.layout().equals(offer.layout())
                        && delta.verifyBlocks(context.runKey, offer.shard()).equals(offer.position());
            }
            var checkpoint = new StoredCheckpoint(file, null);
            return checkpoint.getLayout().equals(offer.layout())
                    && checkpoint.verifyBlocks(context.runKey, offer.shard()).equals(offer.position());
        } catch (IOException _) {
            return false;
        }
    }

    private void cancelDownload(Download download) {
        download.isCancelled = true;
        running.remove(download.offer.shard(), download);
        if (!download.isInTask && download.file != null) {
            context.discardFile(download.path, download.file);
        }
    }
}
