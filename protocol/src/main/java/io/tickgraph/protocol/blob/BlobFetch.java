package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.BlobRef;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one blob through a window of chunk requests. It is active while it has a source. A timeout or refusal makes it
 * inactive, and the next activation resumes at the first missing chunk.
 */
final class BlobFetch {
    static final int WINDOW_CHUNKS = 8;
    private static final long CHUNK_BYTES = BlobMessage.Chunk.SIZE_BYTES;

    private static final long MIN_RESTART_DELAY_NANOS = MILLISECONDS.toNanos(100);
    private static final long MAX_RESTART_DELAY_NANOS = SECONDS.toNanos(4);

    private final Environment environment;
    private final FetchStorage storage;
    private final BlobRef blob;
    private final SourceMonitor monitor;
    private final SourceSelector sources = new SourceSelector();
    private final Set<String> contributingAddresses = new LinkedHashSet<>();
    private ChunkAssembler assembler;
    private @Nullable String sourceAddress;
    private ChunkAssembler.@Nullable Pacing pacing;
    private int windowChunks;
    private long requestedBytes;
    private long waitingSinceNanos;
    private long restartAtNanos;
    private long restartDelayNanos;
    private boolean hasDiskFailed;

    /** How much of the blob had been written at the last failure of the disk. */
    private long failedOffset;

    BlobFetch(Environment environment, FetchStorage storage, BlobRef blob, SourceMonitor monitor) {
        this.environment = environment;
        this.storage = storage;
        this.blob = blob;
        this.monitor = monitor;
        restartAtNanos = environment.getNanos();
        assembler = new ChunkAssembler(environment, storage, blob, this::handleAssemblerEvent);
    }

    void setPacing(ChunkAssembler.Pacing fetchPacing) {
        pacing = fetchPacing;
    }

    BlobRef getBlob() {
        return blob;
    }

    SourceSelector getSources() {
        return sources;
    }

    boolean isActive() {
        return sourceAddress != null;
    }

    boolean usesSource(String address) {
        return address.equals(sourceAddress);
    }

    boolean hasDiskFailed() {
        return hasDiskFailed;
    }

    /** Returns why this process makes no progress with the fetch, or an empty string. */
    String getError() {
        if (hasDiskFailed && assembler.getWrittenBytes() <= failedOffset) {
            return "the disk fails to store it";
        }
        List<String> addresses = sources.getAddresses();
        return !addresses.isEmpty() && addresses.stream().allMatch(monitor::isUnreachable)
                ? "none of its holders answers (" + String.join(", ", addresses) + ")"
                : "";
    }

    /** Selects a source, if one is available, and requests one chunk. The window opens when the source answers. */
    void activateSource(Predicate<String> isSourceInUse) {
        long nowNanos = environment.getNanos();
        if (nowNanos - restartAtNanos < 0) {
            return;
        }
        if (blob.sizeBytes() == 0) {
            assembler.startNextTask();
            return;
        }
        sourceAddress = sources.selectSource(
                        nowNanos,
                        monitor::pollAvailability,
                        address -> monitor.hasSpareCapacity(address) || !isSourceInUse.test(address))
                .orElse(null);
        windowChunks = 1;
        requestedBytes = assembler.getContiguousBytes();
        requestChunks();
    }

    void cancel() {
        sourceAddress = null;
        assembler.cancel();
    }

    /** Accepts a missing chunk from any source, and returns whether this fetch has never received it before. */
    boolean handleChunk(String address, BlobMessage.Chunk chunk) {
        long offset = chunk.offset();
        long roundTripNanos = environment.getNanos() - chunk.requestNanos();
        monitor.recordRoundTrip(address, roundTripNanos);
        if (assembler.containsChunk(offset)
                || offset >= getWindowEndOffset(WINDOW_CHUNKS)
                || offset % CHUNK_BYTES != 0
                || chunk.content().length != BlobMessage.Chunk.getSizeBytes(blob, offset)) {
            return false;
        }
        waitingSinceNanos = environment.getNanos();
        contributingAddresses.add(address);
        if (address.equals(sourceAddress)) {
            windowChunks = Math.clamp(windowChunks + (monitor.hasSpareCapacity(address) ? 1L : -1L), 1, WINDOW_CHUNKS);
        }
        assembler.setPacing(pacing);
        assembler.addChunk(offset, chunk.content());
        requestChunks();
        return restartDelayNanos == 0;
    }

    void handleRefusal(String address, boolean isBusy) {
        if (address.equals(sourceAddress)) {
            sources.recordRefusal(address, isBusy, environment.getNanos());
            sourceAddress = null;
        }
    }

    void checkTimeout() {
        long nowNanos = environment.getNanos();
        if (sourceAddress != null
                && isAwaitingChunk()
                && nowNanos - waitingSinceNanos > monitor.getTimeoutNanos(sourceAddress)) {
            monitor.recordTimeout(sourceAddress);
            sources.rotateSources();
            sourceAddress = null;
        }
    }

    private boolean isAwaitingChunk() {
        return assembler.getContiguousBytes() < Math.min(requestedBytes, blob.sizeBytes());
    }

    /** The window starts at the written offset, so a slow disk limits the requests and the memory. */
    private long getWindowEndOffset(int chunkCount) {
        return Math.min(blob.sizeBytes(), assembler.getWrittenBytes() + chunkCount * CHUNK_BYTES);
    }

    private void requestChunks() {
        if (sourceAddress == null) {
            return;
        }
        long nowNanos = environment.getNanos();
        if (!isAwaitingChunk()) {
            waitingSinceNanos = nowNanos;
        }
        for (; requestedBytes < getWindowEndOffset(windowChunks); requestedBytes += CHUNK_BYTES) {
            if (!assembler.containsChunk(requestedBytes)) {
                environment.send(sourceAddress, new BlobMessage.ChunkRequest(blob, requestedBytes, nowNanos));
            }
        }
    }

    private void handleAssemblerEvent(ChunkAssembler.Event event) {
        switch (event) {
            case CHUNKS_WRITTEN -> requestChunks();
            case HASH_MISMATCH -> {
                contributingAddresses.forEach(address -> environment.send(address, new BlobMessage.HashMismatch(blob)));
                sources.rotateSources();
                scheduleRestart();
            }
            case DISK_FAILED -> {
                hasDiskFailed = true;
                failedOffset = assembler.getWrittenBytes();
                scheduleRestart();
            }
        }
    }

    private void scheduleRestart() {
        sourceAddress = null;
        contributingAddresses.clear();
        restartDelayNanos = Math.clamp(2 * restartDelayNanos, MIN_RESTART_DELAY_NANOS, MAX_RESTART_DELAY_NANOS);
        restartAtNanos = environment.getNanos() + restartDelayNanos;
        assembler = new ChunkAssembler(environment, storage, blob, this::handleAssemblerEvent);
    }
}
