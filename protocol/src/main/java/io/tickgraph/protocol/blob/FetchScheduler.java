package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Locates the missing blobs and keeps a bounded number of their fetches active, those of required blobs first. */
final class FetchScheduler {
    private static final int MAX_ACTIVE_FETCHES = 6;
    private static final int MAX_ACTIVE_BACKGROUND_FETCHES = 4;
    private static final long POLL_NANOS = MILLISECONDS.toNanos(25);
    private static final long LOCATE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final Environment environment;
    private final FetchStorage storage;
    private final Predicate<BlobRef> isRequired;
    private final List<String> catalogAddresses = new ArrayList<>();
    private final Map<BlobRef, BlobFetch> fetches = new LinkedHashMap<>();
    private final List<BlobFetch> activeFetches = new ArrayList<>();
    private final SourceMonitor monitor;
    private long catalogIndex;
    private long locateAtNanos;
    private long progressBytes;
    private boolean isPolling;
    private boolean isAdvanceScheduled;

    FetchScheduler(Environment environment, FetchStorage storage, Predicate<BlobRef> isRequired, long seed) {
        this.environment = environment;
        this.storage = storage;
        this.isRequired = isRequired;
        catalogIndex = seed;
        monitor = new SourceMonitor(environment);
    }

    void addCatalog(String address) {
        if (!catalogAddresses.contains(address)) {
            catalogAddresses.add(address);
        }
    }

    long getProgressBytes() {
        return progressBytes;
    }

    Optional<BlobFetch> findFetch(BlobRef blob) {
        return Optional.ofNullable(fetches.get(blob));
    }

    void startFetch(BlobRef blob) {
        if (fetches.containsKey(blob)) {
            return;
        }
        fetches.put(blob, new BlobFetch(environment, storage, blob, monitor));
        locateAtNanos = environment.getNanos();
        scheduleAdvance();
        if (!isPolling) {
            isPolling = true;
            environment.schedule(POLL_NANOS, this::pollFetches);
        }
    }

    void cancelFetch(BlobRef blob) {
        BlobFetch fetch = fetches.remove(blob);
        if (fetch != null) {
            fetch.cancel();
            scheduleAdvance();
        }
    }

    void setSources(BlobRef blob, List<String> addresses) {
        findFetch(blob).ifPresent(fetch -> fetch.getSources().setAddresses(addresses));
        scheduleAdvance();
    }

    void handleChunk(String address, BlobMessage.Chunk chunk) {
        BlobFetch fetch = fetches.get(chunk.blob());
        if (fetch != null && fetch.handleChunk(address, chunk)) {
            progressBytes += chunk.content().length;
        }
    }

    void handleProbeReply(String address) {
        monitor.recordProbeReply(address);
        scheduleAdvance();
    }

    void handleRefusal(String address, BlobMessage.ChunkRefusal refusal) {
        if (refusal.busy()) {
            // Waiting for a busy source counts as progress: any other worker would wait for it too.
            progressBytes++;
        }
        findFetch(refusal.blob()).ifPresent(fetch -> fetch.handleRefusal(address, refusal.busy()));
        scheduleAdvance();
    }

    private void pollFetches() {
        activeFetches.forEach(BlobFetch::checkTimeout);
        advanceFetches();
        isPolling = !fetches.isEmpty();
        if (isPolling) {
            environment.schedule(POLL_NANOS, this::pollFetches);
        } else {
            monitor.clear();
        }
    }

    private void scheduleAdvance() {
        if (!isAdvanceScheduled && !fetches.isEmpty()) {
            isAdvanceScheduled = true;
            environment.schedule(0, () -> {
                isAdvanceScheduled = false;
                advanceFetches();
            });
        }
    }

    private void advanceFetches() {
        for (BlobFetch fetch : activeFetches) {
            // An interrupted fetch moves to the end of the queue; see journal/blob-transfer.md.
            if (!fetch.isActive() && fetches.remove(fetch.getBlob(), fetch)) {
                fetches.put(fetch.getBlob(), fetch);
            }
        }
        activeFetches.removeIf(fetch -> !fetch.isActive());
        activateFetches(isRequired, MAX_ACTIVE_FETCHES);
        activateFetches(isRequired.negate(), MAX_ACTIVE_BACKGROUND_FETCHES);
        locateSources();
    }

    private void activateFetches(Predicate<BlobRef> filter, int maxActiveCount) {

        for (BlobFetch fetch : fetches.values()) {
            if (activeFetches.size() >= maxActiveCount) {
                break;
            }
            if (!fetch.isActive() && filter.test(fetch.getBlob())) {
                fetch.activateSource(address -> activeFetches.stream().anyMatch(active -> active.usesSource(address)));
                if (fetch.isActive()) {
                    activeFetches.add(fetch);
                }
            }
        }
    }

    private void locateSources() {
        if (environment.getNanos() - locateAtNanos < 0 || catalogAddresses.isEmpty()) {
            return;
        }
        // The sources of the other blobs arrive with each Retain, which spares the coordinators' links.
        List<BlobRef> blobs = fetches.values().stream()
                .filter(fetch -> fetch.getSources().isOutdated())
                .map(BlobFetch::getBlob)
                .filter(isRequired)
                .toList();
        if (!blobs.isEmpty()) {
            locateAtNanos = environment.getNanos() + LOCATE_INTERVAL_NANOS;
            environment.send(
                    catalogAddresses.get(Math.floorMod(catalogIndex++, catalogAddresses.size())),
                    new BlobMessage.Locate(blobs));
        }
    }
}
