package io.tickgraph.server.blob;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.blob.BlobClaim;
import io.tickgraph.protocol.blob.BlobNode;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** Blocking access to a coordinator's blob subsystem, for the threads that serve uploads and downloads. */
public final class BlobGateway {
    /** Free space that uploads leave for the commit log, which shares the disk. */
    private static final long RESERVED_BYTES = 32 << 20;

    private static final int UPLOAD_BUFFER_BYTES = 256 << 10;
    private static final int MAX_LIST_BLOBS = 1 << 24;
    private static final Duration PUBLISH_TIMEOUT = Duration.ofMinutes(2);

    private final Executor eventLoop;
    private final BlobNode node;
    private final BlobCatalog catalog;
    private final AtomicLong downloadCount = new AtomicLong();

    public BlobGateway(Executor eventLoop, BlobNode node, BlobCatalog catalog) {
        this.eventLoop = eventLoop;
        this.node = node;
        this.catalog = catalog;
    }

    /**
     * Streams {@code content} into a durable local copy, which is kept for an hour even if nothing references it.
     *
     * @throws InvalidInputException if the size or hash of {@code content} differs from {@code expected}
     */
    public void storeBlob(BlobRef expected, InputStream content) throws IOException {
        BlobNode.StagedBlob staged = stageUpload(expected, content);
        if (!staged.blob().equals(expected)) {
            staged.writer().discardFile();
            throw new InvalidInputException("The uploaded content is " + staged.blob() + ", expected " + expected);
        }
        var published = new CompletableFuture<BlobRef>();
        eventLoop.execute(() ->
                node.publishBlob(staged, BlobClaim.UNKNOWN, published::complete, published::completeExceptionally));
        awaitResult(published, PUBLISH_TIMEOUT, "store blob sha256=" + expected.sha256());
    }

    /**
     * Starts copying an uploaded blob to workers and returns at once.
     *
     * @param listKey any text that is equal for all blobs of one list, such as the hash of a graph
     * @param index the index of {@code blob} in the list of {@code count} blobs that will be replicated
     */
    public void startReplication(BlobRef blob, String listKey, int index, int count) {
        if (index < 0 || index >= count || count > MAX_LIST_BLOBS) {
            throw new InvalidInputException("Expected 0 <= index < count <= " + MAX_LIST_BLOBS + ", got index=" + index
                    + " and count=" + count);
        }
        eventLoop.execute(() -> catalog.startReplication(blob, listKey, index, count));
    }

    /** Maps a verified copy of {@code blob}, fetching it first if necessary. The caller closes the mapping. */
    public MappedFile openBlob(BlobRef blob, Duration timeout) throws IOException {
        String owner = "download-" + downloadCount.incrementAndGet();
        var mapped = new CompletableFuture<MappedFile>();
        eventLoop.execute(() -> {
            node.requireBlobs(owner, Set.of(blob), () -> mapCopy(blob, mapped));
            // A client cannot report a copy that was damaged after its verification, so each download checks it.
            node.invalidateVerification(blob);
            mapCopy(blob, mapped);
        });
        try {
            return awaitResult(mapped, timeout, "fetch blob sha256=" + blob.sha256());
        } finally {
            eventLoop.execute(() -> node.requireBlobs(owner, Set.of(), () -> {}));
        }
    }

    private BlobNode.StagedBlob stageUpload(BlobRef expected, InputStream content) throws IOException {
        return node.stageBlob(output -> {
            byte[] buffer = new byte[UPLOAD_BUFFER_BYTES];
            long remainingBytes = expected.sizeBytes();
            int readBytes;
            do {
                checkFreeSpace(remainingBytes);
                readBytes = content.readNBytes(buffer, 0, buffer.length);
                remainingBytes -= readBytes;
                if (remainingBytes < 0) {
                    throw new InvalidInputException("The uploaded content exceeds sizeBytes=" + expected.sizeBytes());
                }
                output.write(buffer, 0, readBytes);
            } while (readBytes == buffer.length);
        });
    }

    private void checkFreeSpace(long remainingBytes) throws IOException {
        long freeBytes = node.readFreeBytes();
        if (remainingBytes > freeBytes - RESERVED_BYTES) {
            throw new IOException("No space left on this coordinator: the upload needs " + remainingBytes
                    + " more bytes, freeBytes=" + freeBytes + " and reservedBytes=" + RESERVED_BYTES);
        }
    }

    private void mapCopy(BlobRef blob, CompletableFuture<MappedFile> result) {
        node.mapBlob(
                blob,
                mapping -> {
                    if (!result.complete(mapping)) {
                        mapping.close();
                    }
                },
                failure -> {
                    // A missing or corrupt copy is being fetched, and its arrival repeats this call.
                    if (node.containsBlob(blob)) {
                        result.completeExceptionally(failure);
                    }
                });
    }

    private static <T> T awaitResult(CompletableFuture<T> result, Duration timeout, String operation)
            throws IOException {
        try {
            return result.orTimeout(timeout.toNanos(), NANOSECONDS).get();
        } catch (ExecutionException exception) {
            String reason = exception.getCause() instanceof TimeoutException
                    ? "timed out after " + timeout.toMillis() + " ms"
                    : String.valueOf(exception.getCause());
            throw new IOException("Cannot " + operation + ": " + reason, exception);
        } catch (InterruptedException exception) {
            result.cancel(false);
            Thread.currentThread().interrupt();
            throw new IOException("Cannot " + operation + ": interrupted", exception);
        }
    }
}
