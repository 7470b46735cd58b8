package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Environment.Lane;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.Disk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends each catalog the inventory changes that it has not acknowledged. Silent while nothing changes. */
final class InventoryReporter {
    private static final long COALESCING_NANOS = MILLISECONDS.toNanos(2);
    private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(200);
    private static final long MAX_RETRY_NANOS = SECONDS.toNanos(30);
    private static final long FREE_SPACE_INTERVAL_NANOS = SECONDS.toNanos(3);
    private static final int MAX_PENDING_CHANGES = 10_000;

    private final Environment environment;
    private final Disk disk;
    private final NodeIdentity identity;
    private final BlobStore store;
    private final Map<String, Subscriber> subscribers = new LinkedHashMap<>();
    private long sequence = 1;
    private long freeBytes;
    private boolean isStarted;
    private boolean isFlushScheduled;

    private static final class Subscriber {
        /** The sequence of the latest unacknowledged change of each blob. */
        final Map<BlobRef, Long> pendingChanges = new LinkedHashMap<>();
        /** Changes up to this sequence are not in {@link #pendingChanges}, so an older acknowledgement is useless. */
        final long firstSequence;

        long acknowledgedSequence;
        long sentSequence;
        long sendCount;
        long retryNanos = MIN_RETRY_NANOS;

        Subscriber(long firstSequence) {
            this.firstSequence = firstSequence;
        }
    }

    InventoryReporter(Environment environment, Disk disk, NodeIdentity identity, BlobStore store) {
        this.environment = environment;
        this.disk = disk;
        this.identity = identity;
        this.store = store;
    }

    /** Starts reporting. The store must have recovered its copies. */
    void start() {
        pollFreeSpace();
    }

    /** Sends the whole inventory to {@code address}, and every change from then on. */
    void addSubscriber(String address) {
        subscribers.put(address, new Subscriber(sequence));
        scheduleFlush();
    }

    void recordChange(BlobRef blob) {
        sequence++;
        for (Map.Entry<String, Subscriber> entry : subscribers.entrySet()) {
            entry.getValue().pendingChanges.put(blob, sequence);
            if (entry.getValue().pendingChanges.size() > MAX_PENDING_CHANGES) {
                entry.setValue(new Subscriber(sequence));
            }
        }
        scheduleFlush();
    }

    void handleAck(String address, BlobMessage.InventoryAck ack) {
        Subscriber subscriber = subscribers.get(address);
        if (subscriber == null
                || ack.incarnation() != identity.incarnation()
                || ack.sequence() < subscriber.firstSequence
                || ack.sequence() <= subscriber.acknowledgedSequence) {
            return;
        }
        subscriber.acknowledgedSequence = ack.sequence();
        subscriber.retryNanos = MIN_RETRY_NANOS;
        subscriber.pendingChanges.values().removeIf(changeSequence -> changeSequence <= ack.sequence());
        scheduleFlush();
    }

    private void pollFreeSpace() {
        environment.submit(Lane.DISK, disk::getFreeBytes, this::updateFreeSpace, _ -> updateFreeSpace(0));
    }

    private void updateFreeSpace(long measuredBytes) {
        if (!isStarted || Math.abs(measuredBytes - freeBytes) > freeBytes / 8) {
            isStarted = true;
            freeBytes = measuredBytes;
            sequence++;
            scheduleFlush();
        }
        environment.schedule(FREE_SPACE_INTERVAL_NANOS, this::pollFreeSpace);
    }

    private void scheduleFlush() {
        if (!isStarted || isFlushScheduled) {
            return;
        }
        isFlushScheduled = true;
        environment.schedule(COALESCING_NANOS, () -> {
            isFlushScheduled = false;
            subscribers.forEach((address, subscriber) -> {
                if (subscriber.sentSequence <= subscriber.acknowledgedSequence) {
                    sendChanges(address, subscriber);
                }
            });
        });
    }

    private void sendChanges(String address, Subscriber subscriber) {
        if (subscriber.acknowledgedSequence == sequence) {
            return;
        }
        List<BlobMessage.Copy> copies = new ArrayList<>();
        List<BlobRef> removed = new ArrayList<>();
        for (BlobRef blob :
                subscriber.acknowledgedSequence == 0 ? store.getBlobs() : subscriber.pendingChanges.keySet()) {
            store.findCopy(blob).ifPresentOrElse(copies::add, () -> removed.add(blob));
        }
        List<BlobMessage.Copy> unreadableCopies = subscriber.acknowledgedSequence == 0
                ? store.listUnreadableCopies()
                : removed.stream()
                        .flatMap(blob -> store.findUnreadableCopy(blob).stream())
                        .toList();
        environment.send(
                address,
                new BlobMessage.Inventory(
                        identity,
                        subscriber.acknowledgedSequence,
                        sequence,
                        copies,
                        removed,
                        unreadableCopies,
                        freeBytes));
        subscriber.sentSequence = sequence;
        long sendCount = ++subscriber.sendCount;
        environment.schedule(subscriber.retryNanos, () -> {
            if (subscriber.sendCount == sendCount && subscriber.equals(subscribers.get(address))) {
                // With this growth, the delay after an outage is about an eighth of its duration.
                subscriber.retryNanos = Math.min(MAX_RETRY_NANOS, subscriber.retryNanos + subscriber.retryNanos / 8);
                sendChanges(address, subscriber);
            }
        });
    }
}
