package io.tickgraph.protocol.blob;

import io.tickgraph.storage.BlobRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Reports the simulated time to replicate 256 blobs from 4 coordinators to 32 machines, beside the time in which the
 * coordinators' links can send each blob once. Argument: {@code BLOB_BYTES}. The heap holds four copies of each blob.
 */
final class BlobUploadBenchmark {
    private static final int BLOB_COUNT = 256;
    private static final int COORDINATOR_COUNT = 4;

    private BlobUploadBenchmark() {}

    public static void main(String[] arguments) {
        measureUpload(Integer.parseInt(arguments[0]), false);
        measureUpload(Integer.parseInt(arguments[0]), true);
    }

    private static void measureUpload(int blobBytes, boolean hinted) {
        var cluster = new BlobCluster(1, COORDINATOR_COUNT, 32, 1);
        Duration interval =
                Duration.ofSeconds(blobBytes).dividedBy(COORDINATOR_COUNT * BlobCluster.LINK_BYTES_PER_SECOND);
        long startNanos = cluster.nowNanos;
        List<BlobRef> blobs = new ArrayList<>();
        for (int index = 0; index < BLOB_COUNT; index++) {
            cluster.runFor(
                    Duration.ofNanos(Math.max(0, startNanos + (index + 1) * interval.toNanos() - cluster.nowNanos)));
            var coordinator = cluster.coordinators.get(index % COORDINATOR_COUNT);
            blobs.add(coordinator.storeBlob(BlobCluster.generateContent(index, blobBytes)));
            if (hinted) {
                coordinator.catalog.startReplication(blobs.getLast(), "graph", index, BLOB_COUNT);
            }
        }
        long uploadedNanos = cluster.nowNanos;
        boolean confirmed = cluster.replicateBlobs(blobs);
        System.out.printf(
                Locale.ROOT,
                "hinted=%b confirmed=%b limit_s=%.2f after_upload_s=%.2f coordinator_sends_per_blob=%.2f file_count=%d%n",
                hinted,
                confirmed,
                interval.toNanos() / 1e9 * BLOB_COUNT,
                (cluster.nowNanos - uploadedNanos) / 1e9,
                cluster.coordinators.stream()
                                .mapToDouble(member -> (double) member.sentBytes)
                                .sum()
                        / blobBytes
                        / BLOB_COUNT,
                cluster.countFiles());
    }
}
