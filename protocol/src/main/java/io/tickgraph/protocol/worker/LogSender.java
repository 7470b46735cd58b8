package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/** Streams this worker's logs to the followers that subscribe to them, and offers them its checkpoints. */
final class LogSender {
    /** Small records leave at the end of a verification round, or after this time. */
    private static final long MAX_SEND_DELAY_NANOS = 100 * MILLISECOND_NANOS;

    /** A larger record fills packets of its own, and does not wait for frames. */
    private static final int MAX_DELAYED_RECORD_BYTES = 256 << 10;

    /** After this time, a record that the follower lacks is taken as lost. */
    private static final long TRANSIT_TIMEOUT_NANOS = 500 * MILLISECOND_NANOS;

    private static final long MAX_QUEUED_BYTES = 8L << 20;
    private static final long MAX_MESSAGE_BYTES = 2L << 20;
    private static final long CONGESTED_DELAY_NANOS = 2 * MILLISECOND_NANOS;

    private final RunContext context;
    private final ReplicaStore store;
    private final Map<String, LinkedHashMap<Integer, Subscription>> subscriptionsByAddress = new TreeMap<>();
    private boolean isSendScheduled;
    private long sendDeadlineNanos;

    private static final class Subscription {
        /** The last position sent. */
        LogPosition position;

        long sendNanos;
        boolean isReading;

        /** The tick of the last checkpoint that the follower had or was offered. */
        int checkpointTick;

        /** The committed tick at which the subscription started. */
        final int startTick;

        long sentRecordCount;

        Subscription(LogPosition position, int checkpointTick, int startTick, long nowNanos) {
            this.startTick = startTick;
            this.checkpointTick = checkpointTick;
            this.position = position;
            sendNanos = nowNanos;
        }
    }

    LogSender(RunContext context, ReplicaStore store) {
        this.context = context;
        this.store = store;
    }

    void handleSubscribe(String address, PeerMessage.Subscribe subscribe) {
        Map<Integer, Subscription> subscriptions =
                subscriptionsByAddress.computeIfAbsent(address, _ -> new LinkedHashMap<>());
        long nowNanos = context.scope.getNanos();
        for (PeerMessage.Cursor cursor : subscribe.cursors()) {
            Replica replica = store.getReplica(cursor.shard());
            Subscription existing = subscriptions.get(replica.shard);
            // Any stall repeats all subscriptions, and must not start the downloads that were skipped.
            boolean isSkipped = existing != null
                    && existing.checkpointTick < replica.checkpoint.tick()
                    && canSkipCheckpoint(replica, cursor.checkpointTick(), cursor.position());
            if (replica.checkpoint.tick() > cursor.checkpointTick() && !isSkipped) {
                offerCheckpoint(address, replica);
            }
            if (replica.contradicts(cursor.position()) && cursor.position().tick() <= context.committedTick) {
                context.scope.send(
                        address, new PeerMessage.RejectCursor(context.generation, replica.shard, cursor.position()));
            }
            if (existing == null
                    || cursor.isRestart()
                    || (!existing.isReading
                            && nowNanos - existing.sendNanos > TRANSIT_TIMEOUT_NANOS
                            && context.scope.getQueuedBytes(address) < MAX_MESSAGE_BYTES)) {
                int checkpointTick = isSkipped ? cursor.checkpointTick() : replica.checkpoint.tick();
                subscriptions.put(
                        replica.shard,
                        new Subscription(cursor.position(), checkpointTick, context.committedTick, nowNanos));
            }
        }
        sendRecords(address);
        scheduleSend(MAX_SEND_DELAY_NANOS);
    }

    void handlePlacement() {
        subscriptionsByAddress.forEach((address, subscriptions) -> subscriptions
                .keySet()
                .removeIf(
                        shard -> !context.placement.isSource(shard) || !context.placement.hasMemberAt(shard, address)));
        subscriptionsByAddress.values().removeIf(Map::isEmpty);
    }

    /**
     * Offers a new checkpoint to the followers in turn, since one recent copy keeps a takeover short. All get it if the
     * shard is heavy or their logs would grow long.
     */
    void handleRebase(int shard) {
        Replica replica = store.getReplica(shard);
        int tick = replica.checkpoint.tick();
        var followers = new ArrayList<Map.Entry<String, Subscription>>();
        subscriptionsByAddress.forEach((address, subscriptions) -> {
            Subscription subscription = subscriptions.get(shard);
            if (subscription != null && tick >= 0) {
                followers.add(Map.entry(address, subscription));
            }
        });
        followers.sort(Comparator.comparingInt(follower -> follower.getValue().checkpointTick));
        for (int index = 0; index < followers.size(); index++) {
            Subscription subscription = followers.get(index).getValue();
            boolean isMostRecent = index > 0 && index == followers.size() - 1;
            if (!isMostRecent || !canSkipCheckpoint(replica, subscription.checkpointTick, subscription.position)) {
                subscription.checkpointTick = tick;
                offerCheckpoint(followers.get(index).getKey(), replica);
            }
        }
    }

    private boolean canSkipCheckpoint(Replica replica, int followerCheckpointTick, LogPosition followerPosition) {
        long logBytes = (long) (replica.checkpoint.tick() - followerCheckpointTick) * replica.getLastRecordBytes();
        return !context.spec.isHeavy(replica.shard)
                && !replica.entries.isEmpty()
                && replica.contains(followerPosition)
                && 3 * logBytes < context.computeLogLimitBytes(replica.shard);
    }

    void handleAppend(int shard) {
        Replica replica = store.getReplica(shard);
        boolean isUrgent = replica.getLastRecordBytes() > MAX_DELAYED_RECORD_BYTES
                || replica.getLastPosition().tick() == context.spec.finalTick();
        scheduleSend(isUrgent ? CONGESTED_DELAY_NANOS : MAX_SEND_DELAY_NANOS);
    }

    void sendPendingRecords() {
        if (isSendScheduled) {
            sendToAllFollowers(CONGESTED_DELAY_NANOS);
        }
    }

    private void scheduleSend(long delayNanos) {
        long deadlineNanos = context.scope.getNanos() + delayNanos;
        if (!isSendScheduled || deadlineNanos - sendDeadlineNanos < 0) {
            isSendScheduled = true;
            sendDeadlineNanos = deadlineNanos;
            context.scope.schedule(delayNanos, () -> {
                if (isSendScheduled && sendDeadlineNanos == deadlineNanos) {
                    // Backs off while a paused follower's queue stays full.
                    sendToAllFollowers(Math.min(2 * delayNanos, MAX_SEND_DELAY_NANOS));
                }
            });
        }
    }

    private void sendToAllFollowers(long retryDelayNanos) {
        isSendScheduled = false;

        for (String address : subscriptionsByAddress.keySet()) {
            sendRecords(address);
            if (isQueueFull(address)) {
                scheduleSend(retryDelayNanos);
            }
        }
    }

    private boolean isQueueFull(String address) {
        return context.scope.getQueuedBytes(address) >= MAX_QUEUED_BYTES;
    }

    private void offerCheckpoint(String address, Replica replica) {
        context.scope.send(
                address,
                new PeerMessage.CheckpointOffer(context.generation, replica.shard, replica.checkpoint, replica.layout));
    }

    private void sendRecords(String address) {
        LinkedHashMap<Integer, Subscription> subscriptions = subscriptionsByAddress.get(address);
        if (subscriptions == null) {
            return;
        }
        var records = new ArrayList<LogRecord>();
        long messageBytes = 0;
        long freeBytes = MAX_QUEUED_BYTES - context.scope.getQueuedBytes(address);
        // The subscriptions rotate, so that a full queue starves none of them.
        for (int remaining = subscriptions.size(); remaining > 0 && freeBytes > 0; remaining--) {
            Map.Entry<Integer, Subscription> next = subscriptions.firstEntry();
            subscriptions.putLast(next.getKey(), next.getValue());
            Subscription subscription = next.getValue();
            Replica replica = store.getReplica(next.getKey());
            if (subscription.isReading || !replica.contains(subscription.position)) {
                continue;
            }
            List<LogEntry> entries = replica.getEntriesAfter(
                    subscription.position.tick(), computeMaxRecordCount(replica, subscription), MAX_MESSAGE_BYTES);
            if (entries.isEmpty()) {
                continue;
            }
            subscription.position = entries.getLast().header.position();
            subscription.sentRecordCount += entries.size();
            subscription.sendNanos = context.scope.getNanos();
            long sizeBytes = 0;
            for (LogEntry entry : entries) {
                sizeBytes += entry.sizeBytes;
            }
            freeBytes -= sizeBytes;
            if (entries.getFirst().record == null) {
                sendFromDisk(address, replica, subscription, entries);
            } else {
                entries.forEach(entry -> records.add(Objects.requireNonNull(entry.record)));
                messageBytes += sizeBytes;
            }
            if (messageBytes >= MAX_MESSAGE_BYTES) {
                context.scope.send(address, new PeerMessage.Records(context.generation, List.copyOf(records)));
                records.clear();
                messageBytes = 0;
            }
            if (freeBytes <= 0 || !subscription.position.equals(replica.getLastPosition())) {
                scheduleSend(CONGESTED_DELAY_NANOS);
            }
        }
        if (!records.isEmpty()) {
            context.scope.send(address, new PeerMessage.Records(context.generation, records));
        }
    }

    /** Limits only a follower that lacks committed records. */
    private long computeMaxRecordCount(Replica replica, Subscription subscription) {
        Integer nextTick = RepairThrottle.isActive(context, replica.shard)
                ? replica.entries.higherKey(subscription.position.tick())
                : null;
        if (nextTick == null || nextTick > context.committedTick) {
            return Long.MAX_VALUE;
        }
        long allowedCount = RepairThrottle.RECORDS_PER_TICK * (1L + context.committedTick - subscription.startTick);
        // Records that were sent without the throttle leave no debt.
        subscription.sentRecordCount = Math.min(subscription.sentRecordCount, allowedCount);
        return allowedCount - subscription.sentRecordCount;
    }

    private void sendFromDisk(String address, Replica replica, Subscription subscription, List<LogEntry> entries) {
        LogStore.PinnedRecords pinned = store.log.pinRecords(entries);
        subscription.isReading = true;
        context.scope.submit(
                Environment.Lane.DISK,
                () -> {
                    var records = new ArrayList<LogRecord>();
                    for (Callable<LogRecord> reader : pinned.readers()) {
                        records.add(reader.call());
                    }
                    return records;
                },
                records -> {
                    pinned.release().run();
                    subscription.isReading = false;
                    subscription.sendNanos = context.scope.getNanos();
                    context.scope.send(address, new PeerMessage.Records(context.generation, records));
                    sendRecords(address);
                },
                failure -> {
                    pinned.release().run();
                    subscription.isReading = false;
                    if (failure instanceof IOException && !entries.getFirst().isRemoved) {
                        store.dropDamagedReplica(replica.shard, failure);
                    }
                });
    }
}
