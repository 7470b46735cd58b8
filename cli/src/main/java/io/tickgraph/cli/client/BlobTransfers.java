package io.tickgraph.cli.client;

import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.results.ResultTasks;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.BlobList;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.commons.codec.digest.DigestUtils;

/** Uploads and downloads blobs, in parallel over all coordinators. */
final class BlobTransfers {
    private static final String BLOBS_PATH = "/api/v1/blobs/";
    private static final int MIN_STREAM_COUNT = 4;
    private static final int STREAMS_PER_COORDINATOR = 2;

    /** Longer than for other requests, because the transfers themselves delay the probes. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final FailoverSession session;

    BlobTransfers(FailoverSession session) {
        this.session = session;
    }

    Set<BlobRef> findMissing(List<BlobRef> blobs) throws IOException {
        BodyPublisher body = BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(new BlobList(blobs)));
        byte[] response = session.executeCall(endpoint -> endpoint.sendRequest("POST", BLOBS_PATH + "missing", body));
        return Set.copyOf(Endpoint.parseJson(response, BlobList.class).blobs());
    }

    void uploadIfMissing(BlobRef blob, byte[] content) throws IOException {
        if (!findMissing(List.of(blob)).isEmpty()) {
            session.executeCall(endpoint ->
                    endpoint.sendRequest("PUT", BLOBS_PATH + blob.sha256(), BodyPublishers.ofByteArray(content)));
        }
    }

    /**
     * Uploads {@code files}, whose keys are indexes into {@link GraphRecord#listBlobs}. Each coordinator passes them on
     * to workers as they arrive.
     */
    void uploadGraphFiles(GraphRecord graph, SortedMap<Integer, Path> files, TransferListener listener)
            throws IOException {
        List<BlobRef> blobs = graph.listBlobs();
        transferAll(
                List.copyOf(files.entrySet()),
                file -> blobs.get(file.getKey()),
                listener,
                file -> endpoint -> endpoint.sendRequest(
                        "PUT",
                        BLOBS_PATH + blobs.get(file.getKey()).sha256() + "?list=" + graph.id() + "&index="
                                + file.getKey() + "&count=" + blobs.size(),
                        BodyPublishers.ofFile(file.getValue())));
    }

    byte[] downloadBytes(BlobRef blob) throws IOException {
        return session.executeCall(endpoint -> {
            byte[] content = endpoint.sendRequest("GET", getDownloadPath(blob));
            checkHash(DigestUtils.sha256Hex(content), blob);
            return content;
        });
    }

    void downloadAll(List<BlobRef> blobs, Path directory, TransferListener listener) throws IOException {
        transferAll(
                blobs.stream().distinct().toList(),
                blob -> blob,
                listener,
                blob -> endpoint -> verifyContent(
                        endpoint.downloadFile(getDownloadPath(blob), directory.resolve(blob.sha256())), blob));
    }

    private static Path verifyContent(Path file, BlobRef blob) throws IOException {
        try (InputStream content = Files.newInputStream(file)) {
            checkHash(DigestUtils.sha256Hex(content), blob);
            return file;
        }
    }

    private static void checkHash(String actualHash, BlobRef blob) throws IOException {
        if (!actualHash.equals(blob.sha256())) {
            throw new Endpoint.RetryableException("received sha256=" + actualHash + ", expected " + blob.sha256());
        }
    }

    private static String getDownloadPath(BlobRef blob) {
        return BLOBS_PATH + blob.sha256() + "?size_bytes=" + blob.sizeBytes();
    }

    /** Each stream has its own session, so an unresponsive coordinator delays it once, not once per item. */
    private <T> void transferAll(
            List<T> items,
            Function<T, BlobRef> getBlob,
            TransferListener listener,
            Function<T, FailoverSession.Call<Object>> createCall)
            throws IOException {
        var pendingItems = new ConcurrentLinkedQueue<>(items);
        var progress = new TransferProgress(
                items.stream().map(getBlob).mapToLong(BlobRef::sizeBytes).sum(), listener);
        int streamCount = Math.min(
                items.size(), Math.max(MIN_STREAM_COUNT, STREAMS_PER_COORDINATOR * session.getCoordinatorCount()));
        runConcurrently(streamCount, streamIndex -> () -> {
            FailoverSession streamSession = session.createSibling(streamIndex, PROBE_TIMEOUT);
            for (T item = pendingItems.poll(); item != null; item = pendingItems.poll()) {
                streamSession.executeCall(createCall.apply(item));
                progress.addBytes(getBlob.apply(item).sizeBytes());
            }
            return streamIndex;
        });
    }

    /** Rethrows the first failure after interrupting the other tasks. */
    static void runConcurrently(int taskCount, IntFunction<Callable<Integer>> createTask) throws IOException {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            var completions = new ExecutorCompletionService<Integer>(executor);
            for (int index = 0; index < taskCount; index++) {
                var _ = completions.submit(createTask.apply(index));
            }
            for (int index = 0; index < taskCount; index++) {
                ResultTasks.awaitResult(completions.take());
            }
        } catch (InterruptedException exception) {
            throw Backoff.convertInterrupt(exception);
        } finally {
            executor.shutdownNow();
            executor.close();
        }
    }

    static final class TransferProgress {
        private final long totalBytes;
        private final TransferListener listener;
        private long transferredBytes;

        TransferProgress(long totalBytes, TransferListener listener) {
            this.totalBytes = totalBytes;
            this.listener = listener;
            if (totalBytes > 0) {
                listener.reportProgress(0, totalBytes);
            }
        }

        synchronized void addBytes(long byteCount) {
            transferredBytes += byteCount;
            listener.reportProgress(transferredBytes, totalBytes);
        }
    }
}
