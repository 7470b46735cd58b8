package io.tickgraph.protocol.blob;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Environment.Lane;
import io.tickgraph.protocol.transfer.TransferPriority;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.BlobWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the chunks of one blob in order, checks the hash and publishes the copy. Not reused after a failure. */
final class ChunkAssembler {

    private final Environment environment;
    private final FetchStorage storage;
    private final BlobRef blob;
    private final Consumer<Event> listener;
    private final Map<Long, byte[]> unwrittenChunks = new HashMap<>();
    private @Nullable BlobWriter writer;
    private @Nullable Pacing pacing;
    private long contiguousBytes;
    private long writtenBytes;
    private boolean isTaskRunning;
    private boolean isCancelled;

    enum Event {
        CHUNKS_WRITTEN,
        HASH_MISMATCH,
        DISK_FAILED
    }

    ChunkAssembler(Environment environment, FetchStorage storage, BlobRef blob, Consumer<Event> listener) {
        this.environment = environment;
        this.storage = storage;
        this.blob = blob;
        this.listener = listener;
    }

    /** Each chunk waits for {@code transfers}, with the priority that the fetch has at that time. */
    record Pacing(TransferScheduler transfers, Supplier<TransferPriority> priority) {}

    void setPacing(@Nullable Pacing fetchPacing) {
        pacing = fetchPacing;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns the offset of the first missing chunk, or the size of the blob. */
    long getContiguousBytes() {
        return contiguousBytes;
    }

    boolean containsChunk(long offset) {
        return offset < contiguousBytes || unwrittenChunks.containsKey(offset);
    }

    void addChunk(long offset, byte[] content) {
        unwrittenChunks.put(offset, content);
        while (unwrittenChunks.containsKey(contiguousBytes)) {
            contiguousBytes += BlobMessage.Chunk.getSizeBytes(blob, contiguousBytes);
        }
        startNextTask();
    }

    void cancel() {
        isCancelled = true;
        startNextTask();
    }

    void startNextTask() {
        BlobWriter output = writer;
        if (isTaskRunning) {
            return;
        }
        if (isCancelled) {
            if (output != null) {
                storage.getStore().discardWriter(output);
                writer = null;
            }
        } else if (output == null) {
            submitTask(() -> storage.createWriter(blob), created -> writer = created);
        } else if (writtenBytes < contiguousBytes && pacing != null) {
            writePacedChunk(output, pacing);
        } else if (writtenBytes < contiguousBytes) {
            writeChunks(output, contiguousBytes);
        } else if (writtenBytes == blob.sizeBytes()) {
            submitTask(output::finishFile, actual -> publishCopy(output, actual));
        }
    }

    private void writePacedChunk(BlobWriter output, Pacing paced) {
        int sizeBytes = BlobMessage.Chunk.getSizeBytes(blob, writtenBytes);
        isTaskRunning = true;
        paced.transfers().scheduleChunk(environment, paced.priority().get(), sizeBytes, () -> {
            paced.transfers().recordWrite(sizeBytes);
            writeChunks(output, writtenBytes + sizeBytes);
        });
    }

    private void writeChunks(BlobWriter output, long endOffset) {
        List<byte[]> chunks = new ArrayList<>();
        for (long offset = writtenBytes; offset < endOffset; offset += BlobMessage.Chunk.SIZE_BYTES) {
            chunks.add(unwrittenChunks.remove(offset));
        }
        submitTask(
                () -> {
                    for (byte[] chunk : chunks) {
                        output.write(chunk);
                    }
                    return endOffset;
                },
                _ -> {
                    writtenBytes = endOffset;
                    reportEvent(Event.CHUNKS_WRITTEN);
                });
    }

    private void publishCopy(BlobWriter output, BlobRef actual) {
        if (!actual.equals(blob)) {
            reportEvent(Event.HASH_MISMATCH);
        } else if (!isCancelled) {
            isTaskRunning = true; // The store owns the writer from here on.
            storage.getStore().publishCopy(output, blob, Optional.empty(), () -> {}, this::reportFailure);
        }
    }

    private <T> void submitTask(Callable<T> task, Consumer<T> onSuccess) {
        isTaskRunning = true;
        environment.submit(
                Lane.DISK,
                task,
                result -> {
                    isTaskRunning = false;
                    onSuccess.accept(result);
                    startNextTask();
                },
                failure -> {
                    isTaskRunning = false;
                    reportFailure(failure);
                    startNextTask();
                });
    }

    private void reportFailure(Throwable failure) {
        storage.logFailure(blob, failure);
        reportEvent(Event.DISK_FAILED);
    }

    private void reportEvent(Event event) {
        if (!isCancelled) {
            isCancelled = event != Event.CHUNKS_WRITTEN;
            listener.accept(event);
        }
    }
}
