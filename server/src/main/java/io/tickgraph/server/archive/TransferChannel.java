package io.tickgraph.server.archive;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.archive.ArchiveMessage;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A coordinator's end of the messages of transfers. Thread-safe. */
public final class TransferChannel {
    private final Executor eventLoop;
    private final BiConsumer<String, Message> sender;
    private final Map<Long, Consumer<ArchiveMessage.Status>> listenersById = new ConcurrentHashMap<>();

    /** Starts at random, because a worker tells the transfers of all coordinators apart by their ids. */
    private final AtomicLong lastTransferId = new AtomicLong(new SecureRandom().nextLong());

    /** {@code sender} gets an address and a message, on the event loop. */
    public TransferChannel(Executor eventLoop, BiConsumer<String, Message> sender) {
        this.eventLoop = eventLoop;
        this.sender = sender;
    }

    public void handleMessage(String senderAddress, ArchiveMessage message) {
        if (message instanceof ArchiveMessage.Status status) {
            listenersById.getOrDefault(status.transferId(), _ -> {}).accept(status);
        }
    }

    /** Returns the id of a new transfer, whose statuses {@code listener} gets on the event loop until {@link #closeTransfer}. */
    long openTransfer(Consumer<ArchiveMessage.Status> listener) {
        long transferId = lastTransferId.incrementAndGet();
        listenersById.put(transferId, listener);
        return transferId;
    }

    void sendRequest(String workerAddress, ArchiveMessage.Transfer request) {
        eventLoop.execute(() -> sender.accept(workerAddress, request));
    }

    void closeTransfer(long transferId) {
        listenersById.remove(transferId);
    }
}
