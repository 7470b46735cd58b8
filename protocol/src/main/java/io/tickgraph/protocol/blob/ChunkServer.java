package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Environment.Lane;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves chunks to a bounded number of readers, so that queueing at a source stays below the readers' timeout. */
final class ChunkServer {
    private static final int MAX_TRANSFERS = 6;
    private static final int MAX_PENDING_READS = 2 * MAX_TRANSFERS * BlobFetch.WINDOW_CHUNKS;
    private static final long TRANSFER_IDLE_NANOS = MILLISECONDS.toNanos(250);

    private final Environment environment;
    private final BlobFiles files;
    private final BlobStore store;
    private final Map<Transfer, Long> lastRequestNanos = new HashMap<>();
    /** One element for each chunk that is being read. */
    private final List<String> waitingAddresses = new ArrayList<>();

    private record Transfer(String address, BlobRef blob) {}

    ChunkServer(Environment environment, BlobFiles files, BlobStore store) {
        this.environment = environment;
        this.files = files;
        this.store = store;
    }

    void handleRequest(String address, BlobMessage.ChunkRequest request) {
        BlobRef blob = request.blob();
        long offset = request.offset();
        boolean isReadable = store.containsBlob(blob)
                && offset >= 0
                && offset < blob.sizeBytes()
                && waitingAddresses.size() < MAX_PENDING_READS;
        if (!isReadable || !admitRequest(new Transfer(address, blob), offset)) {
            environment.send(address, new BlobMessage.ChunkRefusal(blob, isReadable));
            return;
        }
        waitingAddresses.add(address);
        environment.submit(
                Lane.DISK,
                () -> files.readChunk(blob, offset, BlobMessage.Chunk.getSizeBytes(blob, offset)),
                content -> {
                    waitingAddresses.remove(address);
                    environment.send(address, new BlobMessage.Chunk(blob, offset, request.requestNanos(), content));
                },
                _ -> {
                    waitingAddresses.remove(address);
                    environment.send(address, new BlobMessage.ChunkRefusal(blob, false));
                    store.reverifyCopy(blob);
                });
    }

    void handleProbe(String address) {
        if (!waitingAddresses.contains(address)) {
            environment.send(address, new BlobMessage.ProbeReply());
        }
    }

    private boolean admitRequest(Transfer transfer, long offset) {
        long nowNanos = environment.getNanos();
        lastRequestNanos.values().removeIf(requestNanos -> nowNanos - requestNanos > TRANSFER_IDLE_NANOS);
        if (transfer.blob().sizeBytes() - offset <= BlobMessage.Chunk.SIZE_BYTES) {
            lastRequestNanos.remove(transfer);
            return true;
        }
        if (lastRequestNanos.size() >= MAX_TRANSFERS && !lastRequestNanos.containsKey(transfer)) {
            return false;
        }
        lastRequestNanos.put(transfer, nowNanos);
        return true;
    }
}
