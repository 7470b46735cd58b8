package io.tickgraph.protocol.blob;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static java.util.concurrent.TimeUnit.HOURS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.util.Comparator;
import java.util.Iterator;

/**
 * Hashes every local copy in the background, so that a corrupt copy that nobody reads is replaced while others are intact.
 * The hashing bypasses the store's queue, where its low priority would delay readers; the store rechecks each finding.
 */
final class BlobScrubber {
    private static final long PASS_INTERVAL_NANOS = HOURS.toNanos(6);
    private static final long BYTES_PER_SECOND = 8 << 20;

    /** Accounts for opening and seeking to a small file. */
    private static final long MIN_COST_BYTES = 128 << 10;

    private final Environment environment;
    private final BlobFiles files;
    private final BlobStore store;

    BlobScrubber(Environment environment, BlobFiles files, BlobStore store) {
        this.environment = environment;
        this.files = files;
        this.store = store;
    }

    /** Small blobs come first. They include the histories, which would otherwise wait for all graphs and snapshots. */
    void startPass() {
        scrubNextCopy(store.getBlobs().stream()
                .sorted(Comparator.comparingLong(BlobRef::sizeBytes))
                .toList()
                .iterator());
    }

    private void scrubNextCopy(Iterator<BlobRef> remainingBlobs) {
        if (!remainingBlobs.hasNext()) {
            environment.schedule(PASS_INTERVAL_NANOS, this::startPass);
            return;
        }
        BlobRef blob = remainingBlobs.next();
        environment.submit(
                Environment.Lane.BACKGROUND,
                () -> files.verifyContent(blob),
                isIntact -> finishCopy(blob, isIntact, remainingBlobs),
                _ -> finishCopy(blob, false, remainingBlobs));
    }

    private void finishCopy(BlobRef blob, boolean isIntact, Iterator<BlobRef> remainingBlobs) {
        if (!isIntact) {
            store.reverifyCopy(blob);
        }
        long delayNanos = Math.max(MIN_COST_BYTES, blob.sizeBytes()) * (SECOND_NANOS / BYTES_PER_SECOND);
        environment.schedule(delayNanos, () -> scrubNextCopy(remainingBlobs));
    }
}
