package io.tickgraph.protocol.worker.replication;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.WorkerTiming;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.transfer.TransferPriority;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.PinnedRecords;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/** Streams this worker's logs to the followers that subscribe to them, and offers them its checkpoints. */
public final class LogSender {
    private static final long MAX_QUEUED_BYTES = 8L << 20;
    private static final long MAX_MESSAGE_BYTES = 2L << 20;
    private static final long MAX_THROTTLED_MESSAGE_BYTES = 128L << 10;
    /** A longer queue may still hold the records that a follower asks for. A shorter one may hold only control messages. */
    private static final long MAX_RESEND_QUEUED_BYTES = 16L << 10;

    private static final long MIN_SEND_DELAY_NANOS = 2 * MILLISECOND_NANOS;

    /** A throttled follower receives this many records in the time of one tick, so it always converges. */
    private static final int CATCH_UP_RECORDS_PER_TICK = 8;

    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final TransferScheduler transfers;
    private final WorkerTiming timing;
    private final Map<String, Follower> followersByAddress = new TreeMap<>();

    /** The shards whose logs have changed since the followers' {@link Follower#pendingShards} were updated. */
    private final BitSet changedShards = new BitSet();

    private OptionalLong sendDeadlineNanos = OptionalLong.empty();

    /** The records that are being read from disk, which no send queue counts yet. */
    private long readingBytes;

    private static final class Follower {
        final Int2ObjectMap<Subscription> subscriptions = new Int2ObjectOpenHashMap<>();

        /** Includes the shards that have records to send, so that a message costs no time for the others. */
        final BitSet pendingShards = new BitSet();

        /** The shards take turns, so that a full queue starves none of them. */
        int nextShard;

        /** Requires a pending shard. */
        int takePendingShard() {
            int shard = pendingShards.nextSetBit(nextShard);
            shard = shard < 0 ? pendingShards.nextSetBit(0) : shard;
            pendingShards.clear(shard);
            nextShard = shard + 1;
            return shard;
        }
    }

    private static final class Subscription {
        /** The last position sent. */
        LogPosition position;

        long sendNanos;

        /** The tick of the last checkpoint that the follower had or was offered. */
        int checkpointTick;

        boolean isReading;

        Subscription(LogPosition position, int checkpointTick, long nowNanos) {
            this.position = position;
            this.checkpointTick = checkpointTick;
            sendNanos = nowNanos;
        }
    }

    public LogSender(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            ReplicaStore store,
            TransferScheduler transfers) {
        this.environment = environment;
        this.run = run;
        this.coordinator = coordinator;
        this.store = store;
        this.transfers = transfers;
        timing = environment.getSettings().worker();
    }

    public void handleSubscribe(String address, PeerMessage.Subscribe subscribe) {
        subscribe.cursors().forEach(cursor -> handleCursor(address, cursor));
        sendRecords(address);
    }

    public void handlePlacement() {
        LocalPlacement placement = coordinator.getPlacement();
        followersByAddress.forEach((address, follower) -> follower.subscriptions
                .keySet()
                .removeIf(shard -> !placement.isSource(shard) || !placement.hasMemberAt(shard, address)));
        followersByAddress.values().removeIf(follower -> follower.subscriptions.isEmpty());
    }

    public void handleAppend(int shard) {
        changedShards.set(shard);
    }

    /**
     * Offers a new checkpoint to the followers in turn, since one recent copy keeps a takeover short. All get it if the
     * shard is heavy or their logs would grow long, and beside a standby: that writes its own checkpoints, and its replacement
     * replays from the other follower's.
     */
    public void handleRebase(int shard) {
        changedShards.set(shard);
        int tick = store.getReplica(shard).getCheckpoint().tick();
        LocalPlacement placement = coordinator.getPlacement();
        var followers = new ArrayList<Map.Entry<String, Subscription>>();
        followersByAddress.forEach((address, follower) -> {
            Subscription subscription = follower.subscriptions.get(shard);
            if (subscription != null && tick >= 0) {
                followers.add(Map.entry(address, subscription));
            }
        });
        followers.sort(Comparator.comparingInt(follower -> follower.getValue().checkpointTick));
        boolean hasSubstitute = followers.stream()
                .anyMatch(follower -> placement.findRole(shard, follower.getKey()) == Role.SUBSTITUTE);
        boolean hasStandby =
                followers.stream().anyMatch(follower -> placement.findRole(shard, follower.getKey()) == Role.STANDBY);
        for (int index = 0; index < followers.size(); index++) {
            Subscription subscription = followers.get(index).getValue();
            // A substitute has no graph file for a takeover, and one of the other followers is then absent.
            boolean maySkip = !hasStandby
                    && (hasSubstitute
                            ? placement.findRole(shard, followers.get(index).getKey()) == Role.SUBSTITUTE
                            : index > 0 && index == followers.size() - 1);
            if (!maySkip || !canSkipCheckpoint(shard, subscription.checkpointTick, subscription.position)) {
                subscription.checkpointTick = tick;
                offerCheckpoint(followers.get(index).getKey(), shard);
            }
        }
    }

    /** Returns whether a follower is about to become the primary of {@code shard}, and so needs each record at once. */
    public boolean hasSubscribedSuccessor(int shard) {
        String address = coordinator.getPlacement().findSuccessor(shard);
        Follower follower = address == null ? null : followersByAddress.get(address);
        return follower != null && follower.subscriptions.containsKey(shard);
    }

    public void sendPendingRecords() {
        sendToAllFollowers(MIN_SEND_DELAY_NANOS);
    }

    private void handleCursor(String address, PeerMessage.Cursor cursor) {
        int shard = cursor.shard();
        Replica replica = store.getReplica(shard);
        int checkpointTick = replica.getCheckpoint().tick();
        Follower follower = followersByAddress.computeIfAbsent(address, _ -> new Follower());
        follower.pendingShards.set(shard);
        Subscription existing = follower.subscriptions.get(shard);
        // Any stall repeats all subscriptions, and must not start the downloads that were skipped.
        boolean isSkipped = existing != null
                && existing.checkpointTick < checkpointTick
                && canSkipCheckpoint(shard, cursor.checkpointTick(), cursor.position());
        if (checkpointTick > cursor.checkpointTick() && !isSkipped) {
            offerCheckpoint(address, shard);
        }
        if (store.detectContradiction(shard, cursor.position())
                && cursor.position().tick() <= coordinator.getCommittedTick()) {
            environment.send(address, new PeerMessage.RejectCursor(run.generation(), shard, cursor.position()));
        }
        long nowNanos = environment.getNanos();
        if (existing == null
                || cursor.isRestart()
                || (!existing.isReading
                        && nowNanos - existing.sendNanos > timing.getPeerTimeoutNanos()
                        && environment.getQueuedBytes(address) < MAX_RESEND_QUEUED_BYTES)) {
            follower.subscriptions.put(
                    shard,
                    new Subscription(
                            cursor.position(), isSkipped ? cursor.checkpointTick() : checkpointTick, nowNanos));
        }
    }

    private boolean canSkipCheckpoint(int shard, int followerCheckpointTick, LogPosition followerPosition) {
        Replica replica = store.getReplica(shard);
        long logBytes = (long) (replica.getCheckpoint().tick() - followerCheckpointTick) * replica.getLastRecordBytes();
        return !run.spec().isHeavy(shard)
                && replica.getLastRecordBytes() > 0
                && replica.contains(followerPosition)
                && 3 * logBytes < store.computeLogLimitBytes(shard);
    }

    private void offerCheckpoint(String address, int shard) {
        Replica replica = store.getReplica(shard);
        environment.send(
                address,
                new PeerMessage.CheckpointOffer(
                        run.generation(),
                        shard,
                        replica.getCheckpoint(),
                        replica.getLayout(),
                        replica.getLinkedSnapshot()));
    }

    private void scheduleSend(long delayNanos) {
        var deadline = OptionalLong.of(environment.getNanos() + delayNanos);
        if (sendDeadlineNanos.isEmpty() || deadline.getAsLong() - sendDeadlineNanos.getAsLong() < 0) {
            sendDeadlineNanos = deadline;
            environment.schedule(delayNanos, () -> {
                if (sendDeadlineNanos.equals(deadline)) {
                    // Backs off while a paused follower's queue stays full.
                    sendToAllFollowers(Math.min(2 * delayNanos, timing.resendIntervalNanos()));
                }
            });
        }
    }

    private void sendToAllFollowers(long retryDelayNanos) {
        sendDeadlineNanos = OptionalLong.empty();
        for (String address : followersByAddress.keySet()) {
            sendRecords(address);
            if (environment.getQueuedBytes(address) >= MAX_QUEUED_BYTES) {
                scheduleSend(retryDelayNanos);
            }
        }
    }

    private void sendRecords(String address) {
        if (!changedShards.isEmpty()) {
            followersByAddress.values().forEach(follower -> follower.pendingShards.or(changedShards));
            changedShards.clear();
        }
        Follower follower = followersByAddress.get(address);
        if (follower == null) {
            return;
        }
        var records = new ArrayList<LogRecord>();
        long freeBytes = MAX_QUEUED_BYTES - environment.getQueuedBytes(address);
        long messageBytes = 0;
        for (int remaining = follower.pendingShards.cardinality(); remaining > 0 && freeBytes > 0; remaining--) {
            int shard = follower.takePendingShard();
            Subscription subscription = follower.subscriptions.get(shard);
            long sizeBytes = 0;
            if (subscription != null && canSend(shard, subscription)) {
                sizeBytes = collectRecords(address, shard, subscription, records);
                follower.pendingShards.set(shard, canSend(shard, subscription));
            }
            freeBytes -= sizeBytes;
            messageBytes += sizeBytes;
            if (!records.isEmpty() && (messageBytes >= MAX_MESSAGE_BYTES || remaining == 1 || freeBytes <= 0)) {
                environment.send(address, new PeerMessage.Records(run.generation(), List.copyOf(records)));
                records.clear();
                messageBytes = 0;
            }
            if (freeBytes <= 0) {
                scheduleSend(MIN_SEND_DELAY_NANOS);
            }
        }
    }

    private boolean canSend(int shard, Subscription subscription) {
        Replica replica = store.getReplica(shard);
        return !subscription.isReading
                && !subscription.position.equals(replica.getLastPosition())
                && replica.contains(subscription.position);
    }

    /** Adds the follower's next records to {@code records}, or starts reading them. Returns their size. */
    private long collectRecords(String address, int shard, Subscription subscription, List<LogRecord> records) {
        Replica replica = store.getReplica(shard);
        long sizeBytes = 0;
        for (LogRecord record : replica.getResidentRecords(subscription.position.tick(), MAX_MESSAGE_BYTES)) {
            records.add(record);
            sizeBytes += record.bytes().length;
        }
        if (sizeBytes == 0 && readingBytes >= MAX_QUEUED_BYTES) {
            scheduleSend(MIN_SEND_DELAY_NANOS);
            return 0;
        }
        if (sizeBytes == 0) {
            return sendFromDisk(address, shard, subscription);
        }
        subscription.position = records.getLast().decodeHeader().position();
        subscription.sendNanos = environment.getNanos();
        if (!subscription.position.equals(replica.getLastPosition())) {
            scheduleSend(MIN_SEND_DELAY_NANOS);
        }
        return sizeBytes;
    }

    /** Only a follower that lacks committed records needs the disk, so this is a repair. */
    private long sendFromDisk(String address, int shard, Subscription subscription) {
        Replica replica = store.getReplica(shard);
        var priority = new TransferPriority.Repair(
                (long) CATCH_UP_RECORDS_PER_TICK * replica.getLastRecordBytes(), coordinator.getTickNanos());
        boolean isThrottled = coordinator.canDeferRepair(shard) && transfers.isThrottled(priority);
        PinnedRecords pinned = store.pinRecords(
                shard,
                subscription.position.tick(),
                Integer.MAX_VALUE,
                isThrottled ? MAX_THROTTLED_MESSAGE_BYTES : MAX_MESSAGE_BYTES);
        subscription.position = pinned.positions().getLast();
        subscription.isReading = true;
        long unpacedBytes = isThrottled ? 0 : pinned.sizeBytes();
        readingBytes += unpacedBytes;
        Runnable finishReading = () -> {
            readingBytes -= unpacedBytes;
            pinned.release().run();
            subscription.isReading = false;
            changedShards.set(shard);
            subscription.sendNanos = environment.getNanos();
        };
        Runnable transfer = () -> environment.submit(
                Environment.Lane.DISK,
                () -> {
                    var records = new ArrayList<LogRecord>();
                    for (Callable<LogRecord> reader : pinned.readers()) {
                        records.add(reader.call());
                    }
                    return records;
                },
                records -> {
                    finishReading.run();
                    environment.send(address, new PeerMessage.Records(run.generation(), records));
                    sendRecords(address);
                },
                failure -> {
                    finishReading.run();
                    if (failure instanceof IOException
                            && pinned.positions().getFirst().tick()
                                    > replica.getCheckpoint().tick()) {
                        store.dropDamagedReplica(shard, failure);
                    }
                });
        if (isThrottled) {
            transfers.scheduleChunk(environment, priority, pinned.sizeBytes(), transfer);
        } else {
            transfer.run();
        }
        return pinned.sizeBytes();
    }
}
